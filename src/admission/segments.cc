#include "admission/segments.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/segments.h"
#include "smoothing/join.h"

namespace wavelength {
namespace {

// hls.js, dash.js and Shaka Player repeat a failed request after this time.
constexpr Duration kPlayerRetryDelay = 1s;
// A startup without a burst sends video at up to this multiple of its rate. The player starts on
// its first segment, so a slower one would use up more of the lead than kPlayerRetryDelay.
constexpr int kStartupSpeed = 5;

Duration FindMaxSegmentDuration(RenditionLadder ladder) {
  const KeyframeTable& keyframes = ladder[0].keyframes();
  Duration max_duration{};
  Duration start_time{};
  for (size_t index = 1; index <= keyframes.size(); ++index) {
    const Duration end_time = keyframes[index].time;
    max_duration = std::max(max_duration, end_time - std::exchange(start_time, end_time));
  }
  return max_duration;
}

}  // namespace

Duration ComputeSegmentLead(RenditionLadder ladder) {
  return FindMaxSegmentDuration(ladder) + kPlayerRetryDelay;
}

std::optional<Refusal> CheckSegmentDuration(const PlannedStream& stream) {
  if (stream.segment_window == 0s) return std::nullopt;
  const Duration duration = stream.segment_lead - kPlayerRetryDelay;
  // A player with at least kShortSegmentWindow requests one more segment, however long that is.
  const Duration limit = stream.segment_window >= kShortSegmentWindow
                             ? kMaxSegmentDuration
                             : stream.segment_window - kPlayerRetryDelay - kFullGuardTime;
  if (duration <= limit) return std::nullopt;
  return Refusal{.reason = RefusalReason::kBufferTooSmall,
                 .detail = fmt::format("the title has keyframes {} s apart, and the limit for HLS "
                                       "with a window_s of {} is {} s",
                                       ToSeconds(duration), ToSeconds(stream.segment_window),
                                       ToSeconds(limit))};
}

Duration ComputeFullBufferTime(const PlannedStream& stream) {
  return std::max(stream.segment_window - stream.segment_lead, kFullGuardTime);
}

Duration ComputeSegmentStartClock(RenditionLadder ladder, Duration segment_lead, Duration time) {
  return std::min(time + segment_lead, ladder[0].duration());
}

std::optional<PlaybackPosition> RestoreSegmentLead(const PlannedStream& stream,
                                                   const PlaybackPosition& position) {
  if (stream.segment_window == 0s || position.clock_origin) return std::nullopt;
  const Duration buffered_time = EstimateBufferedTime(stream.ladder, position);
  if (buffered_time >= kMinGuardTime) return std::nullopt;
  const KeyframeTable& keyframes = stream.ladder[0].keyframes();
  const Duration segment_time =
      keyframes[keyframes.FindAtOrBeforeTime(position.clock + buffered_time)].time;
  Duration clock = ComputeSegmentStartClock(stream.ladder, stream.segment_lead, segment_time);
  // During a startup, the player may be as late in its first segment as that startup assumed.
  if (position.is_connected) clock = std::max(clock, GetMinPlayoutPosition(stream.reservation));
  if (clock <= position.clock) return std::nullopt;
  PlaybackPosition restored = position;
  restored.clock = clock;
  return restored;
}

Duration ComputeSegmentStartupDelay(const PlannedStream& stream, const PlaybackPosition& position) {
  if (stream.segment_window == 0s || position.clock_origin) return 0s;
  return std::max(-EstimateBufferedTime(stream.ladder, position), 0us) / kStartupSpeed;
}

bool ExceedsSegmentStartup(const PlannedStream& stream, const PlaybackPosition& position,
                           Duration delay) {
  const Duration extension = ComputeSegmentStartupDelay(stream, position);
  return extension > 0s && delay > kDefaultStartupDelay + stream.guard_margin + extension;
}

std::optional<size_t> LimitToSegmentWindow(const PlannedStream& stream, const Rendition& rendition,
                                           std::optional<size_t> index) {
  if (stream.segment_window == 0s) return index;
  if (!index) index = rendition.FindScheduleIndex(stream.client_buffer_size);
  if (!index) return index;
  // A schedule's guard time is at most half of its buffer.
  const Duration buffer_duration = std::max(ComputeFullBufferTime(stream), 2 * kFullGuardTime);
  return std::min(*index,
                  rendition.FindScheduleIndex(rendition.mean_rate() * buffer_duration).value_or(0));
}

std::optional<Bytes> FindSegmentOffset(RenditionLadder ladder,
                                       std::span<const StreamSplice> splices,
                                       uint32_t segment_index) {
  const auto next =
      std::ranges::upper_bound(splices, segment_index, {}, &StreamSplice::keyframe_index);
  if (next == splices.begin()) return std::nullopt;
  const StreamSplice& splice = next[-1];
  return ladder[splice.rendition].keyframes()[segment_index].offset +
         GetOffsetShift(ladder, splice);
}

void EncodeSegments(const PlannedStream& stream, pb::StreamPlan& plan) {
  const std::vector<StreamSplice>& splices = stream.reservation.splices;
  plan.set_first_segment_index(splices.front().keyframe_index);
  Duration previous_duration{};
  for (auto splice = splices.begin(); splice != splices.end(); ++splice) {
    const KeyframeTable& keyframes = stream.ladder[splice->rendition].keyframes();
    const size_t end_index =
        splice + 1 == splices.end() ? keyframes.size() : splice[1].keyframe_index;
    Keyframe start = keyframes[splice->keyframe_index];
    if (splice == splices.begin()) plan.set_first_segment_time_us(start.time.count());
    for (size_t index = splice->keyframe_index; index < end_index; ++index) {
      const Keyframe end = keyframes[index + 1];
      const Duration duration = end.time - start.time;
      plan.add_segment_sizes((end.offset - start.offset).count());
      plan.add_segment_duration_deltas_us(
          static_cast<int32_t>((duration - std::exchange(previous_duration, duration)).count()));
      start = end;
    }
  }
}

}  // namespace wavelength
