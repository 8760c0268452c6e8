#include "relay/core/relay_stream.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

constexpr Duration kBlockedTimeout = 2s;
constexpr Duration kOffPlanReportInterval = 1s;
// A stream demands cached bytes this long before they are due, which covers two of its steps.
constexpr Duration kCacheDemandHorizon = 2 * kAmpleBufferWriteInterval;
// The longest step interval of a stream with a short guard time.
constexpr Duration kShortGuardWriteInterval = kMaxWriteInterval / 2;
// From a plan until the frame that its reconnecting viewer waits for is due. Only a stream that is
// this close to a stall is served first; see journal/failover-time.md.
constexpr Duration kFirstFrameDeadline = 200ms;

}  // namespace

RelayStream::RelayStream(StreamId id, RelayResources& resources)
    : id_(id),
      max_transfer_size_(resources.max_transfer_size()),
      window_(id, resources),
      send_pacer_(plan_, window_, viewer_, resources) {}

void RelayStream::Prefetch() const {
  PrefetchObject(*this);
  plan_.send_schedule.Prefetch();
  plan_.fetch_schedule.Prefetch();
  plan_.decoded_bound.Prefetch();
  PrefetchBytes(plan_.splice_map.splices().data(), sizeof(pb::Splice));
  PrefetchBytes(plan_.busy_scenes.data(), sizeof(BusyScene));
  window_.Prefetch();
}

bool RelayStream::CanActivate(const RelayPlan& plan) const {
  const Bytes first_difference = plan_.splice_map.FindFirstDifference(plan.splice_map);
  if (plan.is_cache_fill || plan_.is_cache_fill) {
    return plan.is_cache_fill == plan_.is_cache_fill && plan.end_offset == plan_.end_offset &&
           first_difference == kUnboundedOffset;
  }
  const bool continues_playback =
      KeepsViewer(plan) || (!viewer_.is_connected() && plan.clock_mode == pb::CLOCK_UNCHANGED);
  if (!continues_playback || plan.splice_map.splices().empty()) return true;
  return window_.sent_offset() <= first_difference &&
         plan.splice_map.LocateOffset(window_.sent_offset()).has_value();
}

bool RelayStream::KeepsViewer(const RelayPlan& plan) const {
  return viewer_.is_connected() && viewer_.token_generation() >= plan.min_token_generation;
}

void RelayStream::ActivatePlan(RelayPlan plan, Instant now) {
  if (plan.is_cache_fill && !plan_.is_cache_fill) window_.PublishAsCacheFill(plan);
  if (plan.splice_map.splices().empty()) plan.splice_map = plan_.splice_map;
  if (plan.clock_mode == pb::CLOCK_UNCHANGED) {
    plan.lead_end_offset = plan_.lead_end_offset;
    plan.burst_end_offset = plan_.burst_end_offset;
    plan.first_frame_end_offset = plan_.first_frame_end_offset;
    plan.max_first_frame_end_offset = plan_.max_first_frame_end_offset;
  } else if (KeepsViewer(plan)) {
    plan.first_frame_end_offset = plan.max_first_frame_end_offset = 0_B;
  }
  // The controller has admitted the first connection of a new token.
  if (plan.min_token_generation > plan_.min_token_generation) {
    restart_limiter_.Refill();
    restart_time_ = Instant::min();
  }
  const bool is_pause = plan.clock_mode == pb::CLOCK_STOPPED;
  // A pause that the controller planned before it heard of the viewer's return does not answer it.
  has_viewer_returned_ &= is_pause && !plan.is_paused_by_call && viewer_.is_connected();
  plan.is_paused_by_call |= is_pause && plan_.is_paused_by_call;
  window_.Truncate(plan_.splice_map.FindFirstDifference(plan.splice_map));
  plan_ = std::move(plan);
  origins_.SelectPrimary();
  access_.HandlePlan(plan_.access_limit, now);
  off_plan_report_time_ = has_viewer_returned_ ? now : Instant::max();
  ApplyClockMode(now);

  if (clock_state_ == ClockState::kPaused) {
    window_.Reset(window_.sent_offset());
  } else if (!viewer_.is_connected() && !plan_.is_cache_fill &&
             plan_.clock_mode != pb::CLOCK_UNCHANGED) {
    const Bytes first_splice_offset(plan_.splice_map.splices().front().stream_offset());
    window_.Seek(std::max(plan_.send_schedule.first_offset(), first_splice_offset));
    viewer_.set_acknowledged_offset(window_.sent_offset());
  }
  if (plan_.clock_mode != pb::CLOCK_UNCHANGED) send_pacer_.ResetTarget();
  advance_time_ = now;
  fetch_target_ = window_.GetRequestedOffset();
  AdvanceTargets(now);
}

void RelayStream::ApplyClockMode(Instant now) {
  if (plan_.clock_mode == pb::CLOCK_UNCHANGED) return;
  clock_.Stop(plan_.clock);
  if (plan_.clock_mode == pb::CLOCK_RUNNING) return StartClock(plan_.arrival_time);
  if (plan_.is_cache_fill) return StartClock(now);
  const bool is_paused = plan_.clock_mode == pb::CLOCK_STOPPED;
  clock_state_ = is_paused ? ClockState::kPaused : ClockState::kAwaitingViewer;
  if (viewer_.is_connected() && !is_paused) StartClock(now);
}

void RelayStream::StartClock(Instant now) {
  clock_.Start(clock_.Read(now), now);
  clock_state_ = ClockState::kRunning;
  is_viewer_blocked_ = false;
  if (viewer_.is_connected()) viewer_.RestartProgressTime(now);
}

void RelayStream::AttachViewer(ViewerConnectionId id, const MediaRequest& request, Instant now) {
  viewer_.Attach(id, request, now);
  is_viewer_blocked_ = false;
  renewal_length_ = request.renews_length
                        ? MakeResponse(request).stated_length.value_or(kUnboundedOffset)
                        : kUnboundedOffset;
  const bool keeps_window =
      request.offset >= window_.sent_offset() && request.offset <= window_.fetched_offset();
  if (!keeps_window && !plan_.is_range_probe) restart_time_ = restart_limiter_.ScheduleRestart(now);
  window_.Seek(request.offset);
  send_pacer_.HandleConnection(now);
  access_.ResetConnection(now);
  origins_.ClearRefusals();
  advance_time_ = now;
  if (clock_state_ == ClockState::kPaused) return RecordViewerReturn(now);
  if (clock_state_ == ClockState::kRunning) return LimitLag(kFullGuardTime, now);
  if (now - plan_.arrival_time > kStartTolerance) MarkOffPlan(now);
  StartClock(now);
}

void RelayStream::ScheduleProbe(RelayStream& probed_stream, Instant now) {
  restart_time_ = probed_stream.probe_limiter_.ScheduleRestart(now);
}

Bytes RelayStream::GetConnectionEnd() const {
  return GetResponseEnd() > renewal_length_ ? renewal_length_ - 1_B : GetResponseEnd();
}

void RelayStream::RecordViewerReturn(Instant now) {
  has_viewer_returned_ = true;
  plan_.is_paused_by_call = false;
  MarkOffPlan(now);
}

Rate RelayStream::GetScheduleRate(Instant now) const {
  const TransferSchedule& schedule = plan_.send_schedule;
  const Duration clock = clock_.Read(now);
  return (schedule.GetOffset(clock + kFullGuardTime) - schedule.GetOffset(clock)) / kFullGuardTime;
}

ViewerStatus RelayStream::UpdateViewer(const ViewerBacklog& backlog, Instant now) {
  const bool has_queue = backlog.unacknowledged_size > 0_B && clock_state_ == ClockState::kRunning;
  access_.AddSample(window_.sent_offset(), backlog, has_queue ? GetScheduleRate(now) : Rate(), now);
  if (viewer_.Update(backlog, now)) {
    if (std::exchange(is_viewer_blocked_, false) && !plan_.is_paused_by_call)
      RecordViewerReturn(now);
    if (clock_state_ == ClockState::kBlocked) StartClock(now);
  }
  if (clock_state_ != ClockState::kPaused && viewer_.acknowledged_offset() >= GetConnectionEnd()) {
    return GetConnectionEnd() < GetResponseEnd() ? ViewerStatus::kOutgrown
                                                 : ViewerStatus::kComplete;
  }
  if (backlog.is_window_closed) return HandleClosedWindow(now);
  return viewer_.GetSilenceTime(now) >= kViewerSilenceTimeout ? ViewerStatus::kVanished
                                                              : ViewerStatus::kUnchanged;
}

ViewerStatus RelayStream::HandleClosedWindow(Instant now) {
  if (now - viewer_.progress_time() < kBlockedTimeout) {
    if (clock_state_ == ClockState::kRunning)
      LimitLag(kBlockedTimeout + kAmpleBufferWriteInterval, now);
    return ViewerStatus::kUnchanged;
  }
  is_viewer_blocked_ = true;
  if (clock_state_ != ClockState::kRunning) return ViewerStatus::kUnchanged;
  clock_.Stop(std::min(clock_.Read(now), plan_.send_schedule.GetTime(window_.sent_offset())));
  clock_state_ = ClockState::kBlocked;
  has_viewer_returned_ = false;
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
  // Another worker can commit the fill just after this plan.
  if (window_.LacksCacheFill(plan_) && now >= plan_.arrival_time + kStartTolerance) {
    MarkOffPlan(now);
  }
  if (plan_.cache_fill_id != 0) {
    window_.RecordCacheDemand(plan_, plan_.send_schedule.GetOffset(clock + kCacheDemandHorizon));
  }
  send_pacer_.AdvanceTarget(clock, elapsed, now);
  if (plan_.is_cache_fill) fill_.UpdateLag(clock);
  if (plan_.is_cache_window) window_.SetCacheSize(plan_.GetCacheSize(clock));

  const TransferSchedule& schedule = plan_.fetch_schedule;
  const Duration fetch_clock = ReadFetchClock(now);
  // The fetcher postpones small reads, so the target may accumulate up to one full read.
  const Bytes fetch_base = std::clamp(fetch_target_, window_.fetched_offset(),
                                      window_.GetLastReadOffset() + max_transfer_size_);
  fetch_target_ =
      std::min(schedule.GetOffset(fetch_clock),
               fetch_base + schedule.GetCatchUpSize(fetch_clock, elapsed, max_transfer_size_));
}

Duration RelayStream::ReadFetchClock(Instant now) const {
  return viewer_.is_connected() || plan_.is_cache_fill ? clock_.Read(now) : plan_.clock;
}

Bytes RelayStream::GetSendTarget() const {
  if (!viewer_.is_connected() || clock_state_ != ClockState::kRunning || IsAwaitingRestart()) {
    return window_.sent_offset();
  }
  return std::min(
      {send_pacer_.target(), GetConnectionEnd(),
       std::max(access_.GetMaxSendOffset(send_pacer_.guard_time()), window_.sent_offset())});
}

bool RelayStream::IsAheadOfSchedule() const {
  return viewer_.is_connected() && clock_state_ == ClockState::kRunning &&
         send_pacer_.target() <= window_.sent_offset();
}

Bytes RelayStream::GetFetchTarget() const {
  if (clock_state_ == ClockState::kPaused || IsAwaitingRestart()) return window_.fetched_offset();
  if (plan_.is_cache_fill) return std::min(fetch_target_, plan_.end_offset);
  const Bytes buffer_end = window_.sent_offset() + plan_.relay_buffer_size;
  // Bytes that are already due pass through without occupying the reserved buffer.
  const Bytes early_target = std::max(fetch_target_, send_pacer_.GetFirstFrameFetchOffset());
  const Bytes target = std::max(std::min(early_target, buffer_end), GetSendTarget());
  return std::min(target, window_.GetFetchEnd(plan_));
}

Bytes RelayStream::GetPrefetchTarget(Instant now) const {
  if (clock_state_ == ClockState::kPaused || plan_.is_cache_fill || IsAwaitingRestart() ||
      !send_pacer_.HasShortGuardTime()) {
    return 0_B;
  }
  return std::min({plan_.send_schedule.GetOffset(ReadFetchClock(now) + kShortGuardWriteInterval),
                   window_.sent_offset() + plan_.relay_buffer_size, window_.GetFetchEnd(plan_)});
}

Bytes RelayStream::GetReadAheadTarget(Instant now) const {
  // After a relay's failure, the first frames of all its streams are due at once.
  const Duration horizon = send_pacer_.HasJustReconnected(now)
                               ? 0s
                               : std::max(send_pacer_.guard_time() / 2, kFirstFrameGuardTime);
  return std::min({plan_.fetch_schedule.GetOffset(ReadFetchClock(now) + horizon),
                   window_.sent_offset() + plan_.relay_buffer_size, window_.GetFetchEnd(plan_)});
}

Instant RelayStream::GetDeadline(Bytes offset, Instant now) const {
  const Duration clock = clock_.Read(now);
  if (plan_.is_cache_fill) return fill_.GetDeadline(offset, clock, now);
  const Instant stall_time = now + (send_pacer_.GetStallClock(offset) - clock);
  if (offset >= plan_.first_frame_end_offset) return stall_time;
  return std::min(stall_time, plan_.arrival_time + kFirstFrameDeadline);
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
  MediaResponse response{plan_.content_type,
                         request.offset,
                         std::nullopt,
                         plan_.max_end_offset,
                         clock_.Read(request.arrival_time),
                         plan_.burst_end_offset};
  const std::vector<Duration>& times = plan_.segment_times;
  if (const size_t index = request.segment_index.value_or(0) - plan_.first_segment_index;
      request.segment_index && index + 1 < times.size()) {
    response.segment = {*request.segment_index, times[index], times[index + 1],
                        index + 2 == times.size()};
  }
  if (request.stated_length) {
    response.stated_length = std::max(*request.stated_length, plan_.end_offset);
  }
  if (request.end_offset) {
    response.has_exact_end = IsRangeProbe(request);
    response.end_offset = std::min(
        *request.end_offset, response.has_exact_end ? plan_.end_offset : plan_.max_end_offset);
  }
  return response;
}

pb::StreamReport RelayStream::MakeReport(pb::ReportKind kind, Instant now) const {
  pb::StreamReport report;
  report.set_kind(kind);
  report.set_stream_id(id_);
  report.set_generation(plan_.generation);
  report.set_is_connected(viewer_.is_connected());
  if (kind == pb::REPORT_CONNECTED) return report;
  if (const auto time = viewer_.disconnection_time(); time && !viewer_.is_connected()) {
    report.set_disconnected_us((now - *time).count());
  }
  report.set_has_reset_viewer(viewer_.was_reset());
  report.set_has_viewer_timed_out(viewer_.has_timed_out());
  if (kind == pb::REPORT_NO_VIEWER) return report;
  report.set_has_lease_expired(viewer_.has_lease_expired());
  report.set_is_clock_running(clock_.is_running());
  report.set_clock_us(clock_.Read(now).count());
  report.set_acknowledged_offset(viewer_.acknowledged_offset().count());
  report.set_sent_offset(window_.sent_offset().count());
  report.set_fetched_offset(window_.fetched_offset().count());
  for (const pb::Splice& splice : plan_.splice_map.splices()) *report.add_splices() = splice;
  report.set_origin(origins_.GetRequestedOrigin());
  return report;
}

}  // namespace wavelength
