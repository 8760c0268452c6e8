#include "relay/core/send_pacer.h"

#include <algorithm>

#include "protocol/guard_margin.h"
#include "protocol/send_lead.h"
#include "protocol/timing.h"
#include "smoothing/guard_ramp.h"

namespace wavelength {
namespace {

// How long a schedule can take to send one keyframe.
constexpr Duration kMaxFrameSendTime = 500ms;
constexpr Duration kMaxReconnectTime = 2s;

constexpr Bytes kKeepaliveReserve = 4_B;
constexpr Duration kKeepaliveInterval = 400ms;

// The most of its schedule that a stream without a lead writes in one step. If every stream of a
// full link starts, each waits this long for the writes of the others.
constexpr Duration kFirstLeadWriteDuration = 250ms;
static_assert(kFirstLeadWriteDuration < kFirstFrameGuardTime);

}  // namespace

void SendPacer::HandleConnection(Instant now) {
  ResetTarget();
  if (target_ == 0_B) return;
  const TransferSchedule& schedule = plan_.send_schedule;
  reconnect_end_offset_ =
      std::max(schedule.GetOffset(schedule.GetTime(target_) + kMaxFrameSendTime),
               plan_.max_first_frame_end_offset);
  reconnect_deadline_ = now + kMaxReconnectTime;
}

void SendPacer::AdvanceTarget(Duration clock, Duration elapsed, Instant now) {
  const TransferSchedule& schedule = plan_.send_schedule;
  const Bytes scheduled_offset = schedule.GetOffset(clock);
  max_guard_time_ = HasJustReconnected(now) ? kMinGuardTime : kFullGuardTime;
  const auto stated_time = FindStatedGuardTime(scheduled_offset, clock);
  guard_time_ = stated_time ? *stated_time : std::min(EstimateGuardTime(clock), max_guard_time_);
  // Bytes that were due at the previous step, even under another plan, stay due.
  const Bytes catch_up_size =
      schedule.GetCatchUpSize(clock, elapsed, resources_.max_transfer_size());
  Bytes max_target = std::max(target_, window_.sent_offset() + catch_up_size);
  // A write grows by the lead that the viewer has acknowledged, as in TCP's slow start. So a lead
  // builds as fast as both hops deliver it, and no write is longer than its stream could wait.
  Duration write_duration = kFirstLeadWriteDuration;
  if (viewer_.is_connected() && viewer_.acknowledged_offset() > scheduled_offset) {
    write_duration += schedule.GetTime(viewer_.acknowledged_offset()) - clock;
    max_target = kUnboundedOffset;
  }
  target_ = std::max({std::min(ExtendLead(clock, elapsed, write_duration, now), max_target),
                      plan_.first_frame_end_offset, plan_.burst_end_offset});
  // A new plan can start behind the sent offset, and at a low rate take seconds to reach it.
  // Between distant frames, a schedule can also stand still.
  if (IsKeepaliveDue(now) &&
      (scheduled_offset < window_.sent_offset() ||
       schedule.GetOffset(clock + kKeepaliveInterval) == window_.sent_offset())) {
    target_ = std::max(target_, window_.sent_offset() + 1_B);
  }
  const bool is_behind = viewer_.is_connected() && target_ < scheduled_offset;
  lag_ = is_behind ? clock - schedule.GetTime(target_) : 0s;
}

Bytes SendPacer::ExtendLead(Duration clock, Duration elapsed, Duration write_duration,
                            Instant now) {
  const TransferSchedule& schedule = plan_.send_schedule;
  const Bytes scheduled_offset = schedule.GetOffset(clock);
  const Bytes max_offset = std::max(AddSendLead(scheduled_offset, plan_.lead_end_offset),
                                    plan_.max_first_frame_end_offset);
  if (max_offset == scheduled_offset || !viewer_.is_connected() || HasJustReconnected(now)) {
    return max_offset;
  }
  const Duration end_clock = schedule.GetTime(window_.sent_offset()) + write_duration;
  const Bytes extended_offset =
      std::clamp(schedule.GetOffset(end_clock), scheduled_offset, max_offset);
  const Bytes lead = std::max(target_ - schedule.GetOffset(clock - elapsed), 0_B);
  const Bytes growth = std::max(extended_offset - scheduled_offset - lead, 0_B);
  const Duration buffered_time = GetStallClock(std::max(target_, scheduled_offset)) - clock;
  return extended_offset - growth + resources_.lead_pacer().GrantBytes(growth, buffered_time, now);
}

Duration SendPacer::EstimateGuardTime(Duration clock) const {
  if (plan_.is_cache_fill) return kMinGuardTime;  // It may supply streams that just started.
  const Duration guard =
      std::min(EvaluateGuardRamp(plan_.initial_guard, clock), FindBusySceneGuardTime(clock));
  // A schedule may keep as little as half of the client's buffer filled. That lasts at least until
  // the schedule has sent as much again, or would at the rate of its last bytes.
  const TransferSchedule& schedule = plan_.send_schedule;
  const Bytes size = plan_.client_buffer_size / 2;
  const Bytes end_offset = std::min(schedule.GetOffset(clock) + size, plan_.end_offset);
  const Duration end_clock = schedule.GetTime(end_offset);
  const Duration start_clock = std::min(clock, end_clock - kMaxWriteInterval);
  const Bytes sent_size = end_offset - schedule.GetOffset(start_clock);
  if (sent_size <= 0_B) return guard;
  return std::min(guard, FromSeconds(ToSeconds(end_clock - start_clock) * (size / sent_size)));
}

Duration SendPacer::FindBusySceneGuardTime(Duration clock) const {
  const TransferSchedule& schedule = plan_.send_schedule;
  auto scene = std::ranges::upper_bound(plan_.busy_scenes,
                                        std::min(schedule.GetOffset(clock), window_.sent_offset()),
                                        {}, &BusyScene::end_offset);
  const Bytes end_offset = schedule.GetOffset(clock + kAmpleBufferWriteInterval);
  Duration guard_time = kFullGuardTime;
  for (; scene != plan_.busy_scenes.end() && scene->begin_offset < end_offset; ++scene) {
    guard_time = std::min(guard_time, scene->guard_time);
  }
  return guard_time;
}

std::optional<Duration> SendPacer::FindStatedGuardTime(Bytes offset, Duration due_clock) const {
  if (offset >= plan_.decoded_bound.last_offset()) return std::nullopt;
  // A stored schedule can be below the bound, because it was computed from the exact frame sizes.
  const Duration min_time = std::min(plan_.initial_guard.guard_time, kMinGuardTime);
  return std::clamp(plan_.decoded_bound.GetTime(offset) - due_clock, min_time, max_guard_time_);
}

Duration SendPacer::GetStallClock(Bytes offset) const {
  Duration due_clock = plan_.send_schedule.GetTime(offset);
  if (offset < plan_.burst_end_offset) due_clock = std::max(due_clock, plan_.clock);
  if (const auto stated_time = FindStatedGuardTime(offset, due_clock)) {
    return due_clock + *stated_time;
  }
  // A late byte has only the guard time of the time at which it was due.
  return due_clock + std::min(guard_time_, EvaluateGuardRamp(plan_.initial_guard, due_clock));
}

bool SendPacer::HasShortGuardTime() const {
  return guard_time_ < ComputeRequiredGuardTime(viewer_.round_trip(), kMaxWriteInterval);
}

bool SendPacer::IsKeepaliveDue(Instant now) const {
  return viewer_.is_connected() && now - viewer_.write_time() >= kKeepaliveInterval;
}

// A congested origin serves the streams with the most guard time last. Their viewers must not take
// that for a failure of the relay, so the last available bytes are sent one at a time.
Bytes SendPacer::WithholdKeepalives(Bytes end_offset, Instant now) const {
  const Bytes available_end = window_.GetAvailableEnd(plan_);
  if (guard_time_ <= kMinGuardTime ||
      available_end >= std::min(viewer_.end_offset(), plan_.end_offset)) {
    return end_offset;
  }
  return std::min(end_offset, std::max(available_end - kKeepaliveReserve,
                                       window_.sent_offset() + (IsKeepaliveDue(now) ? 1_B : 0_B)));
}

Bytes SendPacer::GetFirstFrameFetchOffset() const {
  const Bytes end_offset = std::max(plan_.first_frame_end_offset, plan_.burst_end_offset);
  return end_offset > 0_B ? end_offset + kKeepaliveReserve : 0_B;
}

bool SendPacer::IsDrained() const {
  const Bytes available_end = window_.GetAvailableEnd(plan_);
  return available_end < plan_.end_offset &&
         available_end <= window_.sent_offset() + kKeepaliveReserve;
}

}  // namespace wavelength
