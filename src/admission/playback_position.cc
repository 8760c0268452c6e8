#include "admission/playback_position.h"

#include <algorithm>

#include "admission/reservation_codec.h"
#include "admission/segments.h"
#include "protocol/send_lead.h"
#include "protocol/timing.h"
#include "smoothing/stream_bounds.h"

namespace wavelength {
namespace {

// To plan and log a change, also in a large batch.
constexpr Duration kMaxLogDelay = 500ms;
// By which a relay leads the schedule of a viewer that has reconnected, at the mean rate.
constexpr Duration kMaxLead = 750ms;

// The offset at which the startup lead ends, unless the client's buffer ends it earlier; or 0. The
// schedule's own guard time covers a failover from there on; see journal/lossy-access-paths.md.
Bytes GetStartupLeadEndOffset(const Reservation& reservation) {
  if (reservation.startup_delay == 0s) return 0_B;
  return reservation.send->EvaluateOffset(reservation.GetStartPoint().time +
                                          std::min(reservation.startup_delay, kFailoverGuardTime) +
                                          kGuardRampTime);
}

// The offset up to which the client can buffer the stream at `clock`.
Bytes ComputeOverflowOffset(const PlannedStream& stream, Duration clock) {
  clock =
      std::max(clock, GetSpliceKeyframe(stream.ladder, stream.reservation.splices.front()).time);
  return EvaluatePolyline(
      StreamBounds(stream.ladder, stream.reservation.splices)
          .BuildOverflowLimit(clock, clock + kMaxLead, stream.client_buffer_size),
      clock);
}

const StreamSplice& FindSplice(std::span<const StreamSplice> splices, Bytes offset) {
  return std::ranges::upper_bound(splices.subspan(1), offset, {}, &StreamSplice::stream_offset)[-1];
}

// The decode time of a stream offset, interpolated between two keyframes.
Duration EstimateDecodeTime(RenditionLadder ladder, std::span<const StreamSplice> splices,
                            Bytes offset) {
  const StreamSplice& splice = FindSplice(splices, offset);
  const Rendition& rendition = ladder[splice.rendition];
  const Bytes source_offset = std::max(offset, 0_B) - GetOffsetShift(ladder, splice);
  const size_t index =
      std::max<size_t>(rendition.keyframes().FindAtOrAfterOffset(source_offset), 1);
  const Keyframe from = rendition.keyframes()[index - 1];
  const Keyframe to = rendition.keyframes()[index];
  return FindLastTimeAtOffset(Polyline{{from.time, from.offset}, {to.time, to.offset}},
                              source_offset);
}

// The greatest clock of a client that lacks the byte at position.offset.
Duration FindMaxClock(const PlannedStream& stream, const PlaybackPosition& position) {
  const RenditionLadder ladder = stream.ladder;
  const StreamSplice& splice = FindSplice(position.splices, position.offset);
  const KeyframeTable& keyframes = ladder[splice.rendition].keyframes();
  // A segment player can start anywhere in its first segment.
  const Bytes offset = stream.segment_lead > 0s ? std::max(position.offset, 1_B) : position.offset;
  return keyframes[keyframes.FindAtOrAfterOffset(offset - GetOffsetShift(ladder, splice))].time +
         stream.segment_lead;
}

// Sets the clock of a player that reports only its offset. The clock is stopped if the offset is
// not one that the planned playback explains.
void EstimateClock(const PlannedStream& stream, LedgerTime now, PlaybackPosition& position,
                   bool& is_running) {
  const auto find_time = [&](Bytes offset) {
    return EstimateDecodeTime(stream.ladder, position.splices, offset);
  };
  const auto [expected, planned_offset] = EstimatePosition(stream.reservation, now);
  const Duration latest = find_time(position.offset);
  if (expected > latest || std::max(expected, find_time(0_B)) <
                               find_time(position.offset - stream.client_buffer_size * 2)) {
    position.clock = latest;
    is_running = false;
  } else if (is_running && position.offset <= std::max(planned_offset, stream.client_buffer_size)) {
    // The offset fits the buffer at the planned clock, which precedes the first frame during a
    // startup. A schedule for a later clock would overflow the buffer.
    position.clock = expected;
  } else {
    position.clock = std::max(expected, find_time(position.offset - stream.client_buffer_size));
  }
}

// A connected stream whose clock is within the tolerance keeps its clock origin, and so its slots.
LedgerTime ChooseClockOrigin(const Reservation& reservation, const StreamProgress& progress,
                             LedgerTime observed_origin) {
  if (!progress.is_connected) return observed_origin;
  const Duration lateness = observed_origin - reservation.clock_origin;
  const bool is_on_time =
      reservation.send && lateness >= 0s && lateness - progress.age <= kStartTolerance;
  // A clock may run later than its reservation, but never earlier.
  return is_on_time
             ? reservation.clock_origin
             : observed_origin - progress.age - progress.control_timing.GetMaxRoundTrip() / 2;
}

}  // namespace

pb::ClockMode PlaybackPosition::GetClockMode() const {
  if (!clock_origin) return pb::CLOCK_STARTS_ON_CONNECT;
  return is_connected ? pb::CLOCK_UNCHANGED : pb::CLOCK_RUNNING;
}

PlaybackPosition MakeStartPosition(const PlannedStream& stream, Duration time) {
  const uint32_t rendition = stream.renditions.best;
  const KeyframeTable& keyframes = stream.ladder[rendition].keyframes();
  const auto index = static_cast<uint32_t>(keyframes.FindAtOrBeforeTime(time));
  const Duration clock = stream.segment_lead > 0s
                             ? ComputeSegmentStartClock(stream.ladder, stream.segment_lead, time)
                             : keyframes[index].time;
  return {.splices = {{0_B, rendition, index}}, .clock = clock};
}

PlaybackPosition ResolvePosition(const PlannedStream& stream, const StreamProgress& progress,
                                 LedgerTime now) {
  const Reservation& reservation = stream.reservation;
  PlaybackPosition position{.is_connected = progress.is_connected};
  for (const pb::Splice& splice : progress.splices) {
    position.splices.push_back(DecodeSplice(stream.ladder, splice));
  }
  if (position.splices.empty()) position.splices = reservation.splices;
  position.offset =
      std::clamp(progress.is_connected ? progress.sent_offset : progress.acknowledged_offset, 0_B,
                 ComputeEndOffset(stream.ladder, position.splices.back()));
  if (progress.is_connected) position.fetched_offset = progress.fetched_offset;
  // A relay sends the rest of a burst under any later plan, and its viewer waits for those bytes.
  if (progress.is_connected && position.offset >= reservation.GetStartPoint().offset &&
      position.splices == reservation.splices) {
    position.offset = std::max(position.offset, reservation.GetBurstEndOffset());
  }

  bool is_running = progress.is_clock_running;
  if (progress.clock) {
    position.clock = std::clamp<Duration>(*progress.clock, -1h, stream.ladder[0].duration());
    // A client stalls at the first frame that it lacks, whatever clock it states.
    if (const Duration max_clock = FindMaxClock(stream, position);
        !progress.is_connected && position.clock > max_clock) {
      position.clock = max_clock;
      is_running = false;
    }
  } else {
    EstimateClock(stream, now, position, is_running);
  }
  position.min_switch_offset = position.offset;
  if (!is_running) return position;

  position.clock_origin = ChooseClockOrigin(reservation, progress, now - position.clock);
  if (progress.is_connected && reservation.send) {
    position.min_switch_offset =
        std::max(position.offset,
                 ComputeMaxSentOffset(reservation,
                                      position.clock + progress.GetNetworkDelay() + kMaxLogDelay));
  }
  return position;
}

PlaybackPosition ResolveReconnectPosition(const PlannedStream& stream, StreamProgress progress,
                                          LedgerTime now) {
  progress.is_connected = false;
  return ResolvePosition(stream, progress, now);
}

std::optional<PlaybackPosition> SwitchRendition(const PlannedStream& stream,
                                                PlaybackPosition position, uint32_t rendition) {
  std::vector<StreamSplice>& splices = position.splices;
  if (const size_t count =
          CountSplicesWithoutScenes(stream.ladder, splices, position.min_switch_offset);
      count < splices.size()) {
    position.fetched_offset = std::min(position.fetched_offset, splices[count].stream_offset);
    splices.resize(count);
  }
  if (rendition == position.rendition()) return position;
  // A switch to `rendition` that is already planned stays at its keyframe. A client names only its
  // rendition, which could not tell two such switches apart.
  while (splices.size() > 1 && splices.back().stream_offset >= position.min_switch_offset) {
    position.fetched_offset = std::min(position.fetched_offset, splices.back().stream_offset);
    splices.pop_back();
    if (rendition == position.rendition()) return position;
  }
  const bool has_sent_media = position.min_switch_offset != 0_B;
  if (has_sent_media && splices.size() >= kMaxSpliceCount && rendition < position.rendition())
    return std::nullopt;
  if (!has_sent_media) {
    splices.front().rendition = rendition;
  } else if (const auto splice = FindSwitchSplice(stream.ladder, splices.back(),
                                                  position.min_switch_offset, rendition)) {
    splices.push_back(*splice);
  } else {
    return std::nullopt;
  }
  position.fetched_offset = std::min(position.fetched_offset, splices.back().stream_offset);
  return position;
}

size_t CountSplicesWithoutScenes(RenditionLadder ladder, std::span<const StreamSplice> splices,
                                 Bytes offset) {
  size_t count = splices.size();
  while (count > 1 && splices[count - 1].stream_offset > offset &&
         splices[count - 1].rendition < splices[count - 2].rendition &&
         GetSpliceKeyframe(ladder, splices[count - 1]).time >
             EstimateDecodeTime(ladder, splices, offset) + kMinSceneDuration) {
    --count;
    if (count > 1 && splices[count - 1].stream_offset >= offset) --count;
  }
  return count;
}

std::optional<Duration> FindSceneDowngradeTime(const PlannedStream& stream, LedgerTime now) {
  const std::vector<StreamSplice>& splices = stream.reservation.splices;
  if (splices.size() < 2 || !stream.reservation.send) return std::nullopt;
  const size_t count = CountSplicesWithoutScenes(stream.ladder, splices,
                                                 EstimatePosition(stream.reservation, now).offset);
  if (count == splices.size()) return std::nullopt;
  const bool has_begun = splices[count].rendition < splices[count - 1].rendition;
  return GetSpliceKeyframe(stream.ladder, splices[has_begun ? count - 1 : count]).time;
}

void DropLaterSplices(RenditionLadder ladder, PlaybackPosition& position) {
  const StreamSplice& splice = FindSplice(position.splices, position.offset);
  const auto next = FindSwitchSplice(ladder, splice, position.offset, splice.rendition);
  std::erase_if(position.splices, [&](const StreamSplice& other) {
    return next && other.keyframe_index > next->keyframe_index;
  });
}

Duration EstimateBufferedTime(RenditionLadder ladder, const PlaybackPosition& position) {
  return EstimateDecodeTime(ladder, position.splices, position.offset) - position.clock;
}

Duration GetMinPlayoutPosition(const Reservation& reservation) {
  if (!reservation.send) return Duration::min();
  return reservation.startup_delay > 0s ? reservation.GetStartupEndClock()
                                        : reservation.stopped_position.time;
}

SchedulePoint EstimatePosition(const Reservation& reservation, LedgerTime now) {
  if (!reservation.send) return reservation.stopped_position;
  const Duration clock = now - reservation.clock_origin;
  return {clock, reservation.send->EvaluateOffset(clock)};
}

Bytes ComputeMaxSentOffset(const Reservation& reservation, Duration clock) {
  return AddSendLead(reservation.send->EvaluateOffset(clock), GetStartupLeadEndOffset(reservation));
}

Bytes ComputeLeadEndOffset(const PlannedStream& stream) {
  const auto [clock, offset] = stream.reservation.GetStartPoint();
  const Rate rate =
      stream.ladder[FindSplice(stream.reservation.splices, offset).rendition].mean_rate();
  return std::min(
      ComputeOverflowOffset(stream, clock),
      std::max(offset + rate * (2 * kMaxLead), GetStartupLeadEndOffset(stream.reservation)));
}

FrameEnd EstimateFirstFrameEnd(const PlannedStream& stream, Bytes offset) {
  const Duration clock = stream.reservation.GetStartPoint().time;
  const StreamSplice& splice = FindSplice(stream.reservation.splices, offset);
  const Bytes shift = GetOffsetShift(stream.ladder, splice);
  const FrameEnd end = stream.ladder[splice.rendition].keyframes().EstimateFrameEnd(offset - shift);
  const Bytes overflow_offset = ComputeOverflowOffset(stream, clock);
  return {std::min(end.expected_offset + shift, overflow_offset),
          std::min(end.max_offset + shift, overflow_offset)};
}

Bytes ComputeEndOffset(RenditionLadder ladder, const StreamSplice& last_splice) {
  return ladder[last_splice.rendition].size() + GetOffsetShift(ladder, last_splice);
}

}  // namespace wavelength
