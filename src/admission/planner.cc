#include "admission/planner.h"

#include <fmt/format.h>

#include "admission/admission_queue.h"
#include "admission/cache/cache_policy.h"
#include "admission/cache/window_policy.h"
#include "admission/ledger/parallel_load_adder.h"
#include "admission/ledger/resource_usage.h"
#include "admission/logged_load.h"
#include "admission/placement/region_choice.h"
#include "admission/placement/start_burst.h"
#include "admission/placement/waiter_claims.h"
#include "admission/plan_encoder.h"
#include "admission/replanning/batch_replanner.h"
#include "admission/replanning/path_repair.h"
#include "admission/reservation_codec.h"
#include "admission/segments.h"
#include "base/parallel_for.h"
#include "base/prefetch.h"

namespace wavelength {
namespace {

constexpr Duration kMinRetryAfter = 1s;
// Longer than the interval at which a waiting play is retried.
constexpr Duration kSpareRequestLifetime = 100ms;

// Leaves `renditions` unset.
PlannedStream MakeStream(const Region* region, StreamId id,
                         std::shared_ptr<const PlacedTitle> title,
                         const pb::StreamRequest& request) {
  const RenditionLadder ladder = title->title->renditions();
  const Rate access_rate(request.max_rate_bps());
  return {.id = id,
          .title = std::move(title),
          .ladder = ladder,
          .region = region,
          .client_buffer_size = Bytes(request.client_buffer_bytes()),
          .access_rate = access_rate > Rate() ? std::optional(access_rate) : std::nullopt,
          .requested_position = Duration(request.position_us()),
          .is_stock_player = request.is_stock_player(),
          .cannot_reconnect = request.cannot_reconnect(),
          .awaits_burst = request.awaits_burst(),
          .guard_margin = Duration(request.guard_margin_us()),
          .is_dash = request.is_dash(),
          .segment_window = Duration(request.segment_window_us()),
          .segment_lead = request.segment_window_us() > 0 ? ComputeSegmentLead(ladder) : 0us};
}

// Leaves `region` unset. Thread-safe.
std::unique_ptr<PlannedStream> DecodeStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                                            const pb::Reservation& reservation) {
  auto stream = std::make_unique<PlannedStream>(
      MakeStream(nullptr, id, std::move(title), reservation.request()));
  stream->cannot_reconnect |= stream->is_stock_player && !reservation.request().can_reconnect();
  Reservation decoded = DecodeReservation(stream->ladder, reservation);
  // A cache fill has no client.
  if (SetPlayableRenditions(*stream)) {
    stream->renditions = {decoded.rendition(), decoded.rendition()};
  }
  // The guard margin, on which the renditions depend, may have grown since the admission.
  if (!decoded.splices.empty()) {
    stream->renditions.best = std::min(stream->renditions.best, decoded.rendition());
  }
  stream->reservation = std::move(decoded);
  return stream;
}

std::optional<Refusal> CheckPosition(const Title& title, Duration position) {
  if (position < title.duration()) return std::nullopt;
  return Refusal{.reason = RefusalReason::kPositionPastEnd,
                 .detail = fmt::format("position_s is {}, and the title ends at {}",
                                       ToSeconds(position), ToSeconds(title.duration()))};
}

std::string DescribeShortage(const Shortage& shortage) {
  if (shortage.closure && shortage.reason == RefusalReason::kNoCapacity) {
    return fmt::format("the resource is closed to new streams; the reason is {}",
                       FormatClosureReason(*shortage.closure));
  }
  switch (shortage.reason) {
    case RefusalReason::kBufferTooSmall:
      return "buffer_bytes is too small for the frames at this position";
    case RefusalReason::kNoBackup:
      return "no backup path has capacity for the stream";
    case RefusalReason::kNoCpuTime:
      return "a node of the path exceeds max_cpu_load";
    case RefusalReason::kQueueFull:
      return "the queue has reached max_queue_length";
    case RefusalReason::kNodeUnavailable:
      return "no relay of the region or no origin of the title is available";
    case RefusalReason::kUnmeasured:
      return "the capacity that the stream needs has not been measured yet";
    default:
      return "no path has capacity for the stream";
  }
}

Refusal MakeRefusal(const Shortage& shortage) {
  return {shortage.reason, shortage.resource, DescribeShortage(shortage), kMinRetryAfter};
}

pb::ChangeCause ChooseContinuationCause(const Topology& topology, const Reservation& reservation,
                                        std::optional<NodeIndex> failed_relay) {
  if (reservation.state != pb::STREAM_ADMITTED) return pb::CAUSE_RESUME;
  const NodeIndex relay = reservation.path.relay;
  if (relay == failed_relay || !topology.AcceptsPlans(relay)) return pb::CAUSE_RELAY_FAILOVER;
  return pb::CAUSE_RECONNECT;
}

// Empty if the viewer waits for no resource.
std::optional<WaiterKind> ClassifyRefusedViewer(const Reservation& reservation,
                                                const Shortage& shortage) {
  if (!shortage.resource) return std::nullopt;
  if (shortage.exceeds_empty_resource) {
    return reservation.state == pb::STREAM_SUSPENDED ? std::optional(WaiterKind::kOversizedViewer)
                                                     : std::nullopt;
  }
  if (!reservation.has_path()) return WaiterKind::kReturningViewer;
  if (!reservation.cohort.is_whole() && !reservation.send) return WaiterKind::kWindowViewer;
  // The claim of a viewer that waits for a cache fill must not delay that fill.
  return reservation.is_cached() && !reservation.send ? WaiterKind::kCacheFill
                                                      : WaiterKind::kFailover;
}

// A relay must be able to leave a failed origin even if no other has capacity reserved.
std::optional<NodeIndex> FindAlternateOrigin(const PlannedStream& stream,
                                             const Topology& topology) {
  const StreamPath& path = stream.reservation.path;
  if (path.backup_origin) return path.backup_origin;
  NodeList origins = topology.FindOrigins(*stream.title);
  std::erase(origins, path.origin);
  if (origins.empty()) return std::nullopt;
  return std::ranges::max(origins, {}, [&](NodeIndex origin) { return topology.IsUp(origin); });
}

}  // namespace

struct Planner::Components {
  Components(const AdmissionConfig& config, uint32_t shard, uint64_t seed, Rate origin_rate)
      : random(seed),
        ledger(config, origin_rate),
        cache_policy(ledger, streams, placer, random, shard) {}

  Components& AdvanceTo(LedgerTime now) {
    ledger.AdvanceTo(now);
    return *this;
  }

  void CountReservation(const PlannedStream& stream, int sign) {
    queue.CountReservation(stream, sign);
    window_policy.CountReservation(stream, sign);
  }

  // For a stream that has found no source outside its window.
  void RecordWindowRefusal(const PlannedStream& stream, ResourceId link) {
    StreamTableEntry& entry = streams.GetEntry(stream.id);
    const LedgerTime now = ledger.now();
    const Duration wait = ComputeWindowWait(entry, now);
    entry.window_refusal_times = {now - wait, now};
    entry.next_resume_time = now + std::min(wait / 4, kMaxWindowViewerBackoff);
    entry.awaited_link = link;
  }

  // The refusal of a call that repeats such a search too soon, if it does.
  std::optional<Refusal> RepeatWindowRefusal(const PlannedStream& stream) {
    const StreamTableEntry& entry = streams.GetEntry(stream.id);
    if (ledger.now() >= entry.next_resume_time) return std::nullopt;
    AwaitRendition(ledger, stream, stream.renditions.lowest, entry.awaited_link,
                   WaiterKind::kWindowViewer);
    return MakeRefusal({RefusalReason::kNoCapacity, entry.awaited_link});
  }

  // Returns false if `stream` would not fit even with that spare.
  bool RequestSpareOfOtherShards(const PlannedStream& stream, const Shortage& shortage) {
    if (!shortage.resource || shortage.closure || shortage.exceeds_empty_resource) return false;
    LedgerResource& link = ledger.GetResource(*shortage.resource);
    const OtherShards others = link.budget.GetOtherShards(ledger.now());
    const bool lacks_measurement = shortage.reason == RefusalReason::kUnmeasured;
    // A donation rests on notices that may be outdated, so its receiver may not require it.
    const double other_spare = lacks_measurement
                                   ? others.spare_fraction * others.measured
                                   : others.spare_fraction * others.limit + others.limit_in_transit;
    if (other_spare <= 0) return false;
    const double own_spare = std::max(1 - ComputeRequiredFraction(ledger, link.id), 0.0) *
                             (lacks_measurement ? link.budget.measured : link.budget.limit);
    const auto [best, lowest] = stream.renditions;
    const auto last = std::clamp<uint32_t>(ledger.config().max_initial_rendition, best, lowest);
    if (other_spare + own_spare <
        ledger.scale().ConvertLoad(stream.ladder[last].mean_rate().count())) {
      return false;
    }
    link.budget.spare_request_time = ledger.now();
    return true;
  }

  // Leaves a pending change unless it returns a refusal.
  std::optional<Refusal> AdmitOrQueue(const PlannedStream& stream, Duration max_wait,
                                      uint64_t viewer_key, bool queues_for_probe) {
    PlacementFailure failure = queue.FindWaitingShortage(*stream.region);
    queues_for_probe |= failure.has_value();
    if (!failure) failure = placer.PlanAdmission(stream);
    // A play that lacks only a proof requests the spare only if no queue can await that proof.
    if (failure && !queues_for_probe &&
        (failure->reason != RefusalReason::kUnmeasured ||
         !AdmissionQueue::PermitsQueueing(max_wait)) &&
        RequestSpareOfOtherShards(stream, *failure)) {
      return MakeRefusal({RefusalReason::kUnmeasured, failure->resource});
    }
    const bool is_final =
        !failure || failure->reason != RefusalReason::kUnmeasured || queues_for_probe;
    if (is_final) window_policy.CountPlay(stream, failure.has_value(), viewer_key);
    if (!failure) return std::nullopt;
    failure->awaits_window =
        failure->reason != RefusalReason::kUnmeasured && window_policy.IsWindowOpening(stream);
    // Such a request is not queued, because a queue would start all of its streams at once.
    if (failure->resource && !failure->resource->is_shared_link() &&
        ledger.GetResource({failure->resource->node}).budget.FindClosure(ledger.now()) ==
            ClosureReason::kCpuLoad) {
      failure->reason = RefusalReason::kNoCpuTime;
    }
    const bool can_wait = failure->reason == RefusalReason::kNoCapacity ||
                          (failure->reason == RefusalReason::kNoBackup && failure->resource) ||
                          (failure->reason == RefusalReason::kUnmeasured && queues_for_probe);
    if (!can_wait || failure->exceeds_empty_resource) return MakeRefusal(*failure);
    auto refusal = queue.Enqueue(stream, *failure, max_wait);
    if (refusal && refusal->reason == RefusalReason::kUnmeasured) return MakeRefusal(*failure);
    if (refusal) refusal->detail = DescribeShortage({refusal->reason, {}, failure->closure});
    return refusal;
  }

  // If `node` leaves its region without a relay, viewers get the region of their own relay, or else
  // the new one of `node`.
  std::vector<std::pair<PlannedStream*, const Region*>> ListRegionChanges(
      NodeIndex index, const NodeDescription& node) {
    const Topology& topology = ledger.topology();
    const Region* region = topology.FindRegionOfRelay(index);
    if (!region) return {};
    const bool was_removed = topology.IsRemoved(index);
    const bool is_leaving = region->name != node.region || (node.is_removed && !was_removed);
    if (!is_leaving || region->existing_relay_count > (was_removed ? 0 : 1)) return {};
    std::vector<std::pair<PlannedStream*, const Region*>> changes;
    for (const StreamTableEntry& entry : streams.entries()) {
      if (entry.stream->region != region || entry.is_cache_fill) continue;
      const Region* target = entry.has_path ? topology.FindRegionOfRelay(entry.path.relay) : region;
      if (!target || target == region) target = &ledger.GetOrAddRegion(node.region);
      if (target != region) changes.emplace_back(entry.stream.get(), target);
    }
    return changes;
  }

  Random random;
  Ledger ledger;
  StreamTable streams{ledger, std::bind_front(&Components::CountReservation, this)};
  StreamPlacer placer{ledger, streams, random};
  PlaybackPlanner playback{ledger, streams, placer};
  CachePolicy cache_policy;
  WindowPolicy window_policy{ledger, streams, placer, cache_policy};
  AdmissionQueue queue{ledger, streams, placer};
  PathRepair path_repair{ledger, streams, placer, random};
  BatchReplanner replanner{ledger, streams, placer, random};
  PlanEncoder plan_encoder;
};

Planner::Planner(const AdmissionConfig& config, uint32_t shard, uint64_t seed, Rate origin_rate)
    : components_(std::make_unique<Components>(config, shard, seed, origin_rate)) {}
Planner::Planner(Planner&&) noexcept = default;
Planner::~Planner() = default;

void Planner::SetTitleRegistry(const TitleRegistry& titles) {
  components_->ledger.SetTitleRegistry(titles);
}

void Planner::StartLedgerWorker() { components_->ledger.StartWorker(); }

void Planner::SetNode(NodeIndex index, const NodeDescription& node, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const auto changes = state.ListRegionChanges(index, node);
  for (const auto& [stream, region] : changes) state.CountReservation(*stream, -1);
  state.ledger.SetNode(index, node);
  for (const auto& [stream, region] : changes) {
    stream->region = region;
    state.CountReservation(*stream, 1);
  }
}

void Planner::SetFallbackRegions(const std::string& region,
                                 const std::vector<std::string>& fallbacks) {
  components_->ledger.SetFallbackRegions(region, fallbacks);
}

void Planner::SetSharedLink(SharedLinkIndex index, const SharedLinkDescription& link,
                            LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  state.streams.SetSharedLink(index, LinkScope(link, state.ledger.topology()));
}

void Planner::SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned) {
  components_->cache_policy.SetTitlePinned(std::move(title), is_pinned);
}

void Planner::ClearTitleDemand(std::string_view title_id) {
  components_->cache_policy.UnpinTitle(title_id);
  components_->window_policy.ClearPlays(title_id);
}

PlanOutcome Planner::AdmitStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                                 const pb::StreamRequest& request, Duration max_wait,
                                 LedgerTime now, uint64_t viewer_key, bool queues_for_probe,
                                 std::optional<NodeIndex> preferred_relay) {
  Components& state = components_->AdvanceTo(now);
  PlannedStream stream =
      MakeStream(&state.ledger.GetOrAddRegion(request.region()), id, std::move(title), request);
  stream.preferred_relay = preferred_relay;
  if (auto refusal = CheckPosition(*stream.title->title, stream.requested_position))
    return *refusal;
  if (auto refusal = SetPlayableRenditions(stream)) return *refusal;
  if (auto refusal = CheckSegmentDuration(stream)) return *refusal;

  if (auto refusal = state.AdmitOrQueue(state.streams.Insert(std::move(stream)), max_wait,
                                        viewer_key, queues_for_probe)) {
    state.streams.Erase(id);
    return *std::move(refusal);
  }
  return StreamChange{id, pb::CAUSE_PLAY, pb::CLOCK_STARTS_ON_CONNECT, "",
                      state.queue.FindAwaitedResource(id)};
}

PlanOutcome Planner::ReplaceStream(StreamId replaced_id, StreamId id,
                                   std::shared_ptr<const PlacedTitle> title,
                                   const pb::StreamRequest& request, LedgerTime now,
                                   bool can_await_probe, std::optional<NodeIndex> preferred_relay) {
  Components& state = components_->AdvanceTo(now);
  PlannedStream requested =
      MakeStream(&state.ledger.GetOrAddRegion(request.region()), id, std::move(title), request);
  requested.preferred_relay = preferred_relay;
  if (auto refusal = CheckPosition(*requested.title->title, requested.requested_position))
    return *refusal;
  if (auto refusal = SetPlayableRenditions(requested)) return *refusal;
  if (auto refusal = CheckSegmentDuration(requested)) return *refusal;

  const PlannedStream& stream = state.streams.Insert(std::move(requested));
  const PlannedStream& replaced = state.streams.Get(replaced_id);
  const bool has_capacity = replaced.reservation.has_path() && replaced.region == stream.region;
  const NodeIndex relay = replaced.reservation.path.relay;
  state.streams.BeginReplacement(replaced);
  const PlacementFailure failure =
      has_capacity ? state.placer.PlanReplacement(stream, relay, can_await_probe)
                   : state.placer.PlanAdmission(stream);
  if (failure) {
    state.streams.AbortChange(replaced_id);
    state.streams.Erase(id);
    return MakeRefusal(*failure);
  }
  state.streams.HoldReplacedLoad(replaced_id, stream);
  state.window_policy.CountPlay(stream, /*is_refused=*/false, /*viewer_key=*/0);
  return StreamChange{.stream_id = id, .replaced_stream_id = replaced_id};
}

PlanOutcome Planner::SeekStream(StreamId id, Duration position, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(id);
  if (auto refusal = CheckPosition(*stream.title->title, position)) return *refusal;
  if (auto refusal = state.RepeatWindowRefusal(stream)) return *refusal;
  const auto outcome = state.playback.PlanSeek(stream, position);
  const auto* shortage = std::get_if<Shortage>(&outcome);
  if (shortage == nullptr) return std::get<StreamChange>(outcome);
  if (ReadsWindow(stream.reservation) && shortage->resource && !shortage->exceeds_empty_resource) {
    AwaitRendition(state.ledger, stream, stream.renditions.lowest, *shortage->resource,
                   WaiterKind::kWindowViewer);
    state.RecordWindowRefusal(stream, *shortage->resource);
  }
  return MakeRefusal(*shortage);
}

PlanOutcome Planner::ContinueStream(const StreamProgress& progress,
                                    std::optional<NodeIndex> failed_relay, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(progress.stream_id);
  PlaybackPosition position = ResolvePosition(stream, progress, now);
  const Bytes end_offset = ComputeEndOffset(stream.ladder, position.splices.back());
  const pb::ChangeCause cause =
      ChooseContinuationCause(state.ledger.topology(), stream.reservation, failed_relay);
  // A viewer who has every byte can still resume, but has nothing to reconnect for.
  if (progress.acknowledged_offset >= end_offset + (cause == pb::CAUSE_RESUME ? 1_B : 0_B)) {
    return Refusal{.reason = RefusalReason::kPositionPastEnd,
                   .detail = fmt::format("the offset is {}, and the stream ends at {}",
                                         progress.acknowledged_offset.count(), end_offset.count()),
                   .stream_size = end_offset};
  }
  // A playing stream whose seek was refused can still reconnect.
  if (auto refusal = stream.reservation.send ? std::nullopt : state.RepeatWindowRefusal(stream)) {
    return *refusal;
  }
  // Resumes would take all of a recovered link, so they wait for the next maintenance of the fills.
  if (stream.reservation.state == pb::STREAM_SUSPENDED) {
    if (const auto link = state.cache_policy.FindLinkWithRestartableFill()) {
      AwaitRendition(state.ledger, stream, stream.renditions.lowest, *link,
                     WaiterKind::kReturningViewer);
      return MakeRefusal({RefusalReason::kNoCapacity, link, ClosureReason::kCacheFill});
    }
  }
  // Only a player that states no playout position can return to an earlier offset.
  if (!progress.is_connected && (stream.is_stock_player || !progress.clock) &&
      position.offset < stream.reservation.GetStartPoint().offset) {
    DropLaterSplices(stream.ladder, position);
  }
  // The relay's clock stopped with the suspension, while the player played what it had buffered.
  if (progress.parked_relay && stream.reservation.state == pb::STREAM_SUSPENDED) {
    const Duration buffered_time = wavelength::EstimateBufferedTime(stream.ladder, position);
    position.clock += std::max(std::min(now - stream.reservation.planned_at, buffered_time), 0us);
  }
  PlanResult result =
      state.playback.PlanContinuation(stream, position, cause, failed_relay, progress.parked_relay);
  const auto* shortage = std::get_if<Shortage>(&result);
  if (shortage == nullptr) {
    std::get<StreamChange>(result).viewer_offset = progress.acknowledged_offset;
    return std::get<StreamChange>(result);
  }
  // The viewer will ask again.
  if (const auto kind = ClassifyRefusedViewer(stream.reservation, *shortage)) {
    AwaitRendition(state.ledger, stream, stream.renditions.lowest, *shortage->resource, *kind);
    if (kind == WaiterKind::kWindowViewer) state.RecordWindowRefusal(stream, *shortage->resource);
  }
  return MakeRefusal(*shortage);
}

void Planner::SetGuardMargin(StreamId id, Duration margin) {
  components_->streams.GetEntry(id).stream->guard_margin = margin;
}

bool Planner::HasAccessLimit(StreamId id) const {
  return components_->replanner.GetAccessLimit(id) > Rate();
}

Duration Planner::LimitSegmentWindow(StreamId id, Duration max_window) {
  PlannedStream& stream = *components_->streams.GetEntry(id).stream;
  stream.segment_window = std::min(stream.segment_window, max_window);
  return ComputeFullBufferTime(stream);
}

Duration Planner::EstimateBufferedTime(const StreamProgress& progress, LedgerTime now) const {
  const PlannedStream& stream = components_->streams.Get(progress.stream_id);
  return wavelength::EstimateBufferedTime(stream.ladder, ResolvePosition(stream, progress, now));
}

StreamChange Planner::PauseStream(const StreamProgress& progress, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(progress.stream_id);
  const auto next_state = stream.reservation.has_path() ? pb::STREAM_PAUSED : pb::STREAM_PARKED;
  state.streams.ReplaceReservation(
      stream, DraftInterrupted(stream, next_state, ResolvePosition(stream, progress, now)));
  return {stream.id, pb::CAUSE_PAUSE, pb::CLOCK_STOPPED};
}

StreamChange Planner::SuspendStream(StreamId id, ResourceId link, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(id);
  const PlaybackPosition position = ResolvePosition(stream, EstimateProgress(id, now), now);
  state.streams.ReplaceReservation(stream,
                                   DraftInterrupted(stream, pb::STREAM_SUSPENDED, position));
  return {id, pb::CAUSE_CAPACITY_DROP, pb::CLOCK_STOPPED, "suspend", link};
}

StreamChange Planner::ParkStream(StreamId id, LedgerTime now, pb::ChangeCause cause) {
  Components& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(id);
  state.queue.CountDeparture(stream);
  return state.streams.ParkStream(stream, cause);
}

StreamChange Planner::EndStream(StreamId id, pb::ChangeCause cause, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(id);
  state.queue.CountDeparture(stream);
  return state.streams.EndStream(stream, cause);
}

StreamProgress Planner::EstimateProgress(StreamId id, LedgerTime now) const {
  const PlannedStream& stream = components_->streams.Get(id);
  const auto [clock, offset] = EstimatePosition(stream.reservation, now);
  StreamProgress progress{.stream_id = id,
                          .clock = clock,
                          .is_clock_running = stream.reservation.send.has_value(),
                          .acknowledged_offset = offset,
                          .sent_offset = offset,
                          .fetched_offset = offset};
  for (const StreamSplice& splice : stream.reservation.splices) {
    progress.splices.push_back(EncodeSplice(stream.ladder, splice));
  }
  return progress;
}

void Planner::RecordFillProgress(StreamId id, Bytes offset, LedgerTime now) {
  components_->AdvanceTo(now).streams.SetFillProgress(id, {now, offset});
}

void Planner::LimitAccessRate(StreamId id, Rate rate, LedgerTime now) {
  components_->AdvanceTo(now).replanner.LimitAccessRate(id, rate);
}

std::vector<StreamChange> Planner::RunMaintenance(LedgerTime now, size_t batch_size) {
  components_->AdvanceTo(now);
  std::vector<StreamChange> changes;
  components_->replanner.ClearIdleLinks(changes);
  components_->path_repair.RepairPaths(batch_size / 4, changes);
  // A new leader must rank the cohorts before it evicts the copies that have no user.
  components_->window_policy.MaintainWindows(changes);
  components_->cache_policy.MaintainFills(changes);
  components_->queue.ServeRequests(changes);
  return changes;
}

std::vector<StreamId> Planner::SelectStreamsToReplan(LedgerTime now, size_t batch_size) {
  return components_->AdvanceTo(now).replanner.SelectStreams(batch_size);
}

std::vector<StreamChange> Planner::ReplanStreams(std::span<const StreamProgress> streams,
                                                 LedgerTime now) {
  return components_->AdvanceTo(now).replanner.ReplanStreams(streams);
}

PlanSource Planner::CapturePlan(const StreamChange& change) const {
  Components& state = *components_;
  const Topology& topology = state.ledger.topology();
  PlanSource source{.stream = state.streams.Get(change.stream_id),
                    .change = change,
                    .access_limit = state.replanner.GetAccessLimit(change.stream_id)};
  source.stream.region = nullptr;
  source.origin = topology.GetName(source.stream.reservation.path.origin);
  if (const auto origin = FindAlternateOrigin(source.stream, topology)) {
    source.backup_origin = topology.GetName(*origin);
  }
  return source;
}

void Planner::WritePlan(const StreamChange& change, pb::StreamPlan& plan) const {
  components_->plan_encoder.EncodePlan(CapturePlan(change), plan);
}

bool Planner::FitsMeasuredCapacity(StreamId id, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  return state.ledger.FitsMeasuredCapacity(state.streams.Get(id).reservation);
}

bool Planner::FitsWithHolds(StreamId id, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  return LoggedLoad(state.ledger, state.streams).FitsWithHolds(id);
}

bool Planner::FitsAfterPendingChanges(StreamId id, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  return LoggedLoad(state.ledger, state.streams).FitsPendingLoad(id, /*includes_holds=*/false);
}

std::vector<StreamId> Planner::SelectChangesToLog(std::span<const StreamId> ids, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  LoggedLoad load(state.ledger, state.streams);
  load.PrepareChanges(ids);
  std::vector<StreamId> selected_ids;
  std::vector<StreamId> skipped_ids;
  for (const StreamId id : ids) (load.TryAddChange(id) ? selected_ids : skipped_ids).push_back(id);
  if (selected_ids.empty()) return selected_ids;
  // A change precedes those that make room for it in `ids`.
  for (const StreamId id : skipped_ids) {
    if (load.TryAddChange(id)) selected_ids.push_back(id);
  }
  return selected_ids;
}

void Planner::RecordLoggedChange(StreamId id) { components_->streams.RecordLoggedChange(id); }

CapacityHold Planner::ConfirmChange(StreamId id) { return components_->streams.ConfirmChange(id); }

void Planner::ReleaseHold(const CapacityHold& hold) { components_->ledger.AddHold(hold, -1); }

void Planner::AbortChange(StreamId id, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  PlannedStream& stream = *state.streams.GetEntry(id).stream;
  const LedgerTime planned_at = stream.reservation.planned_at;
  if (stream.reservation.send && planned_at < now && !FitsAfterPendingChanges(id, now)) {
    stream.unmeasured_aborts.RecordAbort(planned_at, now);
  }
  state.streams.AbortChange(id);
}

void Planner::PrefetchStreams(std::span<const StreamId> ids) const {
  components_->streams.PrefetchStreams(ids);
}

Rate Planner::GetMaxLinkRate() const {
  return Rate(components_->ledger.scale().ConvertToAmount(LoadScale::kMaxUnits));
}

bool Planner::IsRegionServed(std::string_view region) const {
  const auto& regions = components_->ledger.topology().regions();
  const auto entry = regions.find(std::string(region));
  return entry != regions.end() && CanServeRegion(entry->second);
}

StreamSummary Planner::SummarizeStream(StreamId id) const {
  const PlannedStream& stream = components_->streams.Get(id);
  const Reservation& reservation = stream.reservation;
  return {
      .state = reservation.state,
      .path = reservation.has_path() ? std::optional(reservation.path) : std::nullopt,
      .title = stream.title.get(),
      .region = stream.region->name,
      .client_buffer_size = stream.client_buffer_size,
      .rendition = static_cast<int>(reservation.rendition()),
      .has_scene_downgrades = FindSceneDowngradeTime(stream, reservation.planned_at).has_value(),
      .is_protected = reservation.is_protected(),
      .is_cache_fill = reservation.is_cache_fill(),
      .is_stock_player = stream.is_stock_player,
      .cannot_reconnect = stream.cannot_reconnect,
      .is_segmented = stream.segment_window > 0s,
      .is_dash = stream.is_dash,
      .startup_delay = reservation.startup_delay,
      .guard_margin = stream.guard_margin,
      .first_frame_index = stream.first_keyframe.frame_index,
      .first_frame_time = stream.first_keyframe.time,
      .start_offset = reservation.GetStartPoint().offset,
      .planned_at = reservation.planned_at,
      .queue_deadline = reservation.queue_deadline};
}

bool Planner::UsesResource(StreamId id, ResourceId resource) const {
  Components& state = *components_;
  const StreamTableEntry& entry = state.streams.GetEntry(id);
  if (!entry.has_path) return false;
  if (resource.kind == ResourceKind::kBuffer) return resource.node == entry.path.relay;
  const LedgerResource& link = state.ledger.GetResource(resource);
  if (!resource.is_shared_link()) return entry.UsesLink(link);
  const SharedLinkDescription& description = link.scope->description;
  return entry.uses_origin && std::ranges::count(description.origins, entry.path.origin) > 0 &&
         std::ranges::count(description.relays, entry.path.relay) > 0;
}

bool Planner::IsPathCongested(StreamId id, LedgerTime now) const {
  const Reservation& reservation = components_->streams.Get(id).reservation;
  return std::ranges::any_of(
      components_->ledger.ListPrimaryClaims(reservation), [&](const Claim& claim) {
        return claim.resource->budget.is_saturated || now < claim.resource->budget.congested_until;
      });
}

void Planner::WriteReservation(StreamId id, pb::Reservation& reservation) const {
  EncodeReservation(components_->streams.Get(id), reservation);
}

void Planner::RestoreStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                            const pb::Reservation& reservation, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  if (state.streams.Find(id) != nullptr) state.streams.Erase(id);
  if (reservation.state() == pb::STREAM_ENDED) return;

  auto stream = DecodeStream(id, std::move(title), reservation);
  stream->region = &state.ledger.GetOrAddRegion(reservation.request().region());
  RestoreBurst(
      state.ledger,
      state.streams.InsertRestored(std::move(stream), /*is_load_added=*/false).reservation);
}

void Planner::RestoreStreams(
    std::span<const LoggedStream> streams, size_t thread_count,
    const std::function<void(size_t index, pb::StreamRecord& record)>& read_record,
    const std::function<void(size_t index)>& handle_insertion, LedgerTime now) {
  struct DecodedStream {
    std::unique_ptr<PlannedStream> stream;
    std::string region;
    bool is_load_added = false;
  };
  Components& state = components_->AdvanceTo(now);
  // The series of a relay stay in one processor's cache while its streams are added.
  std::vector<std::vector<uint32_t>> indices_by_relay;
  for (uint32_t index = 0; index < streams.size(); ++index) {
    const NodeIndex relay = streams[index].relay;
    if (relay >= indices_by_relay.size()) indices_by_relay.resize(relay + 1);
    indices_by_relay[relay].push_back(index);
  }
  std::vector<DecodedStream> decoded_streams(streams.size());
  {
    ParallelLoadAdder adder(state.ledger);
    RunInParallel(indices_by_relay.size(), thread_count, [&](size_t relay) {
      pb::StreamRecord record;
      StreamLoad load;
      for (const uint32_t index : indices_by_relay[relay]) {
        read_record(index, record);
        const pb::Reservation& reservation = record.reservation();
        auto stream = DecodeStream(streams[index].id, *streams[index].title, reservation);
        const bool is_load_added = adder.AddLoad(stream->reservation, load);
        decoded_streams[index] = {std::move(stream), reservation.request().region(), is_load_added};
      }
    });
  }

  constexpr size_t kPrefetchDistance = 4;
  state.streams.ReserveEntries(streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    if (index + 2 * kPrefetchDistance < streams.size()) {
      PrefetchObject(*decoded_streams[index + 2 * kPrefetchDistance].stream);
      const Reservation& next = decoded_streams[index + kPrefetchDistance].stream->reservation;
      __builtin_prefetch(next.splices.data());
      if (next.send)
        PrefetchBytes(next.send->prefix.data(), std::span(next.send->prefix).size_bytes());
    }
    auto& [stream, region, is_load_added] = decoded_streams[index];
    stream->region = &state.ledger.GetOrAddRegion(region);
    RestoreBurst(state.ledger,
                 state.streams.InsertRestored(std::move(stream), is_load_added).reservation);
    handle_insertion(index);
  }
}

std::string Planner::FormatResource(ResourceId resource) const {
  Components& state = *components_;
  if (resource.is_shared_link()) return state.ledger.GetResource(resource).scope->description.name;
  const Topology& topology = state.ledger.topology();
  return FormatResourceName(topology.GetName(resource.node), topology.IsLimitedByDisk(resource.node)
                                                                 ? ResourceKind::kDisk
                                                                 : resource.kind);
}

Rate Planner::GetDemand(ResourceId link, LedgerTime now) {
  return ComputeDemand(components_->AdvanceTo(now).ledger, link);
}

double Planner::GetRequiredFraction(ResourceId link, Rate min_measured, LedgerTime now) {
  return ComputeRequiredFraction(components_->AdvanceTo(now).ledger, link, min_measured);
}

double Planner::GetTransientFraction(ResourceId link, LedgerTime now) {
  return ComputeTransientFraction(components_->AdvanceTo(now).ledger, link);
}

Rate Planner::GetPeakLoad(ResourceId link, LedgerTime now) {
  return ComputePeakLoad(components_->AdvanceTo(now).ledger, link);
}

Rate Planner::GetLoggedPeakLoad(ResourceId link, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  return Rate(state.ledger.scale().ConvertToAmount(
      LoggedLoad(state.ledger, state.streams).FindPeakLoad(state.ledger.GetResource(link))));
}

Rate Planner::GetMaxLoggedLoad(ResourceId link, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  return Rate(state.ledger.scale().ConvertToAmount(
      LoggedLoad(state.ledger, state.streams).FindMaxLoad(state.ledger.GetResource(link))));
}

bool Planner::HasWaitingStreams(ResourceId link, LedgerTime now) {
  LedgerResource& resource = components_->AdvanceTo(now).ledger.GetResource(link);
  // The others must admit nobody until they have returned what this shard's floors require.
  return (resource.waiters.FindFirstReason() && !HasRoomForWaiters(resource)) ||
         resource.budget.GetOtherShards(now).has_returning_viewers;
}

bool Planner::HasReturningViewers(ResourceId link, LedgerTime now) {
  return components_->AdvanceTo(now).ledger.GetResource(link).waiters.HasReturningViewers();
}

Duration Planner::GetQueueWait(ResourceId link, LedgerTime now) {
  return now - std::min(components_->ledger.GetResource(link).budget.first_arrival_time, now);
}

bool Planner::RequestsSpare(ResourceId link, LedgerTime now) {
  return now - kSpareRequestLifetime <
         components_->ledger.GetResource(link).budget.spare_request_time;
}

void Planner::SetOtherShards(ResourceId link, const OtherShardsState& state, LedgerTime end_time) {
  Ledger& ledger = components_->ledger;
  const LoadUnits limit = ledger.scale().ConvertCapacity(state.limit.count());
  ResourceBudget& budget = ledger.GetResource(link).budget;
  budget.other_shards = {
      .measured = ledger.scale().ConvertCapacity(state.measured.count()),
      .limit = limit,
      .limit_in_transit = ledger.scale().ConvertCapacity(state.limit_in_transit.count()),
      .floor_limit = ledger.ComputeFloorLimit(limit),
      .spare_fraction = state.spare_fraction,
      .transient_fraction = state.transient_fraction,
      .first_arrival_time = state.first_arrival_time,
      .has_returning_viewers = state.has_returning_viewers,
      .expiry = end_time};
  const auto load =
      static_cast<LoadUnits>((1 - state.spare_fraction) * budget.other_shards.measured);
  budget.max_other_shards_load = std::max(budget.max_other_shards_load, load);
  if (state.has_returning_viewers) {
    ledger.CloseToAdmissionsAndUpgrades(link, ClosureReason::kShareExchange);
  }
}

void Planner::CloseLink(ResourceId link, LedgerTime now, ClosureReason reason) {
  components_->AdvanceTo(now).ledger.CloseToAdmissions(link, reason);
}

void Planner::RecordCpuLoad(NodeIndex node, double load, LedgerTime now) {
  Components& state = components_->AdvanceTo(now);
  const ResourceId egress{node, ResourceKind::kEgress};
  if (load > state.ledger.config().max_cpu_load &&
      std::ssize(state.streams.entries()) >= state.ledger.config().min_streams_for_cpu_limit) {
    return state.ledger.CloseToAdmissions(egress, ClosureReason::kCpuLoad);
  }
  state.ledger.GetResource(egress).budget.EndClosure(ClosureReason::kCpuLoad);
}

ResourceUsage Planner::GetUsage(ResourceId resource, LedgerTime now) {
  return ComputeUsage(components_->AdvanceTo(now).ledger, resource);
}

}  // namespace wavelength
