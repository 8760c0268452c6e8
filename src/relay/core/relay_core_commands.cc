// The part of RelayCore that executes a controller's commands.
#include "relay/core/relay_core.h"

namespace wavelength {

void RelayCore::HandleCommand(const pb::NodeCommand& command, Instant now) {
  const auto is_owned = [&](StreamId id) {
    return GetWorkerOfStream(id, options_.worker_count) == options_.worker_index;
  };
  command_time_ = now;
  if (command.is_revoked()) {
    prepared_plans_.clear();
    prefetcher_.DiscardAllPrefetches();
    while (!streams_.empty()) EraseStream(streams_.begin()->second, now);
    return;
  }
  resources_.lead_pacer().SetMaxRate(Rate(command.max_lead_bps()));
  for (const pb::StreamGeneration& commit : command.commits()) {
    if (is_owned(commit.stream_id())) CommitPlan(commit.stream_id(), commit.generation(), now);
  }
  for (const pb::StreamGeneration& release : command.releases()) {
    if (is_owned(release.stream_id()))
      ReleaseStream(release.stream_id(), release.generation(), now);
  }
  for (const pb::StreamPlan& plan : command.prepares()) {
    if (is_owned(plan.stream_id())) PreparePlan(plan, now);
  }
  for (const StreamId id : command.progress_queries()) {
    if (is_owned(id)) SendCommandReport(id, pb::REPORT_PROGRESS, 0, now);
  }
  if (command.query_all_streams()) {
    for (const auto& [id, stream] : streams_) {
      if (stream.plan().is_known_to_controller())
        SendCommandReport(id, pb::REPORT_PROGRESS, 0, now);
    }
  }
}

void RelayCore::PreparePlan(const pb::StreamPlan& message, Instant now) {
  const StreamId id = message.stream_id();
  std::optional<RelayPlan> plan = RelayPlan::Parse(message, now);
  const RelayStream* stream = FindStream(streams_, id);
  // A new leader may repeat the plan that is already active.
  if (stream && stream->plan().generation == message.generation()) return;
  // A stream that plays from a cache fill needs no origin for as long as it keeps its rendition.
  const auto is_switch_without_origin = [&] {
    return stream && stream->KeepsViewer(*plan) && fetcher_.AreOriginsDown(*plan) &&
           stream->plan().splice_map.FindFirstDifference(plan->splice_map) != kUnboundedOffset;
  };
  if (!plan || !CanActivate(id, *plan) || is_switch_without_origin()) {
    return SendCommandReport(id, pb::REPORT_REJECTED, message.generation(), now);
  }
  fetcher_.WatchOrigins(*plan, now);
  prefetcher_.StartPrefetch(id, *plan, now);
  prepared_plans_.insert_or_assign(id, std::move(*plan));
  expirations_.Push(now + kPreparedPlanLifetime, id);
  ResumeHeldRequest(id, now);
}

void RelayCore::CommitPlan(StreamId id, uint64_t generation, Instant now) {
  const RelayStream* stream = FindStream(streams_, id);
  if (stream && stream->plan().generation >= generation) return;
  const auto prepared = prepared_plans_.find(id);
  if (prepared == prepared_plans_.end() || prepared->second.generation != generation) {
    return SendCommandReport(id, pb::REPORT_MISSED, generation, now);
  }
  RelayPlan plan = std::move(prepared_plans_.extract(prepared).mapped());
  if (!CanActivate(id, plan)) return SendCommandReport(id, pb::REPORT_MISSED, generation, now);

  const bool is_switch =
      stream && (stream->KeepsViewer(plan) || plan.clock_mode == pb::CLOCK_UNCHANGED) &&
      stream->plan().splice_map.FindFirstDifference(plan.splice_map) != kUnboundedOffset;
  RelayStream& active_stream = ActivatePlan(id, std::move(plan), now);
  prefetcher_.AdoptPrefetch(active_stream);
  StepStream(active_stream, now);
  if (is_switch) SendCommandReport(id, pb::REPORT_APPLIED, generation, now);
}

void RelayCore::ReleaseStream(StreamId id, uint64_t generation, Instant now) {
  const auto prepared = prepared_plans_.find(id);
  if (prepared != prepared_plans_.end() && prepared->second.generation <= generation) {
    prepared_plans_.erase(prepared);
    prefetcher_.DiscardPrefetch(id);
  }
  RelayStream* stream = FindStream(streams_, id);
  if (stream && stream->plan().generation <= generation) EraseStream(*stream, now);
}

bool RelayCore::CanActivate(StreamId id, const RelayPlan& plan) {
  if (plan.is_cache_fill && plan.GetCacheSize() > resources_.allocator().pool_size()) return false;
  const RelayStream* stream = FindStream(streams_, id);
  if (!stream) return plan.clock_mode != pb::CLOCK_UNCHANGED;
  return plan.generation > stream->plan().generation && stream->CanActivate(plan);
}

RelayStream& RelayCore::ActivatePlan(StreamId id, RelayPlan plan, Instant now) {
  const auto [entry, is_new] = streams_.try_emplace(id, id, resources_);
  RelayStream& stream = entry->second;
  if (!stream.KeepsViewer(plan)) CloseViewer(stream, /*is_complete=*/false, now);
  if (!is_new) steps_.ReleasePhase(stream);
  stream.ActivatePlan(std::move(plan), now);
  steps_.AssignPhase(stream);
  return stream;
}

void RelayCore::SendCommandReport(StreamId id, pb::ReportKind kind, uint64_t subject_generation,
                                  Instant now) {
  pb::StreamReport report;
  if (RelayStream* stream = FindStream(streams_, id)) {
    // This refreshes the acknowledged offset. The next step acts on a completion or a timeout.
    PollViewer(*stream, now);
    report = stream->MakeReport(kind, now);
  } else {
    report.set_kind(kind);
    report.set_stream_id(id);
  }
  report.set_subject_generation(subject_generation);
  effects_.SendReport(std::move(report));
}

}  // namespace wavelength
