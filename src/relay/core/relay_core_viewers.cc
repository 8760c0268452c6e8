// The part of RelayCore that accepts, observes and closes viewers' connections.
#include "protocol/api_codec.h"
#include "protocol/timing.h"
#include "relay/core/relay_core.h"

namespace wavelength {
namespace {

constexpr size_t kMaxHeldRequestCount = 4096;
constexpr Duration kHeartbeatWindow = 1s;
constexpr size_t kMaxHeartbeatsPerWindow = 16'384;

constexpr Duration kCutOffCheckInterval = 100ms;
// A relay is cut off from its viewers if none acknowledges a byte for this long, although many owe
// acknowledgements. If only a few do, it waits until every viewer has had a write, and resets only
// those few. If the fault is that of a sole viewer, the reset costs it one locate.
constexpr Duration kCutOffTimeout = 600ms;
constexpr ptrdiff_t kConclusiveSilentViewerCount = 16;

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
  RecordViewerActivity(now);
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
  // An acknowledgement that is found a whole step after its write may be that old.
  const Instant write_time = now - stream.GetViewerSilenceTime(now);
  const ViewerStatus viewer_status = stream.UpdateViewer(backlog, now);
  if (stream.acknowledged_offset() > previous_offset) RecordViewerActivity(write_time);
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

void RelayCore::RecordViewerActivity(Instant time) {
  acknowledgement_time_ = std::max(acknowledgement_time_, time);
  reset_silence_time_.reset();
}

// A relay that is cut off from its origins, or from its viewers' acknowledgements, can still send.
// A reset makes each viewer fail over at once, instead of one silence timeout after the last write.
bool RelayCore::ShouldResetViewer(RelayStream& stream, Instant now) const {
  const bool is_silent = reset_silence_time_ && !stream.plan().is_stock_player &&
                         stream.plan().clock_mode != pb::CLOCK_STOPPED &&
                         stream.GetViewerSilenceTime(now) >= *reset_silence_time_;
  return (is_silent || fetcher_.IsCutOff(stream)) && stream.CanResetViewer(now);
}

void RelayCore::DetectViewerCutOff(Instant now) {
  ptrdiff_t silent_count = 0;
  Duration max_silence_time{};
  for (auto& [id, stream] : streams_) {
    PollViewer(stream, now);
    if (now - acknowledgement_time_ < kCutOffTimeout) return;
    const Duration silence_time = stream.GetViewerSilenceTime(now);
    silent_count += silence_time >= kCutOffCheckInterval;
    max_silence_time = std::max(max_silence_time, silence_time);
  }
  if (max_silence_time < kCutOffTimeout) return;
  if (silent_count >= kConclusiveSilentViewerCount) {
    reset_silence_time_ = 0us;
  } else if (!reset_silence_time_ && now - acknowledgement_time_ > kAmpleBufferWriteInterval) {
    reset_silence_time_ = kCutOffTimeout;
  }
}

void RelayCore::DisconnectCutOffViewers(Instant now) {
  if (now < cut_off_check_time_) return;
  cut_off_check_time_ = now + kCutOffCheckInterval;
  if (now - acknowledgement_time_ >= kCutOffTimeout) DetectViewerCutOff(now);
  if (!reset_silence_time_ && !fetcher_.MayBeCutOff()) return;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    RelayStream& stream = (entry++)->second;  // DisconnectViewer can erase it.
    if (ShouldResetViewer(stream, now)) DisconnectViewer(stream, /*is_complete=*/false, now);
  }
}

}  // namespace wavelength
