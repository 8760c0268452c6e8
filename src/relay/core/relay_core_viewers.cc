// The part of RelayCore that accepts, observes and closes viewers' connections.
#include "protocol/api_codec.h"
#include "relay/core/relay_core.h"

namespace wavelength {
namespace {

constexpr size_t kMaxHeldRequestCount = 4096;

constexpr Duration kCutOffCheckInterval = 100ms;
// A relay is cut off from its viewers if none acknowledges a byte for this long, although one
// owes an acknowledgement. If the fault is that of a sole viewer, the reset costs it one locate.
constexpr Duration kCutOffTimeout = 600ms;

}  // namespace

void RelayCore::HandleMediaRequest(ViewerConnectionId viewer, const MediaRequest& request,
                                   Instant now) {
  // A token is issued only for a logged plan, so it can stand in for a delayed commit.
  const auto prepared = prepared_plans_.find(request.stream_id);
  if (prepared != prepared_plans_.end() && prepared->second.generation == request.generation) {
    CommitPlan(request.stream_id, request.generation, now);
  }
  RelayStream* stream = FindStream(streams_, request.stream_id);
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
  if (request.end_offset && *request.end_offset - request.offset <= kMaxProbeSize) {
    stream = &CreateExcerpt(*stream, *request.end_offset, now);
  }
  ServeRequest(*stream, viewer, request, now);
}

void RelayCore::HandleViewerHeartbeat(StreamId id) {
  pb::StreamReport report;
  report.set_kind(pb::REPORT_HEARTBEAT);
  report.set_stream_id(id);
  effects_.SendReport(std::move(report));
}

void RelayCore::HandleViewerWritable(ViewerConnectionId viewer, Instant now) {
  const auto entry = stream_by_viewer_.find(viewer);
  if (entry != stream_by_viewer_.end()) sender_.EnqueueStream(streams_.at(entry->second), now);
}

void RelayCore::HandleViewerClosed(ViewerConnectionId viewer, Instant now) {
  const auto entry = stream_by_viewer_.find(viewer);
  if (entry == stream_by_viewer_.end()) return;
  DisconnectViewer(streams_.at(entry->second), /*is_complete=*/false, now);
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
  stream_by_viewer_[viewer] = stream.id();
  effects_.AcceptViewer(viewer, stream.MakeResponse(request));
  SendReport(stream, pb::REPORT_CONNECTED, now);
  StepStream(stream, now);
}

// An excerpt is a stream of its own, under the complement of the ID, whose bytes are all due.
RelayStream& RelayCore::CreateExcerpt(const RelayStream& stream, Bytes end_offset, Instant now) {
  const StreamId id = ~stream.id();
  if (RelayStream* previous = FindStream(streams_, id)) EraseStream(*previous, now);
  RelayPlan plan = stream.plan();
  plan.is_excerpt = true;
  plan.clock_mode = pb::CLOCK_STARTS_ON_CONNECT;
  plan.send_schedule = TransferSchedule(end_offset);
  plan.fetch_schedule = TransferSchedule();
  plan.cache_fill_id = 0;
  return ActivatePlan(id, std::move(plan), now);
}

ViewerStatus RelayCore::PollViewer(RelayStream& stream, Instant now) {
  if (!stream.viewer()) return ViewerStatus::kUnchanged;
  const ViewerBacklog backlog = stream.HasUnacknowledgedBytes()
                                    ? effects_.GetViewerBacklog(*stream.viewer())
                                    : ViewerBacklog{};
  const Bytes previous_offset = stream.acknowledged_offset();
  const ViewerStatus viewer_status = stream.UpdateViewer(backlog, now);
  if (stream.acknowledged_offset() > previous_offset) acknowledgement_time_ = now;
  if (viewer_status == ViewerStatus::kBlocked) SendReport(stream, pb::REPORT_BLOCKED, now);
  return viewer_status;
}

void RelayCore::CloseViewer(RelayStream& stream, bool is_complete, Instant now) {
  const std::optional<ViewerConnectionId> viewer = stream.viewer();
  if (!viewer) return;
  stream.DetachViewer(now);
  stream_by_viewer_.erase(*viewer);
  effects_.CloseViewer(*viewer, is_complete);
}

bool RelayCore::DisconnectViewer(RelayStream& stream, bool is_complete, Instant now) {
  CloseViewer(stream, is_complete, now);
  if (stream.plan().is_excerpt) {
    EraseStream(stream, now);
    return false;
  }
  SendReport(stream, pb::REPORT_DISCONNECTED, now);
  return true;
}

// A relay that is cut off from its origins, or from its viewers' acknowledgements, can still send.
// A reset makes each viewer fail over at once, instead of one silence timeout after the last write.
void RelayCore::DisconnectCutOffViewers(Instant now) {
  const auto lacks_acknowledgements = [&] { return now - acknowledgement_time_ >= kCutOffTimeout; };
  if (now < cut_off_check_time_ || !(lacks_acknowledgements() || fetcher_.MayBeCutOff())) return;
  cut_off_check_time_ = now + kCutOffCheckInterval;

  for (auto& [id, stream] : streams_) {
    if (!lacks_acknowledgements()) break;
    PollViewer(stream, now);
  }
  const bool lacks_viewers = lacks_acknowledgements();
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    RelayStream& stream = (entry++)->second;  // DisconnectViewer can erase it.
    const bool is_silent = stream.GetViewerSilenceTime(now) >= kCutOffTimeout;
    if ((lacks_viewers && is_silent && !stream.plan().is_stock_player) ||
        (stream.CanResetViewer(now) && fetcher_.IsCutOff(stream))) {
      DisconnectViewer(stream, /*is_complete=*/false, now);
    }
  }
}

}  // namespace wavelength
