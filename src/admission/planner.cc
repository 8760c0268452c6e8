#include "admission/planner.h"

#include <fmt/format.h>

#include "admission/admission_queue.h"
#include "admission/cache/cache_policy.h"
#include "admission/placement/capacity_check.h"
#include "admission/replanning/batch_replanner.h"
#include "admission/replanning/path_repair.h"
#include "admission/reservation_codec.h"

namespace wavelength {
namespace {

constexpr Duration kMinRetryAfter = 1s;

// Leaves `renditions` unset.
PlannedStream MakeStream(PlannerState& state, StreamId id, std::shared_ptr<const PlacedTitle> title,
                         const pb::StreamRequest& request) {
  const RenditionLadder ladder = title->title->renditions();
  const Rate access_rate(request.max_rate_bps());
  return {.id = id,
          .title = std::move(title),
          .ladder = ladder,
          .region = &state.topology.GetOrAddRegion(request.region()),
          .client_buffer_size = Bytes(request.client_buffer_bytes()),
          .access_rate = access_rate > Rate() ? std::optional(access_rate) : std::nullopt,
          .requested_position = Duration(request.position_us()),
          .is_stock_player = request.is_stock_player(),
          .guard_margin = Duration(request.guard_margin_us())};
}

std::optional<Refusal> CheckPosition(const Title& title, Duration position) {
  if (position < title.duration()) return std::nullopt;
  return Refusal{.reason = RefusalReason::kPositionPastEnd,
                 .detail = fmt::format("position_s is {}, and the title ends at {}",
                                       ToSeconds(position), ToSeconds(title.duration()))};
}

const char* DescribeShortage(RefusalReason reason) {
  switch (reason) {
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
  return {shortage.reason, shortage.resource, DescribeShortage(shortage.reason), kMinRetryAfter};
}

pb::ChangeCause ChooseContinuationCause(const PlannerState& state, const Reservation& reservation,
                                        std::optional<NodeIndex> failed_relay) {
  if (reservation.state != pb::STREAM_ADMITTED) return pb::CAUSE_RESUME;
  const NodeIndex relay = reservation.path.relay;
  if (relay == failed_relay || !state.topology.AcceptsPlans(relay)) return pb::CAUSE_RELAY_FAILOVER;
  return pb::CAUSE_RECONNECT;
}

}  // namespace

struct Planner::Components {
  Components(const AdmissionConfig& config, uint32_t shard, uint64_t seed)
      : state(config, seed), cache_policy(state, shard) {}

  PlannerState& AdvanceTo(LedgerTime now) {
    state.ledger.AdvanceTo(now);
    return state;
  }

  // Leaves a pending change unless it returns a refusal.
  std::optional<Refusal> AdmitOrQueue(const PlannedStream& stream, Duration max_wait,
                                      uint64_t viewer_key) {
    PlacementFailure failure = queue.FindWaitingShortage(*stream.region);
    if (!failure) failure = PlanAdmission(state, stream);
    const bool is_final = !failure || failure->reason != RefusalReason::kUnmeasured;
    if (is_final) cache_policy.CountRequest(stream, failure ? viewer_key : 0);
    if (!failure) return std::nullopt;
    // Such a request is not queued, because a queue would start all of its streams at once.
    if (failure->resource && state.now() < overload_end_times[failure->resource->node]) {
      failure->reason = RefusalReason::kNoCpuTime;
    }
    const bool can_wait = failure->reason == RefusalReason::kNoCapacity ||
                          (failure->reason == RefusalReason::kNoBackup && failure->resource);
    if (!can_wait) return MakeRefusal(*failure);
    auto refusal = queue.Enqueue(stream, *failure, max_wait);
    if (refusal) refusal->detail = DescribeShortage(refusal->reason);
    return refusal;
  }

  PlannerState state;
  CachePolicy cache_policy;
  AdmissionQueue queue{state};
  PathRepair path_repair{state};
  BatchReplanner replanner{state};
  boost::unordered_flat_map<NodeIndex, LedgerTime> overload_end_times;
};

Planner::Planner(const AdmissionConfig& config, uint32_t shard, uint64_t seed)
    : components_(std::make_unique<Components>(config, shard, seed)) {}
Planner::Planner(Planner&&) noexcept = default;
Planner::~Planner() = default;

void Planner::SetTitleRegistry(const TitleRegistry& titles) { components_->state.titles = &titles; }

void Planner::StartLedgerWorker() { components_->state.ledger.StartWorker(); }

void Planner::SetNode(NodeIndex index, const NodeDescription& node, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  state.topology.SetNode(index, node);
  state.ledger.SetCapacity(index, node);
}

void Planner::SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned) {
  components_->cache_policy.SetTitlePinned(std::move(title), is_pinned);
}

void Planner::ClearTitleDemand(std::string_view title_id) {
  components_->cache_policy.ClearTitleDemand(title_id);
}

PlanOutcome Planner::AdmitStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                                 const pb::StreamRequest& request, Duration max_wait,
                                 LedgerTime now, uint64_t viewer_key) {
  PlannerState& state = components_->AdvanceTo(now);
  PlannedStream stream = MakeStream(state, id, std::move(title), request);
  if (auto refusal = CheckPosition(*stream.title->title, stream.requested_position))
    return *refusal;
  const auto renditions =
      FindPlayableRenditions(stream.ladder, stream.client_buffer_size, stream.access_rate);
  if (const auto* refusal = std::get_if<Refusal>(&renditions)) return *refusal;
  stream.renditions = std::get<RenditionRange>(renditions);

  if (auto refusal = components_->AdmitOrQueue(state.streams.Insert(std::move(stream)), max_wait,
                                               viewer_key)) {
    state.streams.Erase(id);
    return *std::move(refusal);
  }
  return StreamChange{id, pb::CAUSE_PLAY, pb::CLOCK_STARTS_ON_CONNECT};
}

PlanOutcome Planner::SeekStream(StreamId id, Duration position, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(id);
  if (auto refusal = CheckPosition(*stream.title->title, position)) return *refusal;
  const auto outcome = PlanSeek(state, stream, position);
  if (const auto* shortage = std::get_if<Shortage>(&outcome)) return MakeRefusal(*shortage);
  return std::get<StreamChange>(outcome);
}

PlanOutcome Planner::ContinueStream(const StreamProgress& progress,
                                    std::optional<NodeIndex> failed_relay, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(progress.stream_id);
  PlaybackPosition position = ResolvePosition(stream, progress, now);
  const Bytes end_offset = ComputeEndOffset(stream.ladder, position.splices.back());
  const pb::ChangeCause cause = ChooseContinuationCause(state, stream.reservation, failed_relay);
  // A viewer who has every byte can still resume, but has nothing to reconnect for.
  if (progress.acknowledged_offset >= end_offset + (cause == pb::CAUSE_RESUME ? 1_B : 0_B)) {
    return Refusal{.reason = RefusalReason::kPositionPastEnd,
                   .detail = fmt::format("the offset is {}, and the stream ends at {}",
                                         progress.acknowledged_offset.count(), end_offset.count()),
                   .stream_size = end_offset};
  }
  if (auto failure = PlanContinuation(state, stream, position, failed_relay)) {
    // The viewer will ask again, and has priority over admissions and upgrades.
    if (failure->resource) state.ledger.CloseToAdmissionsAndUpgrades(*failure->resource);
    return MakeRefusal(*failure);
  }
  return StreamChange{stream.id, cause, position.GetClockMode()};
}

void Planner::SetGuardMargin(StreamId id, Duration margin) {
  components_->state.streams.GetEntry(id).stream->guard_margin = margin;
}

Duration Planner::EstimateBufferedTime(const StreamProgress& progress, LedgerTime now) const {
  const PlannedStream& stream = components_->state.streams.Get(progress.stream_id);
  return wavelength::EstimateBufferedTime(stream.ladder, ResolvePosition(stream, progress, now));
}

StreamChange Planner::PauseStream(const StreamProgress& progress, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(progress.stream_id);
  const auto next_state = stream.reservation.has_path() ? pb::STREAM_PAUSED : pb::STREAM_PARKED;
  state.streams.ReplaceReservation(
      stream, DraftStopped(stream, next_state, ResolvePosition(stream, progress, now)));
  return {stream.id, pb::CAUSE_PAUSE, pb::CLOCK_STOPPED};
}

StreamChange Planner::ParkStream(StreamId id, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  return wavelength::ParkStream(state, state.streams.Get(id), pb::CAUSE_PAUSE_TIMEOUT);
}

StreamChange Planner::EndStream(StreamId id, pb::ChangeCause cause, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  const PlannedStream& stream = state.streams.Get(id);
  components_->queue.CountDeparture(stream);
  return wavelength::EndStream(state, stream, cause);
}

StreamProgress Planner::EstimateProgress(StreamId id, LedgerTime now) const {
  const PlannedStream& stream = components_->state.streams.Get(id);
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
  PlannerState& state = components_->AdvanceTo(now);
  state.cache.RecordProgress(state.streams.Get(id), {now, offset});
}

std::vector<StreamChange> Planner::RunMaintenance(LedgerTime now) {
  components_->AdvanceTo(now);
  std::vector<StreamChange> changes;
  components_->path_repair.RepairPaths(changes);
  components_->cache_policy.MaintainFills(changes);
  components_->queue.ServeRequests(changes);
  return changes;
}

std::vector<StreamId> Planner::SelectStreamsToReplan(LedgerTime now) {
  components_->AdvanceTo(now);
  return components_->replanner.SelectStreams();
}

std::vector<StreamChange> Planner::ReplanStreams(std::span<const StreamProgress> streams,
                                                 LedgerTime now) {
  components_->AdvanceTo(now);
  return components_->replanner.ReplanStreams(streams);
}

void Planner::WritePlan(const StreamChange& change, pb::StreamPlan& plan) const {
  const PlannerState& state = components_->state;
  const PlannedStream& stream = state.streams.Get(change.stream_id);
  EncodePlan(stream, change.clock_mode, state.topology, plan);
  // A playing viewer that needs a new connection waits for its next frame.
  if (stream.reservation.send && change.clock_mode != pb::CLOCK_UNCHANGED &&
      (change.clock_mode == pb::CLOCK_RUNNING || stream.reservation.startup_delay > 0s)) {
    plan.set_lead_end_offset(ComputeLeadEndOffset(stream).count());
  }
}

bool Planner::FitsMeasuredCapacity(StreamId id, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  return state.ledger.FitsMeasuredCapacity(state.streams.Get(id).reservation);
}

PathLoad Planner::CheckPathLoad(StreamId id, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  const Reservation& reservation = state.streams.Get(id).reservation;
  const auto [egress, ingress, buffer, origin] =
      ListPathResources(reservation.path.relay, reservation.path.origin);
  PathLoad result = PathLoad::kFits;
  for (const ResourceId resource_id : {egress, buffer, ingress, origin}) {
    if (resource_id == ingress && !reservation.uses_origin()) break;
    LedgerResource& resource = state.ledger.GetResource(resource_id);
    const LoadUnits excess = resource.FindOvercommitment();
    if (excess > 0) return PathLoad::kOvercommitted;
    if (excess + resource.budget.held > 0) result = PathLoad::kFitsWithoutHolds;
  }
  return result;
}

CapacityHold Planner::ConfirmChange(StreamId id) {
  return components_->state.streams.ConfirmChange(id);
}

void Planner::ReleaseHold(const CapacityHold& hold) { components_->state.ledger.AddHold(hold, -1); }

void Planner::AbortChange(StreamId id, LedgerTime now) {
  components_->AdvanceTo(now).streams.AbortChange(id);
}

void Planner::PrefetchStreams(std::span<const StreamId> ids) const {
  components_->state.streams.PrefetchStreams(ids);
}

StreamSummary Planner::SummarizeStream(StreamId id) const {
  const PlannedStream& stream = components_->state.streams.Get(id);
  const Reservation& reservation = stream.reservation;
  return {.state = reservation.state,
          .path = reservation.has_path() ? std::optional(reservation.path) : std::nullopt,
          .title = stream.title.get(),
          .region = stream.region->name,
          .client_buffer_size = stream.client_buffer_size,
          .rendition = static_cast<int>(reservation.rendition()),
          .is_protected = reservation.is_protected(),
          .is_cache_fill = reservation.is_cache_fill(),
          .startup_delay = reservation.startup_delay,
          .guard_margin = stream.guard_margin,
          .first_frame_index = stream.first_keyframe.frame_index,
          .first_frame_time = stream.first_keyframe.time,
          .start_offset = reservation.GetStartPoint().offset,
          .planned_at = reservation.planned_at,
          .queue_deadline = reservation.queue_deadline};
}

void Planner::WriteReservation(StreamId id, pb::Reservation& reservation) const {
  EncodeReservation(components_->state.streams.Get(id), reservation);
}

void Planner::RestoreStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                            const pb::Reservation& reservation, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  if (state.streams.Find(id) != nullptr) state.streams.Erase(id);
  if (reservation.state() == pb::STREAM_ENDED) return;

  PlannedStream stream = MakeStream(state, id, std::move(title), reservation.request());
  const auto renditions =
      FindPlayableRenditions(stream.ladder, stream.client_buffer_size, stream.access_rate);
  Reservation decoded = DecodeReservation(stream.ladder, reservation);
  const auto* range = std::get_if<RenditionRange>(&renditions);
  // A cache fill has no client.
  stream.renditions = range ? *range : RenditionRange{decoded.rendition(), decoded.rendition()};
  state.streams.Insert(std::move(stream));
  state.streams.RestoreReservation(id, std::move(decoded));
}

Rate Planner::GetDemand(ResourceId link, LedgerTime now) {
  return components_->AdvanceTo(now).ledger.GetDemand(link);
}

double Planner::GetRequiredFraction(ResourceId link, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  LedgerResource& resource = state.ledger.GetResource(link);
  const ResourceBudget& budget = resource.budget;
  if (budget.measured == 0) return 1;
  const double demand = state.ledger.scale().ConvertLoad(state.ledger.GetDemand(link).count());
  const double floor_limit = ComputeFloorLimit(state.config, budget);
  // One unit covers the rounding of a reduced budget.
  return std::max((demand + budget.held + 1) / budget.measured,
                  (resource.GetBounds().floor + 1) / floor_limit);
}

Rate Planner::GetPeakLoad(ResourceId link, LedgerTime now) {
  Ledger& ledger = components_->AdvanceTo(now).ledger;
  return Rate(ledger.scale().ConvertToAmount(ledger.GetResource(link).FindPeakLoad()));
}

void Planner::CloseLink(ResourceId link, LedgerTime now) {
  components_->AdvanceTo(now).ledger.CloseToAdmissions(link);
}

void Planner::RecordCpuLoad(NodeIndex node, double load, LedgerTime now) {
  PlannerState& state = components_->AdvanceTo(now);
  if (load <= state.config.max_cpu_load ||
      std::ssize(state.streams.entries()) < state.config.min_streams_for_cpu_limit) {
    return;
  }
  Ledger& ledger = state.ledger;
  const ResourceId egress{node, ResourceKind::kEgress};
  ledger.CloseToAdmissions(egress);
  components_->overload_end_times[node] = ledger.GetResource(egress).budget.closed_until;
}

ResourceUsage Planner::GetUsage(ResourceId resource, LedgerTime now) {
  return components_->AdvanceTo(now).ledger.GetUsage(resource);
}

}  // namespace wavelength
