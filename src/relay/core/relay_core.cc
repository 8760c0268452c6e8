#include "relay/core/relay_core.h"

#include <algorithm>

namespace wavelength {

RelayCore::RelayCore(const RelayCoreOptions& options, RelayResources& resources,
                     RelayEffects& effects)
    : options_(options),
      resources_(resources),
      effects_(streams_, effects),
      steps_(streams_, resources.batch_clock(), options.seed),
      sender_(streams_, resources, effects_, counters_),
      fetcher_(streams_, resources, effects, counters_) {}

std::optional<BufferRange> RelayCore::FindReadDestination(const std::string& origin, ReadId id) {
  return fetcher_.FindReadDestination(origin, id);
}

void RelayCore::HandleOriginConnection(const std::string& origin, Duration round_trip) {
  fetcher_.HandleConnection(origin, round_trip);
}

void RelayCore::HandleOriginActivity(const std::string& origin, Instant now) {
  fetcher_.HandleActivity(origin, now);
}

void RelayCore::HandleReadReply(const std::string& origin, ReadId id, ReadStatus status,
                                Instant now) {
  RelayStream* stream = fetcher_.HandleReply(origin, id, status, now);
  if (stream) sender_.HandleFetched(*stream, now);
}

void RelayCore::HandleOriginFailure(const std::string& origin, Instant now) {
  fetcher_.HandleFailure(origin, now);
}

Instant RelayCore::Flush(Instant now) {
  while (expirations_.GetEarliestDeadline() <= now) ExpirePendingState(expirations_.Pop(), now);
  prefetcher_.DiscardExpiredPrefetches(now);
  while (RelayStream* stream = steps_.PopDueStream(now)) StepStream(*stream, now);
  // Writes come first, because they free the buffer that the reads fill.
  const Instant send_time = sender_.Flush(now);
  const Instant fetch_time = fetcher_.Flush(now);
  DisconnectPartitionedViewers(now);
  // A prepared plan can expire late, and so causes no wakeup.
  const Instant expiration_time =
      held_requests_.empty() ? Instant::max() : expirations_.GetEarliestDeadline();
  return std::min({send_time, fetch_time, expiration_time, steps_.GetNextStepTime()});
}

void RelayCore::StepStream(RelayStream& stream, Instant now) {
  stream.Prefetch();
  ViewerStatus viewer_status = PollViewer(stream, now);
  if (const std::optional<Instant> idle_time = effects_.CheckLeaseExpiry(stream, now)) {
    stream.viewer().MarkIdle(*idle_time);
    viewer_status = ViewerStatus::kVanished;
  }
  const bool is_complete = viewer_status == ViewerStatus::kComplete;
  if (is_complete || viewer_status == ViewerStatus::kVanished) {
    if (!is_complete) stream.viewer().MarkTimedOut(stream.viewer().GetSilenceTime(now), now);
    if (!DisconnectViewer(stream, is_complete, now)) return;
  } else if ((viewer_status == ViewerStatus::kOutgrown || ShouldResetViewer(stream, now)) &&
             !ResetViewer(stream, now)) {
    return;
  }
  stream.AdvanceTargets(now);
  sender_.HandleStep(stream, now);
  fetcher_.EnqueueStream(stream, now);
  if (stream.TakeOffPlanReport(now)) SendReport(stream, pb::REPORT_OFF_PLAN, now);
  if (const std::optional<Rate> rate = stream.access().TakeReport(now)) {
    pb::StreamReport report = stream.MakeReport(pb::REPORT_SLOW_ACCESS, now);
    report.set_access_rate_bps(rate->count());
    effects_.SendReport(std::move(report));
  }
  if (stream.TakeFillReport(now)) SendReport(stream, pb::REPORT_FILL_PROGRESS, now);
  if (now - command_time_ >= kViewerlessReportDelay && !stream.viewer().is_connected() &&
      !stream.plan().is_cache_fill) {
    SendReport(stream, pb::REPORT_NO_VIEWER, now);
  }
  steps_.ScheduleNextStep(stream, now);
}

void RelayCore::ExpirePendingState(StreamId id, Instant now) {
  const auto plan = prepared_plans_.find(id);
  if (plan != prepared_plans_.end() && now - plan->second.arrival_time >= kPreparedPlanLifetime) {
    prepared_plans_.erase(plan);
  }
  const auto held = held_requests_.find(id);
  if (held != held_requests_.end() && now - held->second.request.arrival_time >= kMaxHoldTime) {
    effects_.RefuseViewer(held->second.viewer, {MediaRefusalReason::kUnknownStream});
    held_requests_.erase(held);
  }
}

void RelayCore::EraseStream(RelayStream& stream, Instant now) {
  CloseViewer(stream, /*is_complete=*/false, now);
  steps_.ReleasePhase(stream);
  streams_.erase(stream.id());
}

void RelayCore::SendReport(const RelayStream& stream, pb::ReportKind kind, Instant now) {
  if (stream.plan().is_known_to_controller()) effects_.SendReport(stream.MakeReport(kind, now));
}

}  // namespace wavelength
