#include "admission/placement/capacity_check.h"

#include "admission/placement/waiter_claims.h"
#include "admission/replanning/fill_shedder.h"

namespace wavelength {
namespace {

// A backup takes no CPU time until a failover, which may use the margin above max_cpu_load.
bool IsClosedToBackups(const ResourceBudget& budget, const PlacementRules& rules, LedgerTime now) {
  const std::optional<ClosureReason> closure = FindClosure(budget, rules, now);
  if (closure != ClosureReason::kCpuLoad) return closure.has_value();
  ResourceBudget reopened_budget = budget;
  reopened_budget.EndClosure(ClosureReason::kCpuLoad);
  return FindClosure(reopened_budget, rules, now).has_value();
}

}  // namespace

std::optional<ClosureReason> FindClosure(const ResourceBudget& budget, const PlacementRules& rules,
                                         LedgerTime now) {
  if (rules.priority != Priority::kAdmission) return std::nullopt;
  return budget.FindClosure(now, rules.arrival_time);
}

LoadUnits ComputeSeekHeadroom(const LedgerResource& resource, const PlacementRules& rules) {
  const bool is_admission = rules.priority == Priority::kAdmission;
  const bool has_precedence =
      !is_admission && (rules.priority > Priority::kChange || rules.is_lowest_rendition);
  if (!resource.is_link() || has_precedence) return 0;
  return resource.budget.GetSeekHeadroom() / (is_admission ? 1 : 3) +
         resource.budget.GetResumeHeadroom();
}

CapacityCheck::CapacityCheck(Ledger& ledger, StreamTable& streams, const PlannedStream& stream,
                             const Reservation& draft, const PlacementRules& rules,
                             StreamLoad& draft_load)
    : ledger_(ledger),
      streams_(streams),
      stream_(stream),
      draft_(draft),
      rules_(rules),
      former_claims_(ledger.ListClaims(stream.reservation)),
      bounds_(draft, ledger.scale()),
      load_(draft_load) {}

void CapacityCheck::UpdateSend() {
  has_send_load_ = false;
  UpdateFetch();
}

void CapacityCheck::UpdateFetch() {
  bounds_ = PeakBounds(draft_, ledger_.scale());
  has_fetch_load_ = false;
}

const StreamLoad& CapacityCheck::GetLoad(LoadKind kind) {
  if (rules_.fetch_choice == FetchChoice::kUnchanged && HaveSameLoad(draft_, stream_.reservation)) {
    return streams_.GetLoad(stream_);
  }
  if (!std::exchange(has_send_load_, true))
    load_.ComputeSend(draft_, ledger_.scale(), ledger_.now());
  if (kind != LoadKind::kSend && !std::exchange(has_fetch_load_, true)) {
    load_.ComputeFetch(draft_, ledger_.scale(), ledger_.now());
  }
  return load_;
}

ClaimedLoad CapacityCheck::FindReplacedLoad(const LedgerResource& resource) {
  if (std::ranges::count(former_claims_, &resource, &Claim::resource) == 0) return {};
  return FindClaimedLoad(former_claims_, &streams_.GetLoad(stream_), resource);
}

PlacementFailure CapacityCheck::CheckPart(PathPart part) {
  FitResult fit;
  for (const Claim& claim : ledger_.ListClaims(draft_)) {
    if (claim.part != part || bounds_[claim.load] == 0) continue;
    if (fit.MergeFailure(claim.is_backup() ? CheckBackup(claim) : CheckPrimary(claim))) continue;
    fit.failure->exceeds_empty_resource = ExceedsEmptyResource(claim);
    break;
  }
  return fit.failure;
}

bool CapacityCheck::ExceedsEmptyResource(const Claim& claim) {
  const LedgerResource& resource = *claim.resource;
  // Other shards make room for a viewer, but not for a cache fill.
  const OtherShards others =
      draft_.is_cache_fill() ? OtherShards() : resource.budget.GetOtherShards(ledger_.now());
  const LoadUnits limit = std::max(resource.budget.limit, resource.budget.unrestricted_limit) +
                          others.limit - ComputeSeekHeadroom(resource, rules_);
  if (bounds_[claim.load] <= limit &&
      !ExceedsFloorLimit(resource, bounds_[claim.load] - others.floor_limit)) {
    return false;
  }
  const StreamLoad& load = GetLoad(claim.load);
  if (claim.is_backup()) return load.GetBackup(claim.load).FindPeak() > limit;
  const SlotLoad& primary = load.GetPrimary(claim.load);
  const LoadUnits peak = primary.peaks.FindPeak();
  const LoadUnits floor =
      std::max(primary.floor() + primary.ComputeFloorExcess(peak - primary.floor()),
               ComputeAddedFloor(resource, primary, kNoLoad));
  return peak > limit || (rules_.priority < Priority::kUrgent &&
                          ExceedsFloorLimit(resource, floor - others.floor_limit));
}

WaiterClaim CapacityCheck::SumClaimsAhead(const LedgerResource& resource) const {
  if (resource.waiters.empty() && stream_.reservation.state != pb::STREAM_SUSPENDED) return {};
  return wavelength::SumClaimsAhead(ledger_, streams_, stream_,
                                    ClassifyChange(stream_, draft_, rules_.priority), resource);
}

LoadUnits CapacityCheck::ComputeHeadroom(const LedgerResource& resource) const {
  return ComputeSeekHeadroom(resource, rules_) +
         static_cast<LoadUnits>(SumClaimsAhead(resource).load);
}

std::optional<ClosureReason> CapacityCheck::FindWaiterReason(const LedgerResource& resource) const {
  return rules_.priority == Priority::kAdmission ? resource.waiters.FindFirstReason()
                                                 : std::nullopt;
}

bool CapacityCheck::NeedsMeasurement(const Claim& claim) const {
  return rules_.priority <= Priority::kUpgrade || (rules_.needs_measurement && !claim.is_backup());
}

bool CapacityCheck::FitsUpperBounds(const Claim& claim, LoadUnits added_peak) const {
  LedgerResource& resource = *claim.resource;
  const ResourceBudget& budget = resource.budget;
  const LoadBounds bounds = resource.GetBounds();
  const LoadUnits held = rules_.priority <= Priority::kUpgrade ? budget.held : 0;
  const LoadUnits capacity =
      NeedsMeasurement(claim) ? std::min(budget.GetAvailableRate(), budget.limit) : budget.limit;
  return bounds.peak_demand + added_peak + held + ComputeHeadroom(resource) <= capacity &&
         !ExceedsFloorLimit(resource, bounds.floor + added_peak + SumClaimsAhead(resource).floor);
}

bool CapacityCheck::ExceedsFloorLimit(const LedgerResource& resource, int64_t floor_sum) const {
  return floor_sum + ComputeSeekHeadroom(resource, rules_) / 2 > resource.budget.floor_limit;
}

LoadUnits CapacityCheck::ComputeAddedFloor(const LedgerResource& resource, const SlotLoad& load,
                                           const SlotLoad& former) const {
  const auto compute_mean = [&](const SlotLoad& claimed, const Reservation& reservation) {
    if (claimed.floor() == 0 || !resource.is_link()) return claimed.floor();
    return claimed.floor() -
           ledger_.scale().ConvertCapacity(stream_.GetCatchUpRate(reservation).count()) +
           ledger_.scale().ConvertLoad(stream_.GetUnreservedFloor(reservation).count());
  };
  return compute_mean(load, draft_) - compute_mean(former, stream_.reservation);
}

bool CapacityCheck::FitsFloorLimit(LedgerResource& resource, const SlotLoad& load,
                                   const SlotLoad& former, int64_t reserve) const {
  const ResourceBudget& budget = resource.budget;
  const LoadUnits added_floor = ComputeAddedFloor(resource, load, former);
  // A change that only moves a floor in time may use the limit's margin; see FitsFloorAfterDrop.
  if (added_floor <= 0) return true;
  const ResourceLedger& sum = resource.GetLoad();
  reserve -= budget.catch_up_load;
  const int64_t mean_sum = sum.reserved().floor() + budget.unreserved_floor + added_floor;
  if (ExceedsFloorLimit(resource, mean_sum + reserve)) return false;
  // The sum of the floors includes the load with which a window catches up.
  if (stream_.GetCatchUpRate(draft_) > Rate()) return true;
  const int64_t capacity = budget.floor_limit - ComputeSeekHeadroom(resource, rules_) / 2 -
                           budget.unreserved_paused_floor - reserve;
  return sum.FitsFloor(load, former, static_cast<LoadUnits>(capacity));
}

bool CapacityCheck::FitsFloorAfterDrop(LedgerResource& link, const SlotLoad& load,
                                       const SlotLoad& former) const {
  const ResourceBudget& budget = link.budget;
  const ResourceLedger& sum = link.GetLoad();
  const auto capacity =
      static_cast<LoadUnits>((1 - ledger_.config().max_capacity_drop) * budget.limit) +
      budget.catch_up_load;
  // No wait restores the margin that a drop or a failure has taken, or that this floor exceeds.
  return sum.reserved().floor() + budget.unreserved_floor - budget.catch_up_load >
             budget.floor_limit ||
         load.floor() + load.max_floor_excess > budget.floor_limit ||
         sum.FitsFloor(load, former, capacity);
}

PlacementFailure CapacityCheck::CheckCapacities(const Claim& claim, const BlockLoad& load,
                                                auto fits) {
  const ResourceBudget& budget = claim.resource->budget;
  const bool needs_measurement = NeedsMeasurement(claim);
  const LoadUnits held = rules_.priority <= Priority::kUpgrade ? budget.held : 0;
  LoadUnits limit = budget.limit - ComputeHeadroom(*claim.resource);
  // A backup that only shares the present spare takes nothing from the waiters.
  if (claim.is_backup() && !claim.resource->waiters.empty()) {
    limit = std::max(limit, budget.limit - std::max(claim.resource->FindHeadroom(),
                                                    ComputeSeekHeadroom(*claim.resource, rules_)));
  }
  // Most waiters need measured capacity too, and a link can be measured far below its limit.
  LoadUnits available_rate = budget.GetAvailableRate();
  if (rules_.priority == Priority::kAdmission && !claim.is_backup()) {
    available_rate -= claim.resource->SumClaimedLoad(WaiterKind::kPlay);
  }
  if (fits((needs_measurement ? std::min(available_rate, limit) : limit) - held))
    return std::nullopt;
  const ResourceId id = claim.resource->id;
  if (needs_measurement && available_rate < limit && fits(limit - held)) {
    unmeasured_loads_.emplace_back(id, load.FindPeak());
    return Shortage{RefusalReason::kUnmeasured, id};
  }
  return Shortage{claim.is_backup() ? RefusalReason::kNoBackup : RefusalReason::kNoCapacity, id,
                  FindWaiterReason(*claim.resource)};
}

bool CapacityCheck::MustLeaveViewerFloor(const LedgerResource& resource) const {
  if (!draft_.is_cache_fill() || !resource.is_link()) return false;
  int32_t other_fill_count = resource.cache_fill_count;
  // The fills of one copy count as one at their least speed, because its viewers need them all.
  const CachedCopy* copy =
      streams_.cache().FindCopy(stream_.title_version(), draft_.path.relay, draft_.cohort);
  const Rate min_rate = stream_.ladder[draft_.rendition()].mean_rate().ScaleBy(kMinFillSpeed);
  if (copy != nullptr && draft_.fill_rate <= min_rate) {
    for (const PlannedStream* fill : copy->fills) {
      other_fill_count -= streams_.GetEntry(fill->id).UsesLink(resource);
    }
  }
  return other_fill_count > 0;
}

PlacementFailure CapacityCheck::CheckPrimary(const Claim& claim) {
  LedgerResource& resource = *claim.resource;
  const ResourceBudget& budget = resource.budget;
  const Shortage shortage{RefusalReason::kNoCapacity, resource.id,
                          FindClosure(budget, rules_, ledger_.now())};
  if (shortage.closure || &resource == rules_.avoided_link) return shortage;
  const bool is_relieved = rules_.relieved_link && &resource == &rules_.relieved_link->link();
  const bool is_backlogged = budget.is_saturated || ledger_.now() < budget.backlogged_until;
  const LoadUnits viewer_floor =
      MustLeaveViewerFloor(resource)
          ? ledger_.scale().ConvertLoad(stream_.ladder[0].mean_rate().count())
          : 0;
  if (!is_relieved && !is_backlogged &&
      FitsUpperBounds(claim, bounds_[claim.load] + viewer_floor)) {
    return std::nullopt;
  }

  const SlotLoad& load = GetLoad(claim.load).GetPrimary(claim.load);
  const ClaimedLoad replaced = FindReplacedLoad(resource);
  const SlotLoad& former = *replaced.primary;
  ResourceLedger& sum = resource.GetLoad();
  // Overlapping links can be overcommitted together, and a change may then relieve all of them.
  if (rules_.relieved_link && resource.is_link() && former.floor() > 0 &&
      (is_relieved || resource.FindOvercommitment() > 0)) {
    const ResourceLedger& total = is_relieved ? rules_.relieved_link->load() : sum;
    if (total.SumSquaredExcess(load, former, budget.limit) <
        total.SumSquaredExcess(former, former, budget.limit)) {
      return std::nullopt;
    }
    if (is_relieved) return shortage;
  }
  if (rules_.keeps_floor_limit && !FitsFloorLimit(resource, load, former, 0) &&
      !FitsFloorLimit(
          resource, load, former,
          -ledger_.scale().ConvertLoad(SumStoppableFillRate(streams_, resource).count()))) {
    return shortage;
  }
  if (rules_.can_wait && resource.is_link() && !FitsFloorAfterDrop(resource, load, former)) {
    return shortage;
  }
  if (rules_.priority == Priority::kForced) {
    return sum.FitsFloor(load, former, budget.limit) ? PlacementFailure() : shortage;
  }
  if (budget.is_saturated && rules_.priority == Priority::kAdmission) {
    return Shortage{RefusalReason::kUnmeasured, resource.id};
  }
  if (is_backlogged && FindMaxDifference(load, former) > 0) return shortage;

  const bool is_urgent = rules_.priority >= Priority::kUrgent;
  if (!is_urgent &&
      !FitsFloorLimit(resource, load, former, viewer_floor + SumClaimsAhead(resource).floor)) {
    return Shortage{RefusalReason::kNoCapacity, resource.id, FindWaiterReason(resource)};
  }
  SpareRule spare{.covers_any_failure = !is_urgent};
  if (rules_.priority == Priority::kUrgent) {
    spare.failed_node = rules_.avoided_node ? rules_.avoided_node : ledger_.FindFailedRelay();
    if (spare.failed_node) spare.failed_node = ledger_.GetFailureKey(*spare.failed_node);
  }
  return CheckCapacities(claim, load.peaks, [&](LoadUnits capacity) {
    return sum.FitsLoad(load, replaced, capacity, spare);
  });
}

PlacementFailure CapacityCheck::CheckBackup(const Claim& claim) {
  LedgerResource& resource = *claim.resource;
  if (&resource == rules_.avoided_backup_link &&
      (claim.part != PathPart::kOrigin || draft_.has_uncached_backup)) {
    return Shortage{RefusalReason::kNoBackup, resource.id};
  }
  // No other choice of a backup avoids this claim, and backups are optional for an urgent change.
  // An overcommitted link has no spare, with or without the change.
  if (claim.part == PathPart::kOrigin && !draft_.has_uncached_backup &&
      (rules_.priority >= Priority::kUrgent ||
       (rules_.relieved_link && &resource == &rules_.relieved_link->link()))) {
    return std::nullopt;
  }
  // On a closed resource, a new stream's backup may share the spare but not enlarge it.
  const bool is_closed = IsClosedToBackups(resource.budget, rules_, ledger_.now());
  const bool has_primary = claim.load == LoadKind::kRefetch;
  const LoadUnits peak = bounds_[claim.load] + (has_primary ? bounds_[LoadKind::kFetch] : 0);
  if (!is_closed && FitsUpperBounds(claim, peak)) return std::nullopt;

  const StreamLoad& load = GetLoad(claim.load);
  const ClaimedLoad claimed{has_primary ? &load.fetch : &kNoLoad, claim.failed_node,
                            &load.GetBackup(claim.load)};
  const ClaimedLoad replaced = FindReplacedLoad(resource);
  const LoadUnits max_capacity = resource.budget.limit - (is_closed ? resource.FindHeadroom() : 0);
  return CheckCapacities(
      claim, has_primary ? load.backup_send : *claimed.backup, [&](LoadUnits capacity) {
        return resource.GetLoad().FitsBackup(claimed, replaced, std::min(capacity, max_capacity));
      });
}

}  // namespace wavelength
