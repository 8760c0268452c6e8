#include "smoothing/precompute.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "smoothing/schedule_solver.h"

namespace wavelength {
namespace {

// Powers of two, with intermediate sizes where a relay's share for one stream usually falls.
constexpr std::array kBufferGrid = {256_KiB, 512_KiB, 1_MiB,  2_MiB,  3_MiB, 4_MiB,
                                    6_MiB,   8_MiB,   16_MiB, 32_MiB, 64_MiB};

std::string DescribeRendition(size_t rendition) { return fmt::format("rendition {}", rendition); }

Status ValidateLadder(std::span<const FrameIndex> renditions) {
  if (renditions.empty() || renditions.size() > kMaxLadderSize) {
    return MakeInvalidArgument("the ladder has {} renditions; expected 1 to {}", renditions.size(),
                               kMaxLadderSize);
  }
  for (size_t rendition = 0; rendition < renditions.size(); ++rendition) {
    const FrameIndex& index = renditions[rendition];
    if (const Status status = ValidateFrameIndex(index); !status) {
      return status.error().WithContext(DescribeRendition(rendition));
    }
    if (index.frame_count() != renditions[0].frame_count()) {
      return MakeInvalidArgument("rendition {} has {} frames, but rendition 0 has {}", rendition,
                                 index.frame_count(), renditions[0].frame_count());
    }
  }
  return {};
}

std::vector<uint32_t> SelectKeyframes(std::span<const FrameIndex> renditions,
                                      Duration min_spacing) {
  const std::vector<Duration>& times = renditions[0].decode_times;
  std::vector<uint32_t> aligned = renditions[0].keyframes;
  for (const FrameIndex& index : renditions.subspan(1)) {
    std::vector<uint32_t> shared;
    std::ranges::set_intersection(aligned, index.keyframes, std::back_inserter(shared));
    std::erase_if(shared,
                  [&](uint32_t frame) { return index.decode_times[frame] != times[frame]; });
    aligned = std::move(shared);
  }
  std::vector<uint32_t> selected{0};
  for (const uint32_t frame : std::span(aligned).subspan(1)) {
    if (times[frame] - times[selected.back()] >= min_spacing) selected.push_back(frame);
  }
  return selected;
}

Status EncodeSchedules(const FrameIndex& index, double byte_scale, std::vector<uint64_t>& words) {
  ScheduleSolver solver(index);
  if (const Bytes max_size = kBufferGrid.back().ScaleBy(byte_scale);
      solver.min_buffer_size() > max_size) {
    return MakeInvalidArgument("the peak rate needs a buffer of {} bytes; the limit is {}",
                               solver.min_buffer_size().count(), max_size.count());
  }
  const size_t count_index = words.size();
  words.push_back(0);
  for (const Bytes grid_size : kBufferGrid) {
    const Bytes buffer_size = grid_size.ScaleBy(byte_scale);
    if (buffer_size < solver.min_buffer_size()) continue;
    const Polyline points = solver.ComputeSchedule(buffer_size);
    const Rate mean_rate = points.back().offset / index.duration;
    StoredSchedule::Encode(buffer_size, std::max(ComputePeakRate(points), mean_rate), points,
                           words);
    ++words[count_index];
    // The buffer holds the whole rendition, so a larger one has the same schedule.
    if (points.size() == 1) break;
  }
  return {};
}

}  // namespace

Result<std::vector<uint64_t>> PrecomputeLadder(std::span<const FrameIndex> renditions,
                                               const PrecomputeOptions& options) {
  WL_RETURN_IF_ERROR(ValidateLadder(renditions));
  const std::vector<uint32_t> keyframes = SelectKeyframes(renditions, options.min_keyframe_spacing);
  std::vector<uint64_t> timeline_words;
  KeyframeTimeline::Encode(*std::ranges::max_element(renditions, {}, &FrameIndex::duration),
                           keyframes, timeline_words);
  WordReader timeline_reader(timeline_words);
  const KeyframeTimeline timeline = KeyframeTimeline::Decode(timeline_reader);

  std::vector<uint64_t> words = timeline_words;
  words.push_back(renditions.size());
  for (size_t rendition = 0; rendition < renditions.size(); ++rendition) {
    const FrameIndex& index = renditions[rendition];
    KeyframeTable::Encode(index, timeline, words);
    if (const Status status = EncodeSchedules(index, options.byte_scale, words); !status) {
      return status.error().WithContext(DescribeRendition(rendition));
    }
  }
  words.shrink_to_fit();
  return words;
}

Result<std::vector<Rendition>> DecodeLadder(WordSpan words) {
  WordReader reader(words);
  const KeyframeTimeline timeline = KeyframeTimeline::Decode(reader);
  std::vector<Rendition> renditions;
  for (size_t count = reader.ReadCount(); count > 0 && !reader.has_failed(); --count) {
    const KeyframeTable keyframes = KeyframeTable::Decode(reader, timeline);
    std::vector<StoredSchedule> schedules(reader.ReadCount());
    for (StoredSchedule& schedule : schedules) schedule = StoredSchedule::Decode(reader);
    if (reader.has_failed() || schedules.empty() || keyframes[keyframes.size()].time <= 0s) {
      reader.MarkFailed();
    } else {
      renditions.emplace_back(keyframes, std::move(schedules));
    }
  }
  if (reader.has_failed() || renditions.empty()) {
    return MakeError(ErrorCode::kDataLoss, "the ladder of {} words is malformed", words.size());
  }
  return renditions;
}

}  // namespace wavelength
