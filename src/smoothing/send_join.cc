#include <algorithm>
#include <array>

#include "smoothing/guard_ramp.h"
#include "smoothing/join.h"
#include "smoothing/join_prefix.h"
#include "smoothing/stream_bounds.h"

// Why a prefix is safe. From the last splice on, the stored schedule S neither underflows nor
// overflows, so a prefix is safe wherever it is at most S, and at least S or the keyframe table's
// upper bound of the decoded bytes. Before the last splice other frames are decoded than those that
// S assumes, so the table's lower bound of the decoded bytes limits the prefix too.
namespace wavelength {
namespace {

// A stopped clock restarts with no delay if this much video is buffered.
constexpr Duration kImmediateResumeGuardTime = 1s;
// How long before a switch the prefix must have reached the new rendition's stored schedule.
constexpr Duration kSwitchGuardTime = 750ms;
constexpr Duration kMinStartupDelay = 1ms;
// A stream that is at most this far ahead of the stored schedule waits for it.
constexpr Duration kMaxIdleTime = 200ms;
// One that is farther ahead spreads this much of the stored schedule over the wait.
constexpr Duration kMaxAdvanceTime = 1s;
// The guard time grows from this multiple of a deferral on, which spreads the deferred bytes.
constexpr int kDeferralRecoveryFactor = 2;
// The video that a prefix with limits_prefetch may still buffer to smooth single frames.
constexpr Duration kPrefetchMargin = 500ms;

// Lowers `upper` for SendJoinRequest::limits_prefetch, unless `lower` needs more than that.
// The bytes that are already sent last until `buffer_end_time`.
Polyline LimitPrefetch(const Polyline& decoded, Duration buffer_end_time, PolylineView lower,
                       const Polyline& upper) {
  const Duration lead =
      std::max(buffer_end_time - lower.front().time, kFullGuardTime) + kPrefetchMargin;
  const Polyline limit = ClipPolyline(ShiftPolyline(decoded, -lead, 0_B), lower.front().time);
  return IsNeverAbove(lower, limit) ? ComputeLowerEnvelope(upper, limit) : upper;
}

class SendJoiner {
 public:
  SendJoiner(RenditionLadder ladder, const SendJoinRequest& request, const StoredSchedule& stored)
      : bounds_(ladder, request.splices),
        request_(request),
        hop_{.stored = &stored, .offset_shift = GetOffsetShift(ladder, request.splices.back())},
        end_offset_(hop_.GetStoredPoint(stored.point_count() - 1).offset),
        sent_offset_(std::clamp(request.sent_offset, 0_B, end_offset_)),
        clock_(std::clamp(request.clock, -kMaxTitleDuration, kMaxTitleDuration)),
        playout_time_(std::max(clock_, GetSpliceKeyframe(ladder, request.splices.front()).time)),
        splice_time_(GetSpliceKeyframe(ladder, request.splices.back()).time),
        title_duration_(ladder[0].duration()) {}

  std::optional<SendJoin> ComputeJoin() {
    if (sent_offset_ == end_offset_) return MakeResult({GetStartPoint(0us)}, 0us);
    const Duration stored_begin_time = std::max(playout_time_, splice_time_);
    const auto meeting_point =
        FindMeetingPoint(hop_, {stored_begin_time + kMinJoinDuration, sent_offset_});
    horizon_ = GetJoinHorizon(meeting_point);

    const Polyline decoded = BuildMaxDecodedBytes();
    const Duration buffered_time = ComputeBufferedTime(decoded);
    if (request_.is_clock_running && playout_time_ + buffered_time < clock_ + kMinStartupDelay) {
      return std::nullopt;
    }
    Polyline stored = ListStoredPoints(stored_begin_time);
    Polyline lower = BuildLowerBound(decoded, buffered_time, stored);
    TruncateLowerBound(lower, meeting_point);
    std::optional<Polyline> upper = BuildUpperBound(std::move(stored), lower);
    if (!upper) return std::nullopt;
    if (request_.limits_prefetch) {
      upper = LimitPrefetch(decoded, playout_time_ + buffered_time, lower, *upper);
    }
    if (request_.deferral.duration > 0us) upper = ApplyDeferral(lower, *std::move(upper));

    const Duration delay =
        request_.is_clock_running ? 0us : ChooseStartupDelay(buffered_time, lower, *upper);
    SendJoin join = MakeResult(ComputePrefix(hop_, GetStartPoint(delay), lower, *upper), delay);
    const GuardRamp ramp = MakeGuardRamp(buffered_time);
    join.initial_guard = {
        ramp.initial_guard_time,
        std::max(playout_time_, ramp.growth_start_time - ramp.initial_guard_time)};
    return join;
  }

 private:
  Duration AddMargin(Duration time) const { return time + request_.guard_margin; }

  SchedulePoint GetStartPoint(Duration startup_delay) const {
    return {request_.is_clock_running ? clock_ : playout_time_ - startup_delay, sent_offset_};
  }

  SchedulePoint GetIdleEndPoint() const { return {playout_time_ + kMaxIdleTime, sent_offset_}; }

  Polyline BuildOverflowLimit(Duration end_time) const {
    return bounds_.BuildOverflowLimit(playout_time_, end_time, request_.client_buffer_size);
  }

  SendJoin MakeResult(Polyline prefix, Duration startup_delay) const {
    SendJoin join{hop_, startup_delay};
    join.schedule.prefix = std::move(prefix);
    return join;
  }

  // The stored schedule from `begin_time` to the horizon.
  Polyline ListStoredPoints(Duration begin_time) const {
    const size_t begin = std::max<size_t>(hop_.stored->FindPointAfter(begin_time), 1) - 1;
    Polyline points(hop_.stored->FindPointAfter(horizon_) - begin);
    for (size_t index = 0; index < points.size(); ++index) {
      points[index] = hop_.GetStoredPoint(begin + index);
    }
    return ClipPolyline(std::move(points), begin_time);
  }

  Polyline BuildMaxDecodedBytes() const {
    Polyline decoded = bounds_.BuildMaxDecodedBytes(playout_time_, horizon_ + kFullGuardTime);
    if (!request_.is_clock_running || ComputeBufferedTime(decoded) >= kMinGuardTime) return decoded;
    // The stored schedule, delayed by its least guard time, is an upper bound too. For a small
    // buffer it is the tighter one.
    constexpr Duration kDelay = kMinGuardTime - kScheduleTick;
    Polyline stored = ListStoredPoints(std::max(playout_time_, splice_time_) - kDelay);
    return ComputeLowerEnvelope(decoded, ShiftPolyline(std::move(stored), kDelay, 0_B));
  }

  // How long the client can certainly play from its buffer.
  Duration ComputeBufferedTime(PolylineView decoded) const {
    return std::max(FindLastTimeAtOffset(decoded, sent_offset_) - playout_time_, 0us);
  }

  // The time until playout continues, unless max_rate lengthens it.
  Duration ComputePreferredDelay(Duration buffered_time) const {
    if (request_.is_clock_running) return playout_time_ - clock_;
    const Duration resume_guard_time = AddMargin(kImmediateResumeGuardTime);
    const Duration missing_time = resume_guard_time - buffered_time;
    if (missing_time <= 0us) return 0us;
    return std::max(kMinStartupDelay, AddMargin(request_.startup_delay) * missing_time.count() /
                                          resume_guard_time.count());
  }

  GuardRamp MakeGuardRamp(Duration buffered_time) const {
    const Duration least_time = AddMargin(kMinGuardTime);
    const Duration target = std::clamp(request_.target_guard_time, least_time, kFullGuardTime);
    // A ramp that started exactly at the stream's position would force the prefix to follow the
    // next burst of frames.
    const Duration retained_time = buffered_time - std::min(buffered_time / 2, kMinGuardTime);
    const Duration full_delay = AddMargin(kDefaultStartupDelay);
    const Duration delay = std::min(ComputePreferredDelay(buffered_time), full_delay);
    // A running clock leaves only the rest of its startup delay to reach least_time. Nothing is
    // played meanwhile, so the video's own rate adds `delay` to the buffer.
    const Duration min_guard_time =
        request_.is_clock_running ? std::min(retained_time + delay, least_time) : least_time;
    const Duration max_initial_time =
        std::clamp(request_.guard_time_before_switch.value_or(target), least_time, target);
    const Duration initial_time = std::clamp(retained_time, min_guard_time, max_initial_time);
    // A stream with less guard time than that cannot wait for the switch to build it.
    const bool defers_growth =
        request_.guard_time_before_switch && initial_time == max_initial_time;
    const Duration deferred_growth_time = std::max(
        splice_time_, playout_time_ + request_.deferral.duration * kDeferralRecoveryFactor);
    return {.playout_time = playout_time_,
            .first_frame_guard_time =
                AddMargin(kFirstFrameGuardTime) * delay.count() / full_delay.count(),
            .initial_guard_time = initial_time,
            .growth_start_time = defers_growth ? deferred_growth_time : playout_time_,
            .target_guard_time = target,
            .max_guard_size = hop_.stored->buffer_size() / 2};
  }

  Polyline BuildLowerBound(const Polyline& decoded, Duration buffered_time, Polyline stored) const {
    if (splice_time_ > playout_time_) {
      // `stored` is constant before the switch. A stream that reached it early would have to idle.
      // The last frames of a title need the full guard time, since no later ones provide it.
      const Duration arrival_time =
          std::min(splice_time_ - kSwitchGuardTime, title_duration_ - kFullGuardTime);
      stored.insert(stored.begin(),
                    {{playout_time_ - kMinJoinDuration, request_.splices.back().stream_offset},
                     {arrival_time, stored[0].offset}});
    }
    // Nothing is due before the ramp's first point, although `stored` may start earlier.
    const Polyline ramp = ApplyGuardRamp(decoded, MakeGuardRamp(buffered_time));
    return ClipPolyline(ComputeLowerEnvelope(ramp, stored), ramp.front().time);
  }

  // The overflow limit until the last splice. It does not hold a client with a full buffer idle.
  Polyline BuildSwitchLimit() const {
    Polyline limit = RaisePolyline(BuildOverflowLimit(splice_time_), sent_offset_);
    if (limit[0].time <= GetIdleEndPoint().time) return limit;
    limit = RaisePolyline(std::move(limit), bounds_.FindSafeOffset(GetIdleEndPoint().time,
                                                                   request_.client_buffer_size));
    limit.insert(limit.begin(), GetIdleEndPoint());
    return limit;
  }

  // The upper bound for a stream that is ahead of the stored schedule. A long wait would look like
  // a failed relay, so the stream continues at a low rate if the client's buffer permits.
  Polyline RaiseToSentOffset(Polyline stored) const {
    Polyline upper = RaisePolyline(std::move(stored), sent_offset_);
    if (upper[0].time <= GetIdleEndPoint().time) return upper;
    InsertPoint(upper, std::min(upper[0].time + kMaxAdvanceTime, upper[1].time));
    const std::array segment{GetIdleEndPoint(), upper[1]};
    if (IsNeverAbove(segment, BuildOverflowLimit(upper[1].time))) upper[0] = segment[0];
    return upper;
  }

  // Empty if no upper bound is known to be both safe and above `lower`.
  std::optional<Polyline> BuildUpperBound(Polyline stored, PolylineView lower) const {
    if (sent_offset_ > stored.front().offset) stored = RaiseToSentOffset(std::move(stored));
    if (request_.splices.size() == 1 || splice_time_ + kClockTolerance <= playout_time_) {
      return stored;
    }
    const Polyline limit = BuildSwitchLimit();
    if (!IsNeverAbove(lower, limit)) return std::nullopt;
    return ComputeLowerEnvelope(stored, limit);
  }

  // Lowers `upper` to the least constant rate that `lower` and the deferral's rate permit.
  Polyline ApplyDeferral(PolylineView lower, Polyline upper) const {
    const SchedulePoint start = GetStartPoint(0us);
    auto [duration, rate] = request_.deferral;
    const Duration end_time = start.time + duration;
    if (end_time >= lower.back().time) return upper;
    rate = std::max(rate, (std::max(EvaluatePolyline(lower, end_time), start.offset) +
                           kRoundingMargin - start.offset) /
                              duration);
    for (const SchedulePoint point : lower) {
      if (point.time >= end_time) break;
      if (point.offset <= start.offset) continue;
      if (point.time <= start.time) return upper;
      rate = std::max(rate, ComputeSegmentRate(start, point));
    }
    const Bytes offset = start.offset + kRoundingMargin * 2;
    const SchedulePoint end{end_time, offset + rate * duration};
    return ComputeLowerEnvelope(
        upper,
        Polyline{{start.time, offset}, end, {end_time + 1us, end.offset + kMaxRenditionSize}});
  }

  Duration ChooseStartupDelay(Duration buffered_time, PolylineView lower,
                              PolylineView upper) const {
    const Duration delay = ComputePreferredDelay(buffered_time);
    if (request_.max_rate <= Rate(0)) return delay;
    const auto compute_transfer_time = [&](Bytes offset) {
      return std::max(offset - sent_offset_, 0_B) / *request_.max_rate;
    };
    Duration required_delay{};
    for (const auto [time, offset] : lower) {
      required_delay =
          std::max(required_delay, compute_transfer_time(offset) - (time - playout_time_));
    }
    // Once the buffer is full, a longer delay gains nothing.
    const Duration max_delay = compute_transfer_time(EvaluatePolyline(upper, playout_time_)) +
                               AddMargin(kFirstFrameGuardTime);
    return std::max(delay, std::min(required_delay, max_delay));
  }

  StreamBounds bounds_;
  const SendJoinRequest& request_;
  HopSchedule hop_;  // Without a prefix.
  Bytes end_offset_;
  Bytes sent_offset_;
  Duration clock_;
  Duration playout_time_;  // Frames before this time have been decoded, or are not in the stream.
  Duration splice_time_;   // Of the last splice.
  Duration title_duration_;
  Duration horizon_{};
};

}  // namespace

std::optional<SendJoin> JoinSendSchedule(RenditionLadder ladder, const SendJoinRequest& request) {
  const Rendition& rendition = ladder[request.splices.back().rendition];
  const std::optional<size_t> max_index = rendition.FindScheduleIndex(request.client_buffer_size);
  if (!max_index || request.schedule_index > max_index) return std::nullopt;
  const StoredSchedule& stored = rendition.schedules()[request.schedule_index.value_or(*max_index)];
  return SendJoiner(ladder, request, stored).ComputeJoin();
}

}  // namespace wavelength
