// The part of RelayCore that accepts, observes and closes viewers' connections.
#include "protocol/timing.h"
#include "relay/core/relay_core.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

constexpr size_t kMaxHeldRequestCount = 4096;
constexpr Duration kHeartbeatWindow = 1s;
constexpr size_t kMaxHeartbeatsPerWindow = 16'384;

}  // namespace

void RelayCore::HandleMediaRequest(ViewerConnectionId viewer, const MediaRequest& request,
                                   Instant now) {
  // A token is issued only for a logged plan, so it can stand in for a delayed commit.
  const auto prepared = prepared_plans_.find(request.stream_id);
  if (prepared != prepared_plans_.end() && prepared->second.generation == request.generation) {
    CommitPlan(request.stream_id, request.generation, now);
  }
  RelayStream* stream = FindStream(streams_, request.stream_id);
  if (request.segment_index) return HandleSegmentRequest(stream, viewer, request, now);
  if (!stream || request.generation > stream->plan().generation) {
    return HoldRequest(viewer, request);
  }
  const RelayPlan& plan = stream->plan();
  if (request.generation < plan.min_token_generation || plan.is_cache_fill) {
    return effects_.RefuseViewer(viewer, {MediaRefusalReason::kStaleToken});
  }
  if (request.offset >= plan.end_offset || !plan.splice_map.LocateOffset(request.offset)) {
    return effects_.RefuseViewer(viewer, {MediaRefusalReason::kOffsetOutOfRange, plan.end_offset});
  }
  if (request.is_head) {
    effects_.AcceptViewer(viewer, stream->MakeResponse(request));
    return effects_.CloseViewer(viewer, /*is_complete=*/true);
  }
  if (IsRangeProbe(request)) {
    stream = &CreateRangeProbeStream(*stream, *request.end_offset, now);
  }
  ServeRequest(*stream, viewer, request, now);
}

void RelayCore::HandleViewerHeartbeat(StreamId id, Instant now) {
  if (now >= heartbeat_window_end_) {
    heartbeat_window_end_ = now + kHeartbeatWindow;
    heartbeat_streams_.clear();
  }
  if (heartbeat_streams_.size() >= kMaxHeartbeatsPerWindow ||
      !heartbeat_streams_.insert(id).second) {
    return;
  }
  pb::StreamReport report;
  report.set_kind(pb::REPORT_HEARTBEAT);
  report.set_stream_id(id);
  effects_.SendReport(std::move(report));
}

void RelayCore::HandleViewerWritable(ViewerConnectionId viewer, Instant now) {
  const auto entry = stream_by_viewer_.find(effects_.GetSessionId(viewer));
  if (entry == stream_by_viewer_.end()) return;
  RelayStream& stream = streams_.at(entry->second);
  // A slow link would otherwise get the rest of a long write before it is noticed.
  if (stream.access().IsSampleDue(now)) {
    PollViewer(stream, now);
    if (stream.access().NeedsShortSteps(now)) steps_.ScheduleNextStep(stream, now);
  }
  sender_.EnqueueStream(stream, now);
}

void RelayCore::HandleViewerClosed(ViewerConnectionId viewer, Instant now, Duration silence_time) {
  const auto entry = stream_by_viewer_.find(effects_.GetSessionId(viewer));
  if (entry == stream_by_viewer_.end()) return;
  RelayStream& stream = streams_.at(entry->second);
  if (silence_time >= kViewerSilenceTimeout) stream.viewer().MarkTimedOut(silence_time, now);
  DisconnectViewer(stream, /*is_complete=*/false, now);
}

// A token opens one session. After that has ended, only the leader can plan where the player is.
void RelayCore::HandleSegmentRequest(RelayStream* stream, ViewerConnectionId viewer,
                                     MediaRequest request, Instant now) {
  const auto offset =
      stream ? SegmentSessions::FindSegmentOffset(stream->plan(), *request.segment_index)
             : std::nullopt;
  if (offset && request.generation >= stream->plan().min_token_generation &&
      request.generation <= stream->plan().generation) {
    if (effects_.ExtendSession(*stream, viewer, request)) {
      ObserveLateSegment(*stream, *request.segment_index, now);
      return sender_.EnqueueStream(*stream, now);
    }
    if (request.generation > stream->viewer().last_token_generation()) {
      request.offset = *offset;
      effects_.OpenSession(viewer, stream->id(), *request.segment_index);
      return ServeRequest(*stream, viewer, request, now);
    }
  }
  effects_.RefuseViewer(viewer, {MediaRefusalReason::kUnplannedSegment});
}

// A player requests a segment late if its buffer is full, or if its link is slow. The segment can
// then fit the socket at once, so its last byte waits until the link has been measured.
void RelayCore::ObserveLateSegment(RelayStream& stream, uint32_t segment_index, Instant now) {
  const RelayPlan& plan = stream.plan();
  const Bytes start_offset = SegmentSessions::FindSegmentOffset(plan, segment_index).value();
  const Bytes end_offset =
      SegmentSessions::FindSegmentOffset(plan, segment_index + 1).value_or(plan.end_offset);
  if (stream.window().sent_offset() != start_offset || stream.GetSendTarget() < end_offset ||
      stream.send_pacer().guard_time() < kFailoverGuardTime) {
    return;
  }
  // The wait is an interval and a short step. It must be shorter than the segment's part of the
  // schedule, so that a player on a fast link still catches up.
  constexpr Duration kMinScheduleTime = 4 * AccessMonitor::kMinInterval;
  if (plan.send_schedule.GetTime(end_offset) - plan.send_schedule.GetTime(start_offset) <
      kMinScheduleTime)
    return;
  stream.access().ObserveBefore(end_offset - 1_B, now);
  steps_.ScheduleNextStep(stream, now);
}

void RelayCore::HoldRequest(ViewerConnectionId viewer, const MediaRequest& request) {
  if (const auto replaced = held_requests_.extract(request.stream_id)) {
    effects_.RefuseViewer(replaced.mapped().viewer, {MediaRefusalReason::kUnknownStream});
  }
  if (held_requests_.size() >= kMaxHeldRequestCount) {
    return effects_.RefuseViewer(viewer, {MediaRefusalReason::kOverloaded});
  }
  held_requests_.emplace(request.stream_id, HeldRequest{viewer, request});
  expirations_.Push(request.arrival_time + kMaxHoldTime, request.stream_id);
}

void RelayCore::ResumeHeldRequest(StreamId id, Instant now) {
  if (const auto held = held_requests_.extract(id)) {
    HandleMediaRequest(held.mapped().viewer, held.mapped().request, now);
  }
}

void RelayCore::ServeRequest(RelayStream& stream, ViewerConnectionId viewer,
                             const MediaRequest& request, Instant now) {
  CloseViewer(stream, /*is_complete=*/false, now);
  stream.AttachViewer(viewer, request, now);
  partition_detector_.RecordActivity(now);
  stream_by_viewer_[viewer] = stream.id();
  effects_.AcceptViewer(viewer, stream.MakeResponse(request));
  SendReport(stream, pb::REPORT_CONNECTED, now);
  StepStream(stream, now);
}

// A range probe gets a stream of its own, under the complement of the ID, whose bytes are all due.
RelayStream& RelayCore::CreateRangeProbeStream(RelayStream& stream, Bytes end_offset, Instant now) {
  const StreamId id = ~stream.id();
  if (RelayStream* previous = FindStream(streams_, id)) EraseStream(*previous, now);
  RelayPlan plan = stream.plan();
  plan.is_range_probe = true;
  plan.clock_mode = pb::CLOCK_STARTS_ON_CONNECT;
  plan.send_schedule = TransferSchedule(end_offset);
  plan.fetch_schedule = TransferSchedule();
  plan.cache_fill_id = 0;
  plan.burst_end_offset = plan.lead_end_offset = 0_B;
  plan.first_frame_end_offset = plan.max_first_frame_end_offset = 0_B;
  RelayStream& probe = ActivatePlan(id, std::move(plan), now);
  probe.ScheduleProbe(stream, now);
  return probe;
}

ViewerStatus RelayCore::PollViewer(RelayStream& stream, Instant now) {
  const ViewerTracker& viewer = stream.viewer();
  if (!viewer.is_connected()) return ViewerStatus::kUnchanged;
  const ViewerBacklog backlog =
      viewer.HasUnacknowledgedBytes() ? effects_.GetViewerBacklog(viewer.id()) : ViewerBacklog{};
  const Bytes previous_offset = viewer.acknowledged_offset();
  // An acknowledgement that is found a whole step after its write may be that old.
  const Instant write_time = now - viewer.GetSilenceTime(now);
  const ViewerStatus viewer_status = stream.UpdateViewer(backlog, now);
  if (viewer.acknowledged_offset() > previous_offset) {
    partition_detector_.RecordActivity(std::min(write_time + viewer.round_trip(), now));
  }
  if (viewer_status == ViewerStatus::kBlocked) SendReport(stream, pb::REPORT_BLOCKED, now);
  return viewer_status;
}

void RelayCore::CloseViewer(RelayStream& stream, bool is_complete, Instant now) {
  if (!stream.viewer().is_connected()) return;
  const ViewerConnectionId viewer = stream.viewer().id();
  stream.viewer().Detach(now);
  stream_by_viewer_.erase(viewer);
  effects_.CloseViewer(viewer, is_complete);
}

bool RelayCore::DisconnectViewer(RelayStream& stream, bool is_complete, Instant now) {
  CloseViewer(stream, is_complete, now);
  if (stream.plan().is_range_probe) {
    EraseStream(stream, now);
    return false;
  }
  SendReport(stream, pb::REPORT_DISCONNECTED, now);
  return true;
}

// A relay that is partitioned from its origins, or from its viewers' acknowledgements, can still
// send. A reset makes each viewer fail over at once, instead of one silence timeout after the last
// write. An isolated relay has no other way to shed the load that its link no longer carries.
bool RelayCore::ShouldResetViewer(RelayStream& stream, Instant now) const {
  return (partition_detector_.IsPartitioned(stream, now) || fetcher_.LacksOrigin(stream, now) ||
          resources_.IsIsolated(now)) &&
         stream.viewer().CanReset(now);
}

bool RelayCore::ResetViewer(RelayStream& stream, Instant now) {
  stream.viewer().MarkReset();
  return DisconnectViewer(stream, /*is_complete=*/false, now);
}

void RelayCore::DisconnectPartitionedViewers(Instant now) {
  const auto poll_viewer = [&](RelayStream& stream) { PollViewer(stream, now); };
  if (!partition_detector_.CheckIfDue(streams_, poll_viewer, now)) return;
  if (!partition_detector_.has_partition() && !fetcher_.MayBePartitioned() &&
      !resources_.IsIsolated(now))
    return;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    RelayStream& stream = (entry++)->second;  // ResetViewer can erase it.
    if (ShouldResetViewer(stream, now)) ResetViewer(stream, now);
  }
}

}  // namespace wavelength
