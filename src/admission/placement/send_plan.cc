#include "admission/placement/send_plan.h"

#include <fmt/format.h>

#include <ranges>

#include "admission/placement/fetch_plan.h"
#include "admission/placement/link_price.h"
#include "admission/segments.h"
#include "base/unit_text.h"
#include "protocol/guard_margin.h"
#include "protocol/timing.h"
#include "smoothing/join.h"

namespace wavelength {
namespace {

// The guard time is half of the buffer. With this much, it outlasts a silent relay and a
// reconnection.
constexpr Duration kAmpleBufferDuration = 2 * (kRelaySilenceTimeout + kMaxWriteInterval);

// Where schedules are summed, filling more of a client's buffer costs more rate than its smoothing
// saves, unless that lowers a peak of the sum; see journal/admission-tuning.md.
constexpr Duration kMaxUsefulBufferDuration = 17s;

// A viewer sees an upgrade only after playing what it has buffered of the lower rendition.
constexpr Duration kMaxDowngradedBufferDuration = 25s;

// A stream whose floor varies or is released keeps this fraction of the floor's peak at all times,
// so that its relay does not fall silent.
constexpr double kResidualFloorFraction = 0.125;

// Below kAmpleBufferDuration, the guard time must outlast the detection of a silent relay in a mean
// scene, and lost packets in the busiest one; see journal/least-client-buffer.md.
Bytes ComputeMinClientBufferSize(const PlannedStream& stream, const Rendition& rendition) {
  const size_t index = rendition.FindScheduleIndex(stream.client_buffer_size).value_or(0);
  const Bytes guard_size =
      std::max(rendition.mean_rate() * (kRelaySilenceTimeout + kScheduleTick + stream.guard_margin),
               rendition.schedules()[index].curve_rate() * (kMinGuardTime + stream.guard_margin));
  return std::max(rendition.min_buffer_size(),
                  std::min(guard_size * 2, rendition.mean_rate() * kAmpleBufferDuration));
}

// Constant floors above the floor limit's share of their streams' mean rates would fill a link
// before the schedules do.
bool NeedsVaryingFloor(const Ledger& ledger, const PlannedStream& stream) {
  const LoadScale scale = ledger.scale();
  const Rate mean_rate = stream.ladder[stream.renditions.best].mean_rate();
  return ledger.config().policy == AdmissionPolicy::kProfile &&
         scale.ConvertLoad(stream.GetFloor().count()) >
             ledger.ComputeFloorLimit(scale.ConvertLoad(mean_rate.count()));
}

VaryingFloor MakeVaryingFloor(const PlannedStream& stream, const PlaybackPosition& position,
                              const HopSchedule& send) {
  const double fraction = std::min(stream.ladder[stream.renditions.lowest].mean_rate() /
                                       stream.ladder[position.rendition()].mean_rate(),
                                   1.0);
  // Seeks may use all that a drop leaves, so their startups count in full.
  const bool is_seek = stream.reservation.has_path() && position.offset == 0_B;
  const Rate startup_rate = is_seek ? ComputePeakRate(send.prefix).ScaleBy(fraction) : Rate();
  return {static_cast<float>(fraction), std::max(stream.GetFloor(), startup_rate)};
}

std::optional<size_t> ChooseScheduleIndex(Ledger& ledger, const PlannedStream& stream,
                                          const PlaybackPosition& position,
                                          const SendOptions& options) {
  const Rendition& rendition = stream.ladder[position.rendition()];
  const auto find_index = [&](Duration max_buffer_duration) {
    return rendition.FindScheduleIndex(
        std::min(stream.client_buffer_size, rendition.mean_rate() * max_buffer_duration));
  };
  if (stream.access_rate) return std::nullopt;
  if (options.floorless_buffer_duration) return find_index(*options.floorless_buffer_duration);
  if (options.max_floor_multiple) return std::nullopt;
  const bool is_downgraded = position.rendition() > stream.renditions.best;
  if (ledger.config().policy != AdmissionPolicy::kProfile) {
    return is_downgraded ? find_index(kMaxDowngradedBufferDuration) : std::nullopt;
  }

  const auto first = find_index(kMaxUsefulBufferDuration);
  const auto last = find_index(2 * kMaxUsefulBufferDuration);
  const std::vector<NodeIndex>& relays = stream.region->relays;
  if (is_downgraded || !first || first == last || relays.empty()) return first;
  // The relay is not chosen yet, but the peaks of popular titles are common to a region's relays.
  const NodeIndex relay = relays[stream.id % relays.size()];
  const auto price = LinkPrice::Create(ledger, {relay, ResourceKind::kEgress});
  if (!price) return first;
  return std::ranges::min(std::views::iota(*first, *last + 1), {}, [&](size_t index) {
    const StoredSchedule& schedule = rendition.schedules()[index];
    return price->ComputeWeightedRate(schedule, position.clock) +
           kPrefetchRatePerByte * static_cast<double>(schedule.buffer_size().count());
  });
}

// The least video that a client of `send` will soon hold, between kMinGuardTime and kFullGuardTime.
// It can be less than at present, because a schedule spends its guard time before a switch.
Duration EstimateMinGuardTime(RenditionLadder ladder, PlaybackPosition position,
                              const HopSchedule& send) {
  constexpr Duration kHorizon = 10s;
  Duration guard_time = kFullGuardTime;
  const Duration end_clock = std::min(position.clock + kHorizon, send.GetEndPoint().time);
  for (; position.clock < end_clock; position.clock += kMaxWriteInterval) {
    position.offset = send.EvaluateOffset(position.clock);
    guard_time = std::min(guard_time, EstimateBufferedTime(ladder, position));
  }
  return std::max(guard_time, kMinGuardTime);
}

// 0 unless the stream is in a startup at `clock`.
Duration FindUnreachedPlayoutPosition(const PlannedStream& stream, Duration clock) {
  const Duration position = GetMinPlayoutPosition(stream.reservation);
  return position > clock ? position : 0us;
}

}  // namespace

std::optional<Refusal> SetPlayableRenditions(PlannedStream& stream) {
  const Bytes buffer_size = stream.client_buffer_size;
  const auto is_playable = [&](uint32_t index) {
    return buffer_size >= ComputeMinClientBufferSize(stream, stream.ladder[index]) &&
           (!stream.access_rate || stream.GetCurveRate(index) <= *stream.access_rate);
  };
  const uint32_t count = stream.ladder.size();
  if (auto playable = std::views::iota(0U, count) | std::views::filter(is_playable)) {
    stream.renditions = {playable.front(), playable.back()};
    return std::nullopt;
  }
  if (const Bytes min_size = ComputeMinClientBufferSize(stream, stream.ladder.back());
      buffer_size < min_size) {
    return Refusal{.reason = RefusalReason::kBufferTooSmall,
                   .detail = fmt::format("buffer_bytes is {}, and the lowest rendition needs {}",
                                         buffer_size.count(), min_size.count())};
  }
  return Refusal{.reason = RefusalReason::kAccessRateTooLow,
                 .detail = fmt::format(
                     "max_rate_bps is {}, and the lowest rendition needs {} with a {} buffer",
                     stream.access_rate->count(), stream.GetCurveRate(count - 1).count(),
                     FormatBytes(buffer_size))};
}

std::optional<Reservation> DraftJoinedSend(Ledger& ledger, const PlannedStream& stream,
                                           const PlaybackPosition& position,
                                           const SendOptions& options) {
  if (const auto restored = RestoreSegmentLead(stream, position)) {
    return DraftJoinedSend(ledger, stream, *restored, options);
  }
  const Rate floor = stream.GetFloor();
  std::optional<Rate> max_rate = stream.access_rate;
  if (options.max_floor_multiple) {
    const Rate limit = floor.ScaleBy(*options.max_floor_multiple);
    max_rate = std::min(max_rate.value_or(limit), limit);
  }
  const bool keeps_floor = !options.floorless_buffer_duration;
  const bool has_varying_floor = NeedsVaryingFloor(ledger, stream);
  const Rate min_rate =
      keeps_floor && !has_varying_floor ? floor : floor.ScaleBy(kResidualFloorFraction);
  std::optional<size_t> schedule_index = ChooseScheduleIndex(ledger, stream, position, options);
  if (!max_rate) {
    schedule_index =
        LimitToSegmentWindow(stream, stream.ladder[position.rendition()], schedule_index);
  }
  auto join = JoinSendSchedule(
      stream.ladder, {.splices = position.splices,
                      .clock = position.clock,
                      .is_clock_running = position.clock_origin.has_value(),
                      .sent_offset = position.offset,
                      .client_buffer_size = stream.client_buffer_size,
                      .schedule_index = schedule_index,
                      .startup_delay = ChooseBaseStartupDelay(stream.guard_margin,
                                                              IsInterrupted(stream, position)) +
                                       ComputeSegmentStartupDelay(stream, position),
                      .guard_margin = stream.guard_margin,
                      .max_rate = max_rate,
                      .target_guard_time = options.guard_time,
                      .guard_time_before_switch = options.guard_time_before_switch,
                      .deferral = {options.deferral_duration, min_rate},
                      .limits_prefetch = !keeps_floor});
  if (!join || join->startup_delay > options.max_startup_delay) return std::nullopt;
  if (options.max_floor_multiple && ExceedsSegmentStartup(stream, position, join->startup_delay)) {
    return std::nullopt;
  }
  // Offsets are whole bytes, so a prefix can exceed its max_rate slightly.
  constexpr double kRateTolerance = 1.001;
  if (stream.access_rate && options.max_floor_multiple != 1 &&
      join->schedule.ComputeMaxRate() / *stream.access_rate > kRateTolerance) {
    return std::nullopt;
  }
  if (options.guard_time < kFailoverGuardTime) {
    join->initial_guard.growth_clock = join->schedule.prefix.back().time;
  }
  const Duration start_clock = join->schedule.prefix.front().time;
  const AdmissionPolicy policy =
      options.deferral_duration == 0s ? ledger.config().policy : AdmissionPolicy::kProfile;
  const VaryingFloor varying_floor =
      has_varying_floor ? MakeVaryingFloor(stream, position, join->schedule) : VaryingFloor();
  return Reservation{
      .state = pb::STREAM_ADMITTED,
      .splices = position.splices,
      .clock_origin = position.clock_origin.value_or(ledger.now() - start_clock),
      .send = std::move(join->schedule),
      .policy = policy,
      .send_floor = min_rate,
      .varying_floor = varying_floor,
      .startup_delay = join->startup_delay,
      .initial_guard = join->initial_guard,
      .stopped_position = {
          position.clock_origin ? FindUnreachedPlayoutPosition(stream, position.clock) : 0us, 0_B}};
}

std::optional<Reservation> DraftDelayedSend(const PlannedStream& stream,
                                            const PlaybackPosition& position, LedgerTime now) {
  const Reservation& former = stream.reservation;
  if (!former.send || former.splices != position.splices ||
      position.offset > ComputeMaxSentOffset(former, position.clock + kStartTolerance)) {
    return std::nullopt;
  }
  const Duration interrupted_at =
      std::min(position.clock,
               FindLastTimeAtOffset(former.send->ListPoints(position.clock), position.offset));
  const Duration lag = position.clock - interrupted_at;
  if (lag > kMaxFailoverLag) return std::nullopt;

  Reservation draft = DraftRemainder(stream, interrupted_at);
  if (draft.send->prefix.front().offset > position.offset) return std::nullopt;
  if (position.clock_origin) {
    draft.clock_origin = *position.clock_origin;
    draft.send->prefix = ShiftPolyline(std::move(draft.send->prefix), lag, 0_B);
    draft.send->lead -= lag;
    // The guard time that remains does not grow.
    draft.initial_guard = {EstimateMinGuardTime(stream.ladder, position, *draft.send),
                           stream.ladder[0].duration()};
  } else {
    draft.clock_origin = now - interrupted_at;
    draft.startup_delay = lag;
  }
  return draft;
}

Reservation DraftRemainder(const PlannedStream& stream, Duration clock) {
  Reservation draft = stream.reservation;
  draft.send->prefix = ClipPolyline(draft.send->ListPoints(clock), clock);
  draft.startup_delay = draft.skipped_delay = {};
  draft.stopped_position.time = FindUnreachedPlayoutPosition(stream, clock);
  return draft;
}

Reservation DraftInterrupted(const PlannedStream& stream, pb::StreamState state,
                             PlaybackPosition position) {
  position.clock = std::max(position.clock, GetMinPlayoutPosition(stream.reservation));
  return DraftStopped(stream, state, std::move(position));
}

Reservation DraftStopped(const PlannedStream& stream, pb::StreamState state,
                         PlaybackPosition position) {
  const Reservation& former = stream.reservation;
  Reservation draft{.state = state,
                    .splices = std::move(position.splices),
                    .stopped_position = {position.clock, position.offset}};
  if (state == pb::STREAM_PAUSED) {
    draft.path = former.path;
    draft.send_floor = former.send_floor;
    draft.fetch_floor = former.fetch_floor;
    draft.varying_floor = former.varying_floor;
    draft.relay_buffer_size = draft.backup_buffer_size = ComputeFloorBufferSize(former);
    draft.cache_fill_id = former.cache_fill_id;
    draft.cohort = former.cohort;
    draft.has_uncached_backup = former.has_uncached_backup;
    if (former.is_cached()) draft.relay_buffer_size = 0_B;
    if (former.is_cached() && !former.has_uncached_backup) draft.backup_buffer_size = 0_B;
  }
  return draft;
}

}  // namespace wavelength
