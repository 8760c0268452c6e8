// The part of RelayCore that accepts, observes and closes viewers' connections.
#include "protocol/api_codec.h"
#include "relay/core/relay_core.h"

namespace wavelength {
namespace {

constexpr size_t kMaxHeldRequestCount = 4096;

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
    return effects_.RefuseViewer(viewer, MediaRefusal::kStaleToken);
  }
  if (request.offset >= plan.end_offset || !plan.splice_map.LocateOffset(request.offset)) {
    return effects_.RefuseViewer(viewer, MediaRefusal::kOffsetOutOfRange);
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
    effects_.RefuseViewer(replaced.mapped().viewer, MediaRefusal::kUnknownStream);
  }
  if (held_requests_.size() >= kMaxHeldRequestCount) {
    return effects_.RefuseViewer(viewer, MediaRefusal::kOverloaded);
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
  CloseViewer(stream, /*is_complete=*/false);
  stream.AttachViewer(viewer, request, now);
  stream_by_viewer_[viewer] = stream.id();
  effects_.AcceptViewer(viewer, stream.MakeResponse(request));
  SendReport(stream, pb::REPORT_CONNECTED, now);
  StepStream(stream, now);
}

// An excerpt is a stream of its own, under the complement of the ID, whose bytes are all due.
RelayStream& RelayCore::CreateExcerpt(const RelayStream& stream, Bytes end_offset, Instant now) {
  const StreamId id = ~stream.id();
  if (RelayStream* previous = FindStream(streams_, id)) EraseStream(*previous);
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
  const ViewerStatus viewer_status = stream.UpdateViewer(backlog, now);
  if (viewer_status == ViewerStatus::kBlocked) SendReport(stream, pb::REPORT_BLOCKED, now);
  return viewer_status;
}

void RelayCore::CloseViewer(RelayStream& stream, bool is_complete) {
  const std::optional<ViewerConnectionId> viewer = stream.viewer();
  if (!viewer) return;
  stream.DetachViewer();
  stream_by_viewer_.erase(*viewer);
  effects_.CloseViewer(*viewer, is_complete);
}

bool RelayCore::DisconnectViewer(RelayStream& stream, bool is_complete, Instant now) {
  CloseViewer(stream, is_complete);
  if (stream.plan().is_excerpt) {
    EraseStream(stream);
    return false;
  }
  SendReport(stream, pb::REPORT_DISCONNECTED, now);
  return true;
}

}  // namespace wavelength
