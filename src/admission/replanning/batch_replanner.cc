#include "admission/replanning/batch_replanner.h"

#include <algorithm>

#include "admission/cache/seek_copies.h"
#include "admission/placement/region_choice.h"
#include "admission/placement/scene_downgrade.h"
#include "admission/placement/waiter_claims.h"
#include "admission/replanning/path_repair.h"

namespace wavelength {
namespace {

constexpr Duration kRetryInterval = 700ms;
// Paces drains and upgrades, and bounds the time for which they delay other calls.
constexpr size_t kMaxSelectedPerCall = 64;
constexpr Duration kMinDrainBufferedTime = 1s;
// A drain waits if the viewer will have that much more video within that time.
constexpr Duration kMinDrainWaitGain = 250ms;
constexpr Duration kMaxDrainWait = 10s;
// A plan must be this old before a rendition below the best replaces it. So upgrades to the best
// rendition have precedence, and a link that recovers in steps causes few switches.
constexpr Duration kMinPlanAgeForPartialUpgrade = 20s;

// The lowest rendition to which an upgrade may take the stream.
uint32_t FindLowestUpgradeRendition(const PlannedStream& stream, LedgerTime now) {
  const Reservation& reservation = stream.reservation;
  const bool may_be_partial = reservation.rendition() > stream.renditions.best &&
                              now >= reservation.planned_at + kMinPlanAgeForPartialUpgrade;
  return may_be_partial ? reservation.rendition() - 1 : stream.renditions.best;
}

bool ShouldDrain(const Topology& topology, NodeIndex relay, const PlannedStream& stream) {
  return topology.GetAvailability(relay) == NodeAvailability::kDraining && !stream.cannot_reconnect;
}

// A stream leaves a cache fill that cannot supply it for this long, which exceeds the time to its
// next keyframe and kMaxForcedFillReplacementTime.
constexpr Duration kFillDowngradeHorizon = 10s;
constexpr Duration kMaxForcedFillReplacementTime = 3s;

// Whether `fill`, which may be null, has each byte that the stream sends within `horizon` at most
// `max_delay` late.
bool SuppliesNextBytes(const PlannedStream* fill, const ReportedStream& reported, Duration horizon,
                       Duration max_delay, LedgerTime now) {
  if (fill == nullptr || !fill->reservation.has_path()) return false;
  const Reservation& reservation = reported.stream->reservation;
  if (!IsInCohort(*reported.stream, reservation, reservation.cohort, now)) return false;
  const Bytes shift = GetOffsetShift(reported.stream->ladder, reservation.splices.back());
  for (Duration time = kMinGuardTime; time <= horizon; time += kMinGuardTime) {
    const Bytes offset = reservation.send->EvaluateOffset(reported.position.clock + time) - shift;
    if (ComputeArrivalTime(*fill, offset) > now + time + max_delay) return false;
  }
  return true;
}

// A failover has taken some of the stream's guard time.
bool IsLagging(const PlannedStream& stream) { return stream.reservation.send->lead < 0s; }

// Whether the viewer has enough video to reconnect, or as much as its schedule will soon give it. A
// small buffer may never hold kFailoverGuardTime.
bool HasVideoForDrain(const ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  const Duration buffered_time = reported.EstimateBufferedTime() - 2 * stream.guard_margin;
  if (buffered_time >= kFailoverGuardTime) return true;
  if (buffered_time < kMinDrainBufferedTime) return false;
  PlaybackPosition position = reported.position;
  const auto estimate_scheduled_time = [&](Duration delay) {
    position.clock = reported.position.clock + delay;
    position.offset = stream.reservation.send->EvaluateOffset(position.clock);
    return EstimateBufferedTime(stream.ladder, position);
  };
  const Duration present_time = estimate_scheduled_time(0s);
  for (Duration delay = kRetryInterval; delay <= kMaxDrainWait; delay += kRetryInterval) {
    if (estimate_scheduled_time(delay) > present_time + kMinDrainWaitGain) return false;
  }
  return true;
}

}  // namespace

std::vector<StreamId> BatchReplanner::SelectStreams(size_t batch_size) {
  std::vector<StreamId> ids;
  ExpectedLoads expected_loads;
  const uint64_t change_count = ledger_.topology().availability_change_count();
  if (std::exchange(availability_change_count_, change_count) != change_count) {
    std::ranges::fill(streams_.replan_flags(), 1);
  }
  scan_.VisitFlaggedEntries(streams_, ledger_.now(), [&](StreamTableEntry& entry, uint8_t& flag) {
    if (!entry.is_cached) entry.fill_shortage_time = LedgerTime::max();
    flag = MayNeedReplan(entry) ? 1 : 0;
    if (flag == 0 || ledger_.now() < entry.next_replan_time) return true;
    const bool should_move = entry.fill_shortage_time <= ledger_.now() ||
                             ShouldDrain(ledger_.topology(), entry.path.relay, *entry.stream) ||
                             ShouldMoveToCachingRelay(ledger_, streams_.cache(), entry) ||
                             (entry.is_guest && ShouldReturnToRegion(ledger_, *entry.stream));
    const bool may_improve = entry.is_degraded && ledger_.topology().IsUp(entry.path.relay);
    if (should_move || may_improve) {
      entry.next_replan_time = ledger_.now() + kRetryInterval;
      if (should_move || MayUpgrade(*entry.stream, expected_loads)) ids.push_back(entry.stream->id);
    } else if (entry.next_scene_upgrade_time <= ledger_.now()) {
      entry.next_replan_time = ledger_.now() + kRetryInterval;
      ids.push_back(entry.stream->id);
    }
    return ids.size() < kMaxSelectedPerCall;
  });
  renegotiator_.SelectStreams(batch_size, ids);
  access_limits_.SelectStreams(ids, kMaxSelectedPerCall);
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

bool BatchReplanner::MayNeedReplan(const StreamTableEntry& entry) const {
  return entry.is_playing &&
         (entry.is_degraded || entry.is_guest || entry.fill_shortage_time != LedgerTime::max() ||
          entry.next_scene_upgrade_time != LedgerTime::max() ||
          ledger_.topology().GetAvailability(entry.path.relay) == NodeAvailability::kDraining ||
          (entry.uses_origin && streams_.cache().HasCopies(entry.title_version)));
}

bool BatchReplanner::MayUpgrade(const PlannedStream& stream, ExpectedLoads& expected_loads) {
  const Reservation& reservation = stream.reservation;
  if (ledger_.now() >= reservation.clock_origin + reservation.send->GetEndPoint().time)
    return false;
  // During a startup the clock does not tell the playout position, and the new plan could idle.
  if (ledger_.now() < reservation.GetStartupEndTime()) return false;
  if (IsLagging(stream)) return true;
  if (const StreamTableEntry& entry = streams_.GetEntry(stream.id);
      upgrade_waiters_.IsAsleep(entry)) {
    AwaitUpgrade(stream, entry.awaited_link);
    return false;
  }

  const Rate added_rate =
      stream.ladder[FindLowestUpgradeRendition(stream, ledger_.now())].mean_rate() -
      stream.ladder[reservation.rendition()].mean_rate();
  // The buffered video of the lower rendition lets an upgrade start below the mean rate.
  const LoadUnits added_load = ledger_.scale().ConvertLoad(added_rate.count() / 2);
  std::vector<ResourceId> links;
  bool has_capacity = true;
  for (const Claim& claim : ledger_.ListPrimaryClaims(reservation)) {
    if (!claim.resource->is_link()) continue;
    const auto link = FindUpgradeLink(stream, claim.resource->id, added_load, expected_loads);
    if (link) {
      links.push_back(*link);
    } else {
      // Otherwise other regions would fill this link while the stream waits for an earlier one.
      AwaitUpgrade(stream, claim.resource->id);
      has_capacity = false;
    }
  }
  if (!has_capacity) return false;
  for (const ResourceId id : links) expected_loads[id] += added_load;
  return true;
}

std::optional<ResourceId> BatchReplanner::FindUpgradeLink(const PlannedStream& stream,
                                                          ResourceId link, LoadUnits added_load,
                                                          const ExpectedLoads& expected_loads) {
  const auto has_room = [&](ResourceId id, LoadUnits load) {
    LedgerResource& resource = ledger_.GetResource(id);
    const auto expected = expected_loads.find(id);
    return ledger_.now() >= resource.budget.hold_down_until &&
           resource.FindUnclaimedHeadroom(WaiterKind::kUpgrade) >=
               load + (expected == expected_loads.end() ? 0 : expected->second);
  };
  if (has_room(link, added_load)) return link;
  LedgerResource& resource = ledger_.GetResource(link);
  if (ledger_.now() < resource.budget.hold_down_until) return std::nullopt;
  const LoadUnits whole_load =
      ledger_.scale().ConvertLoad(stream.ladder[stream.renditions.best].mean_rate().count());
  const NodeIndex relay = stream.reservation.path.relay;
  const bool changes_relay = link.node == relay;
  const ResourceKind kind = changes_relay ? link.kind : ResourceKind::kEgress;
  for (const NodeIndex node : changes_relay ? GetPresentRegion(ledger_.topology(), stream).relays
                                            : ledger_.topology().FindOrigins(*stream.title)) {
    if (!changes_relay && resource.CarriesFetch(node, relay)) continue;
    if (ledger_.topology().IsUp(node) && has_room({node, kind}, whole_load)) return {{node, kind}};
  }
  return std::nullopt;
}

void BatchReplanner::AwaitUpgrade(const PlannedStream& stream, ResourceId resource) {
  // A viewer may stay at a rendition that new plays get too, unless it has had a better one.
  const uint32_t former_rendition =
      std::ranges::min(stream.reservation.splices, {}, &StreamSplice::rendition).rendition;
  const uint32_t acceptable_rendition =
      std::max(stream.renditions.best,
               std::min<uint32_t>(former_rendition, ledger_.config().max_initial_rendition));
  const ResourceBudget& budget = ledger_.GetResource(resource).budget;
  const bool exceeds_empty_link =
      resource.kind != ResourceKind::kBuffer &&
      ledger_.scale().ConvertLoad(stream.ladder[stream.renditions.best].mean_rate().count()) >
          budget.unrestricted_limit + budget.GetOtherShards(ledger_.now()).limit;
  if ((stream.reservation.rendition() > acceptable_rendition && !exceeds_empty_link) ||
      IsLagging(stream)) {
    AwaitRendition(ledger_, stream, stream.renditions.best, resource, WaiterKind::kUpgrade);
  }
}

std::vector<StreamChange> BatchReplanner::ReplanStreams(std::span<const StreamProgress> reports) {
  std::vector<ReportedStream> streams;
  streams.reserve(reports.size());
  for (const StreamProgress& progress : reports) {
    const PlannedStream* stream = streams_.Find(progress.stream_id);
    if (stream != nullptr && stream->reservation.state == pb::STREAM_ADMITTED &&
        !streams_.GetEntry(stream->id).is_pending) {
      streams.push_back({stream, &progress, ResolvePosition(*stream, progress, ledger_.now())});
    }
  }

  std::vector<StreamChange> changes;
  renegotiator_.ClearOvercommitments(streams, changes);
  for (ReportedStream& reported : streams) {
    // The renegotiator may have changed it, or slowed or evicted it if it is a cache fill.
    const bool is_pending = streams_.GetEntry(reported.stream->id).is_pending;
    if (!is_pending && reported.progress->is_off_plan) {
      ReplanOffPlanStream(reported);
    } else if (is_pending || TryReplaceCacheFill(reported) ||
               access_limits_.EnforceLimit(reported)) {
      // A drain or an upgrade follows in a later batch.
    } else if (ShouldDrain(ledger_.topology(), reported.stream->reservation.path.relay,
                           *reported.stream)) {
      DrainStream(reported);
    } else if (IsDegraded(*reported.stream)) {
      UpgradeStream(reported);
    } else {
      UpgradeScene(reported);
    }
    MoveToCachingRelay(reported);
    ReturnToRegion(reported);
    if (reported.change) changes.push_back(*reported.change);
  }
  return changes;
}

void BatchReplanner::ReplanOffPlanStream(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  const Reservation& reservation = stream.reservation;
  const NodeIndex origin = reservation.path.origin;
  pb::ChangeCause cause = pb::CAUSE_OFF_PLAN;
  if (reported.progress->origin.value_or(origin) != origin) {
    const PlacementFailure failure = LeaveOrigin(placer_, stream, /*has_failed=*/true);
    if (!failure) cause = pb::CAUSE_ORIGIN_FAILOVER;
    // No other origin can carry even the floor.
    if (failure && failure->resource && reservation.send && !ledger_.topology().IsUp(origin)) {
      return SuspendStream(reported, failure->resource);
    }
  }

  const bool keeps_schedules =
      !reservation.send || (reported.position.splices == reservation.splices &&
                            reported.position.clock_origin == reservation.clock_origin);
  if (!keeps_schedules)
    reported.RecordResult(playback_.PlanContinuation(stream, reported.position, cause));
  if (!streams_.GetEntry(stream.id).is_pending && TryReplaceCacheFill(reported)) return;
  if (!reported.change && (keeps_schedules || cause == pb::CAUSE_ORIGIN_FAILOVER)) {
    // The relay stops reporting only when it gets a plan, even an unchanged one.
    if (cause == pb::CAUSE_OFF_PLAN) streams_.ReplaceReservation(stream, reservation);
    reported.change = stream.MakePathChange(cause);
  }
}

void BatchReplanner::SuspendStream(ReportedStream& reported, std::optional<ResourceId> link) {
  const PlannedStream& stream = *reported.stream;
  streams_.ReplaceReservation(stream,
                              DraftInterrupted(stream, pb::STREAM_SUSPENDED, reported.position));
  reported.change = {stream.id, pb::CAUSE_CAPACITY_DROP, pb::CLOCK_STOPPED, "suspend", link};
}

bool BatchReplanner::TryReplaceCacheFill(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  const Reservation& reservation = stream.reservation;
  // Such a relay reads nothing for the stream, and rejects a change that keeps its clock.
  if (reported.progress->is_unknown_to_relay) return false;
  if (!reservation.is_cached() || !reservation.send || streams_.cache().IsSupplied(stream)) {
    return false;
  }
  const LedgerTime now = ledger_.now();
  LedgerTime& shortage_time = streams_.GetEntry(stream.id).fill_shortage_time;
  shortage_time = std::min(shortage_time, now);
  streams_.SetReplanFlag(streams_.GetEntry(stream.id));
  const auto move_to_origin = [&](Priority priority) {
    const PlacementFailure failure = LeaveCacheFill(placer_, stream, priority);
    if (!failure) reported.change = stream.MakePathChange(pb::CAUSE_CACHE_EVICTION);
    return failure;
  };
  const PlacementFailure failure = move_to_origin(Priority::kUrgent);
  // Without an available origin, no plan is better than the present one.
  if (!failure || !failure->resource) return !failure;

  const auto try_downgrade = [&](uint32_t rendition, const PlacementRules& rules) {
    if (!reported.CanChangeSchedule() || rendition <= reservation.rendition() ||
        placer_.PlanRendition(stream, reported.position, rendition, rules, kDowngradeOptions)) {
      return false;
    }
    reported.RecordChange(pb::CAUSE_CAPACITY_DROP);
    reported.change->plan_option = "downgrade";
    reported.change->resource = failure->resource;
    return true;
  };
  const uint32_t lowest = stream.renditions.lowest;
  // The stream keeps its rendition for as long as its relay has the bytes.
  const PlannedStream* fill = streams_.Find(reservation.cache_fill_id);
  if (SuppliesNextBytes(fill, reported, kFillDowngradeHorizon, /*max_delay=*/0s, now)) {
    shortage_time = now;
    return false;
  }
  if (try_downgrade(lowest, {Priority::kUrgent, FetchChoice::kCacheOnly})) return true;
  for (uint32_t rendition = 0; rendition <= lowest; ++rendition) {
    if (try_downgrade(rendition, {Priority::kUrgent})) return true;
  }
  // Such a change is aborted unless other streams shed load for it.
  if (now < shortage_time + kMaxForcedFillReplacementTime &&
      (try_downgrade(lowest, {Priority::kForced, FetchChoice::kSameAsSend}) ||
       !move_to_origin(Priority::kForced))) {
    return true;
  }
  const Duration max_delay = std::max(reported.EstimateBufferedTime() - kMinGuardTime, 0us);
  if (SuppliesNextBytes(fill, reported, kMinGuardTime, max_delay, now)) return false;
  SuspendStream(reported, failure->resource);
  return true;
}

void BatchReplanner::DrainStream(ReportedStream& reported) {
  if (!reported.CanChangeSchedule()) return;
  const PlannedStream& stream = *reported.stream;
  // A stream that is behind its schedule would not gain the video that covers the reconnection.
  const PlaybackPosition& position = reported.position;
  if (!HasVideoForDrain(reported) &&
      position.offset >=
          stream.reservation.send->EvaluateOffset(position.clock - kAmpleBufferSilenceTimeout)) {
    return;
  }
  reported.position = ResolveReconnectPosition(stream, *reported.progress, ledger_.now());
  reported.RecordResult(playback_.PlanDrain(stream, reported.position));
}

void BatchReplanner::MoveToCachingRelay(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  StreamTableEntry& entry = streams_.GetEntry(stream.id);
  const PlacementRules rules{Priority::kUpgrade, FetchChoice::kCacheOnly, {}, entry.path.relay};
  if (entry.is_pending || !ShouldMoveToCachingRelay(ledger_, streams_.cache(), entry) ||
      !reported.CanChangeSchedule() || !reported.CanChangeRelay()) {
    return;
  }
  if (reported.PlanReconnection(placer_, ledger_.now(), stream.reservation.rendition(), rules)) {
    entry.next_relay_move_time = ComputeNextAbsorptionTime(streams_.cache(), entry, ledger_.now());
    return;
  }
  reported.RecordChange(pb::CAUSE_CACHE_FILL);
}

void BatchReplanner::ReturnToRegion(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  const StreamTableEntry& entry = streams_.GetEntry(stream.id);
  if (!entry.is_guest || entry.is_pending || !ShouldReturnToRegion(ledger_, stream) ||
      !reported.CanChangeSchedule() || !reported.CanChangeRelay()) {
    return;
  }
  const PlacementRules rules{.priority = Priority::kUpgrade, .required_region = stream.region};
  if (reported.PlanReconnection(placer_, ledger_.now(), stream.renditions.best, rules)) return;
  reported.RecordChange(pb::CAUSE_UPGRADE);
  reported.change->plan_option = "return_to_region";
}

void BatchReplanner::UpgradeScene(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  const LedgerTime now = ledger_.now();
  StreamTableEntry& entry = streams_.GetEntry(stream.id);
  if (now < entry.next_scene_upgrade_time) return;
  entry.next_scene_upgrade_time = ChooseSceneUpgradeTime(stream, now);
  const std::optional<Duration> scene_time = FindSceneDowngradeTime(stream, now);
  if (!scene_time || !reported.CanChangeSchedule()) return;
  // A smaller gain would not be worth a log record, or two more switches.
  const Duration min_clock = std::max(*scene_time, reported.position.clock) + kMinSceneDuration;
  if (!placer_.PlanRendition(
          stream, reported.position, stream.renditions.best,
          {.priority = Priority::kUpgrade, .min_scene_downgrade_clock = min_clock})) {
    reported.RecordChange(pb::CAUSE_UPGRADE);
  }
}

void BatchReplanner::UpgradeStream(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  ExpectedLoads no_loads;
  if (!reported.CanChangeSchedule() || !MayUpgrade(stream, no_loads)) return;
  // Lost guard time is rebuilt first, from the spare if need be.
  const bool is_lagging = IsLagging(stream);
  const PlacementFailure failure =
      placer_.PlanRendition(stream, reported.position,
                            is_lagging ? reported.position.rendition() : stream.renditions.best,
                            {is_lagging ? Priority::kUrgent : Priority::kUpgrade});
  // Another relay relieves a full origin only if it caches the rendition.
  const auto may_find_source = [&] {
    const std::optional<ResourceId> link = failure->resource;
    return !link || link->is_shared_link() || link->node == stream.reservation.path.relay ||
           !streams_.cache().ListCohortFills(stream, stream.renditions.best).empty();
  };
  const bool may_move = failure && failure->reason == RefusalReason::kNoCapacity &&
                        reported.CanChangeRelay() && may_find_source();
  const PlacementRules move{.priority = Priority::kUpgrade,
                            .avoided_node = stream.reservation.path.relay};
  if (!failure || (may_move && !reported.PlanReconnection(placer_, ledger_.now(),
                                                          stream.renditions.best, move))) {
    return reported.RecordChange(pb::CAUSE_UPGRADE);
  }
  if (failure->resource && !failure->exceeds_empty_resource) {
    AwaitUpgrade(stream, *failure->resource);
    if (failure->reason != RefusalReason::kUnmeasured) {
      upgrade_waiters_.RecordFailure(streams_.GetEntry(stream.id), *failure->resource);
    }
  }
  // The best rendition may fit after a proof.
  if (is_lagging || failure->reason == RefusalReason::kUnmeasured) return;
  const uint32_t lowest = FindLowestUpgradeRendition(stream, ledger_.now());
  for (uint32_t rendition = stream.renditions.best + 1; rendition <= lowest; ++rendition) {
    if (!placer_.PlanRendition(stream, reported.position, rendition, {Priority::kUpgrade})) {
      return reported.RecordChange(pb::CAUSE_UPGRADE);
    }
  }
}

}  // namespace wavelength
