#include "relay/core/relay_stream.h"

#include <algorithm>

#include "protocol/send_lead.h"
#include "protocol/timing.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

constexpr Duration kBlockedTimeout = 2s;
constexpr Duration kOffPlanReportInterval = 1s;

// How long a schedule can take to send one keyframe.
constexpr Duration kMaxFrameSendTime = 500ms;
constexpr Duration kMaxReconnectTime = 2s;

constexpr Bytes kKeepaliveReserve = 4_B;
constexpr Duration kKeepaliveInterval = 400ms;

// A cache fill recovers any further lag only from idle capacity. After a long outage its overdue
// reads would otherwise precede those of every viewer of its origin.
constexpr Duration kMaxUrgentFillLag = 1s;
// A stream demands cached bytes this long before they are due, which covers two of its steps.
constexpr Duration kCacheDemandHorizon = 2 * kAmpleBufferWriteInterval;

// A hop that is behind runs at up to this multiple of its scheduled rate.
constexpr int kCatchUpFactor = 2;
// The most of its schedule that a leading stream writes in one step. If every stream of a full link
// leads, each waits this long for the writes of the others.
constexpr Duration kMaxLeadWriteDuration = 250ms;
static_assert(kMaxLeadWriteDuration < kFirstFrameGuardTime);

// The guard time of the bytes that a schedule sends at `clock`, if the client's buffer permits it.
Duration EvaluateGuardRamp(InitialGuard initial_guard, Duration clock) {
  const auto [initial, growth_clock] = initial_guard;
  const Duration elapsed = std::max(clock - growth_clock, 0us);
  const double fast_growth =
      ToSeconds(kFailoverGuardTime - kMinGuardTime) / ToSeconds(kGuardRampTime);
  const double fast_seconds =
      std::clamp(ToSeconds(kFailoverGuardTime - initial) / fast_growth, 0.0, ToSeconds(elapsed));
  const Duration growth = FromSeconds(fast_seconds * fast_growth +
                                      (ToSeconds(elapsed) - fast_seconds) * kSlowGuardGrowth);
  return std::min(initial + growth, kFullGuardTime);
}

}  // namespace

RelayStream::RelayStream(StreamId id, RelayResources& resources)
    : id_(id),
      max_transfer_size_(resources.max_transfer_size()),
      lead_pacer_(resources.lead_pacer()),
      window_(id, resources) {}

std::optional<ViewerConnectionId> RelayStream::viewer() const {
  return viewer_ ? std::optional(viewer_->id) : std::nullopt;
}

bool RelayStream::CanActivate(const RelayPlan& plan) const {
  const Bytes first_difference = plan_.splice_map.FindFirstDifference(plan.splice_map);
  if (plan.is_cache_fill || plan_.is_cache_fill) {
    return plan.is_cache_fill == plan_.is_cache_fill && plan.end_offset == plan_.end_offset &&
           first_difference == kUnboundedOffset;
  }
  const bool continues_playback =
      KeepsViewer(plan) || (!viewer_ && plan.clock_mode == pb::CLOCK_UNCHANGED);
  if (!continues_playback || plan.splice_map.splices().empty()) return true;
  return window_.sent_offset() <= first_difference &&
         plan.splice_map.LocateOffset(window_.sent_offset()).has_value();
}

bool RelayStream::KeepsViewer(const RelayPlan& plan) const {
  return viewer_ && viewer_->token_generation >= plan.min_token_generation;
}

void RelayStream::ActivatePlan(RelayPlan plan, Instant now) {
  if (plan.is_cache_fill && !plan_.is_cache_fill) window_.PublishAsCacheFill(plan);
  if (plan.splice_map.splices().empty()) plan.splice_map = plan_.splice_map;
  if (plan.clock_mode == pb::CLOCK_UNCHANGED) plan.lead_end_offset = plan_.lead_end_offset;
  window_.Truncate(plan_.splice_map.FindFirstDifference(plan.splice_map));
  plan_ = std::move(plan);
  uses_backup_origin_ = false;
  off_plan_report_time_ = Instant::max();
  ApplyClockMode(now);

  if (clock_state_ == ClockState::kPaused) {
    window_.Reset(window_.sent_offset());
  } else if (!viewer_ && !plan_.is_cache_fill && plan_.clock_mode != pb::CLOCK_UNCHANGED) {
    const Bytes first_splice_offset(plan_.splice_map.splices().front().stream_offset());
    acknowledged_offset_ = std::max(plan_.send_schedule.first_offset(), first_splice_offset);
    window_.Seek(acknowledged_offset_);
  }
  if (plan_.clock_mode != pb::CLOCK_UNCHANGED) send_target_ = window_.sent_offset();
  advance_time_ = now;
  fetch_target_ = window_.fetched_offset();
  AdvanceTargets(now);
}

void RelayStream::ApplyClockMode(Instant now) {
  if (plan_.clock_mode == pb::CLOCK_UNCHANGED) return;
  clock_.Stop(plan_.clock);
  if (plan_.clock_mode == pb::CLOCK_RUNNING) return StartClock(plan_.arrival_time);
  if (plan_.is_cache_fill) return StartClock(now);
  const bool is_paused = plan_.clock_mode == pb::CLOCK_STOPPED;
  clock_state_ = is_paused ? ClockState::kPaused : ClockState::kAwaitingViewer;
  if (viewer_ && !is_paused) StartClock(now);
}

void RelayStream::StartClock(Instant now) {
  clock_.Start(clock_.Read(now), now);
  clock_state_ = ClockState::kRunning;
  if (viewer_) {
    viewer_->progress_time = now;
    viewer_->is_blocked = false;
  }
}

void RelayStream::AttachViewer(ViewerConnectionId id, const MediaRequest& request, Instant now) {
  viewer_ = Viewer{id, request.generation, request.end_offset.value_or(kUnboundedOffset), now, now};
  window_.Seek(request.offset);
  acknowledged_offset_ = send_target_ = request.offset;
  if (request.offset > 0_B) {
    const TransferSchedule& schedule = plan_.send_schedule;
    reconnect_end_offset_ =
        schedule.GetOffset(schedule.GetTime(request.offset) + kMaxFrameSendTime);
    reconnect_deadline_ = now + kMaxReconnectTime;
  }
  advance_time_ = now;
  if (clock_state_ == ClockState::kPaused) return MarkOffPlan(now);
  if (clock_state_ == ClockState::kRunning) return LimitLag(kFullGuardTime, now);
  if (now - plan_.arrival_time > kStartTolerance) MarkOffPlan(now);
  StartClock(now);
}

void RelayStream::DetachViewer(Instant now) {
  // A relay that was paused detects a silent viewer or a closed connection later than this.
  disconnection_time_ =
      std::min(now, viewer_->alive_time + kAmpleBufferWriteInterval + kViewerSilenceTimeout);
  viewer_.reset();
}

void RelayStream::RecordWrite(Instant now) {
  if (!HasUnacknowledgedBytes()) viewer_->progress_time = now;
  viewer_->write_time = now;
}

// A congested origin serves the streams with the most guard time last. Their viewers must not take
// that for a failure of the relay, so the last available bytes are sent one at a time.
Bytes RelayStream::GetWriteEnd(Instant now) const {
  const Bytes target = GetSendTarget();
  const Bytes available_end = window_.GetAvailableEnd(plan_);
  if (guard_time_ <= kMinGuardTime ||
      available_end >= std::min(viewer_->end_offset, plan_.end_offset)) {
    return target;
  }
  const bool is_keepalive_due = now - viewer_->write_time >= kKeepaliveInterval;
  return std::min(target, std::max(available_end - kKeepaliveReserve,
                                   window_.sent_offset() + (is_keepalive_due ? 1_B : 0_B)));
}

Duration RelayStream::GetViewerSilenceTime(Instant now) const {
  if (!viewer_ || viewer_->is_window_closed || !HasUnacknowledgedBytes()) return 0s;
  return now - viewer_->progress_time;
}

ViewerStatus RelayStream::UpdateViewer(const ViewerBacklog& backlog, Instant now) {
  const Bytes offset = window_.sent_offset() - backlog.unacknowledged_size;
  if (offset > acknowledged_offset_ || backlog.unacknowledged_size == 0_B) {
    UpdateAliveTime(offset, now);
    acknowledged_offset_ = offset;
    viewer_->progress_time = now;
    if (std::exchange(viewer_->is_blocked, false)) MarkOffPlan(now);
    if (clock_state_ == ClockState::kBlocked) StartClock(now);
  }
  if (clock_state_ != ClockState::kPaused &&
      acknowledged_offset_ >= std::min(viewer_->end_offset, plan_.end_offset)) {
    return ViewerStatus::kComplete;
  }
  viewer_->is_window_closed = backlog.is_window_closed;
  if (backlog.is_window_closed) return HandleClosedWindow(now);
  return GetViewerSilenceTime(now) >= kViewerSilenceTimeout ? ViewerStatus::kVanished
                                                            : ViewerStatus::kUnchanged;
}

void RelayStream::UpdateAliveTime(Bytes acknowledged_offset, Instant now) {
  Instant& alive_time = viewer_->alive_time;
  const Duration elapsed = now - viewer_->progress_time;
  if (acknowledged_offset > acknowledged_offset_) {
    const bool is_partial = acknowledged_offset < window_.sent_offset();
    alive_time = is_partial ? now : std::max(alive_time, viewer_->write_time);
  } else if (elapsed <= 2 * kAmpleBufferWriteInterval) {
    // TCP keepalives cover an idle connection. After a pause of the relay their failure may still
    // be unread, so alive_time catches up only gradually.
    alive_time = std::min(now, alive_time + 2 * elapsed);
  }
}

ViewerStatus RelayStream::HandleClosedWindow(Instant now) {
  viewer_->alive_time = now;
  if (now - viewer_->progress_time < kBlockedTimeout) {
    if (clock_state_ == ClockState::kRunning)
      LimitLag(kBlockedTimeout + kAmpleBufferWriteInterval, now);
    return ViewerStatus::kUnchanged;
  }
  viewer_->is_blocked = true;
  if (clock_state_ != ClockState::kRunning) return ViewerStatus::kUnchanged;
  clock_.Stop(std::min(clock_.Read(now), plan_.send_schedule.GetTime(window_.sent_offset())));
  clock_state_ = ClockState::kBlocked;
  off_plan_report_time_ = Instant::max();
  return ViewerStatus::kBlocked;
}

void RelayStream::LimitLag(Duration max_lag, Instant now) {
  const Duration scheduled_clock = plan_.send_schedule.GetTime(window_.sent_offset());
  if (clock_.Read(now) - scheduled_clock <= max_lag) return;
  clock_.Start(scheduled_clock, now);
  MarkOffPlan(now);
}

void RelayStream::AdvanceTargets(Instant now) {
  const Duration elapsed = now - std::exchange(advance_time_, now);
  const Duration clock = clock_.Read(now);
  window_.ResolveCacheFill(plan_);
  if (plan_.cache_fill_id != 0) {
    window_.RecordCacheDemand(plan_, plan_.send_schedule.GetOffset(clock + kCacheDemandHorizon));
  }
  guard_time_ = EstimateGuardTime(clock);
  if (HasJustReconnected(now)) guard_time_ = std::min(guard_time_, kMinGuardTime);
  const Bytes scheduled_offset = plan_.send_schedule.GetOffset(clock);
  // Bytes that were due at the previous step, even under another plan, stay due.
  const Bytes catch_up_offset =
      window_.sent_offset() + GetCatchUpSize(plan_.send_schedule, clock, elapsed);
  send_target_ = std::min(ExtendLead(elapsed, now), std::max(send_target_, catch_up_offset));
  const bool is_behind = viewer_ && send_target_ < scheduled_offset;
  send_lag_ = is_behind ? clock - plan_.send_schedule.GetTime(send_target_) : 0s;

  const Duration fetch_clock = ReadFetchClock(now);
  if (plan_.is_cache_fill) {
    const Duration lag = clock - plan_.fetch_schedule.GetTime(window_.fetched_offset());
    fill_delay_ = lag <= kMaxWriteInterval ? 0us : std::max(fill_delay_, lag - kMaxUrgentFillLag);
  }
  // The fetcher postpones small reads, so the target may accumulate up to one full read.
  const Bytes fetch_base = std::clamp(fetch_target_, window_.fetched_offset(),
                                      window_.fetched_offset() + max_transfer_size_);
  fetch_target_ = std::min(plan_.fetch_schedule.GetOffset(fetch_clock),
                           fetch_base + GetCatchUpSize(plan_.fetch_schedule, fetch_clock, elapsed));
}

Bytes RelayStream::ExtendLead(Duration elapsed, Instant now) {
  const TransferSchedule& schedule = plan_.send_schedule;
  const Duration clock = clock_.Read(now);
  const Bytes scheduled_offset = schedule.GetOffset(clock);
  const Bytes max_offset = AddSendLead(scheduled_offset, plan_.lead_end_offset);
  if (max_offset == scheduled_offset || !viewer_ || HasJustReconnected(now)) return max_offset;

  const Duration end_clock = schedule.GetTime(window_.sent_offset()) + kMaxLeadWriteDuration;
  const Bytes extended_offset =
      std::clamp(schedule.GetOffset(end_clock), scheduled_offset, max_offset);
  const Bytes lead = std::max(send_target_ - schedule.GetOffset(clock - elapsed), 0_B);
  const Bytes growth = std::max(extended_offset - scheduled_offset - lead, 0_B);
  if (!lead_pacer_.IsReady(now)) return extended_offset - growth;
  lead_pacer_.ConsumeBytes(growth, now);
  return extended_offset;
}

Duration RelayStream::ReadFetchClock(Instant now) const {
  return viewer_ || plan_.is_cache_fill ? clock_.Read(now) : plan_.clock;
}

Duration RelayStream::EstimateGuardTime(Duration clock) const {
  const Duration guard = EvaluateGuardRamp(plan_.initial_guard, clock);
  if (plan_.is_cache_fill) return kMinGuardTime;  // It may supply streams that just started.
  // The guard is also at most half of the client's buffer.
  const TransferSchedule& schedule = plan_.send_schedule;
  const Duration start = std::max(clock - kMaxWriteInterval, schedule.first_time());
  const Bytes recent_size =
      schedule.GetOffset(start + kMaxWriteInterval) - schedule.GetOffset(start);
  if (recent_size == 0_B) return guard;
  return std::min(guard, plan_.client_buffer_size / 2 / (recent_size / kMaxWriteInterval));
}

Bytes RelayStream::GetCatchUpSize(const TransferSchedule& schedule, Duration clock,
                                  Duration elapsed) const {
  const Bytes scheduled_size = schedule.GetOffset(clock) - schedule.GetOffset(clock - elapsed);
  const Bytes size = std::max(scheduled_size, schedule.mean_rate() * elapsed) * kCatchUpFactor;
  return std::max(size, max_transfer_size_ / 8);
}

Bytes RelayStream::GetSendTarget() const {
  if (!viewer_ || clock_state_ != ClockState::kRunning) return window_.sent_offset();
  return std::min({send_target_, viewer_->end_offset, plan_.end_offset});
}

Bytes RelayStream::GetFetchTarget() const {
  if (clock_state_ == ClockState::kPaused) return window_.fetched_offset();
  if (plan_.is_cache_fill) return std::min(fetch_target_, plan_.end_offset);
  const Bytes buffer_end = window_.sent_offset() + plan_.relay_buffer_size;
  // Bytes that are already due pass through without occupying the reserved buffer.
  const Bytes target = std::max(std::min(fetch_target_, buffer_end), GetSendTarget());
  return std::min(target, window_.GetFetchEnd(plan_));
}

Bytes RelayStream::GetReadAheadTarget(Instant now) const {
  // After a relay's failure, the first frames of all its streams are due at once.
  const Duration horizon =
      HasJustReconnected(now) ? 0s : std::max(guard_time_ / 2, kFirstFrameGuardTime);
  return std::min({plan_.fetch_schedule.GetOffset(ReadFetchClock(now) + horizon),
                   window_.sent_offset() + plan_.relay_buffer_size, window_.GetFetchEnd(plan_)});
}

Instant RelayStream::GetDeadline(Bytes offset, Instant now) const {
  const TransferSchedule& schedule =
      plan_.is_cache_fill ? plan_.fetch_schedule : plan_.send_schedule;
  const Duration due_clock = schedule.GetTime(offset);
  // A late byte has only the guard time of the time at which it was due.
  const Duration guard_time =
      std::min(guard_time_, EvaluateGuardRamp(plan_.initial_guard, due_clock));
  const Instant deadline = now + (due_clock - clock_.Read(now)) + guard_time;
  if (!window_.HasUnmetCacheDemand()) return deadline + fill_delay_;
  return std::max(deadline, now + guard_time_ - kMaxUrgentFillLag);
}

const std::string& RelayStream::origin() const {
  return uses_backup_origin_ ? plan_.backup_origin : plan_.origin;
}

const std::string& RelayStream::alternate_origin() const {
  return uses_backup_origin_ ? plan_.origin : plan_.backup_origin;
}

void RelayStream::SwitchOrigin(Instant now) {
  uses_backup_origin_ = !uses_backup_origin_;
  MarkOffPlan(now);
}

void RelayStream::MarkOffPlan(Instant now) {
  if (off_plan_report_time_ == Instant::max()) off_plan_report_time_ = now;
}

bool RelayStream::TakeOffPlanReport(Instant now) {
  if (now < off_plan_report_time_) return false;
  off_plan_report_time_ = now + kOffPlanReportInterval;
  return true;
}

MediaResponse RelayStream::MakeResponse(const MediaRequest& request) const {
  MediaResponse response{plan_.content_type, request.offset, std::nullopt, plan_.max_end_offset,
                         clock_.Read(request.arrival_time)};
  if (request.end_offset) response.end_offset = std::min(*request.end_offset, plan_.end_offset);
  return response;
}

pb::StreamReport RelayStream::MakeReport(pb::ReportKind kind, Instant now) const {
  pb::StreamReport report;
  report.set_kind(kind);
  report.set_stream_id(id_);
  report.set_generation(plan_.generation);
  report.set_is_connected(viewer_.has_value());
  if (kind == pb::REPORT_CONNECTED) return report;
  if (!viewer_ && disconnection_time_) {
    report.set_disconnected_us((now - *disconnection_time_).count());
  }
  report.set_is_clock_running(clock_.is_running());
  report.set_clock_us(clock_.Read(now).count());
  report.set_acknowledged_offset(acknowledged_offset_.count());
  report.set_sent_offset(window_.sent_offset().count());
  report.set_fetched_offset(window_.fetched_offset().count());
  for (const pb::Splice& splice : plan_.splice_map.splices()) *report.add_splices() = splice;
  report.set_origin(origin());
  return report;
}

}  // namespace wavelength
