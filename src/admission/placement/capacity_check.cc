#include "admission/placement/capacity_check.h"

namespace wavelength {

namespace {

// Enough for the startup of one or two streams on a large link; see journal/admission-tuning.md.
constexpr double kSeekHeadroomFraction = 0.004;

}  // namespace

LoadUnits ComputeSeekHeadroom(const ResourceBudget& link, const PlacementRules& rules) {
  const auto headroom =
      static_cast<LoadUnits>(kSeekHeadroomFraction * link.limit) + link.seek_reserve;
  if (rules.priority == Priority::kAdmission) return headroom;
  return rules.priority <= Priority::kChange && !rules.is_lowest_rendition ? headroom / 3 : 0;
}

double ComputeFloorLimit(const AdmissionConfig& config, const ResourceBudget& link) {
  // The rest is for the error of the new estimate, and for the frames before each stream's switch.
  constexpr double kMaxFloorFractionAfterDrop = 0.9;
  return kMaxFloorFractionAfterDrop * (1 - config.max_capacity_drop) * link.limit;
}

bool IsClosed(const ResourceBudget& budget, const PlacementRules& rules, LedgerTime now) {
  return rules.priority == Priority::kAdmission &&
         (now < budget.closed_until || budget.first_arrival_time < rules.arrival_time);
}

PlacementFailure CapacityCheck::CheckCapacities(Shortage shortage, const BlockLoad& load,
                                                auto fits) {
  const ResourceBudget& budget = state_.ledger.GetResource(*shortage.resource).budget;
  const bool needs_measurement = rules_.priority <= Priority::kUpgrade;
  const bool is_link = shortage.resource->kind != ResourceKind::kBuffer;
  const LoadUnits limit = budget.limit - (is_link ? ComputeSeekHeadroom(budget, rules_) : 0);
  if (fits(needs_measurement ? std::min(budget.measured, limit) - budget.held : limit))
    return std::nullopt;
  if (needs_measurement && budget.measured < limit && fits(limit - budget.held)) {
    state_.ledger.AddUnmeasuredDemand(*shortage.resource, load.FindPeak());
    shortage.reason = RefusalReason::kUnmeasured;
  }
  return shortage;
}

bool CapacityCheck::ExceedsFloorLimit(const ResourceBudget& link, LoadUnits floor_sum) const {
  const LoadUnits seek_floors = ComputeSeekHeadroom(link, rules_) / 2;
  return floor_sum + seek_floors > ComputeFloorLimit(state_.config, link);
}

PlacementFailure CapacityCheck::CheckLoad(ResourceId id, const SlotLoad& load,
                                          const SlotLoad* replaced) {
  if (load.floor() == 0 || rules_.priority == Priority::kForced) return std::nullopt;
  LedgerResource& resource = state_.ledger.GetResource(id);
  const Shortage shortage{RefusalReason::kNoCapacity, id};
  if (IsClosed(resource.budget, rules_, state_.now())) return shortage;
  if (id == rules_.relieved_link && replaced != nullptr) {
    if (resource.GetLoad().ReducesExcess(load, *replaced, resource.budget.limit))
      return std::nullopt;
    return shortage;
  }
  if (state_.now() < resource.budget.backlogged_until &&
      (replaced == nullptr || FindMaxDifference(load, *replaced) > 0)) {
    return shortage;
  }

  const bool is_urgent = rules_.priority >= Priority::kUrgent;
  const bool adds_floor = replaced == nullptr || load.floor() > replaced->floor();
  if (!is_urgent && adds_floor && id.kind != ResourceKind::kBuffer &&
      ExceedsFloorLimit(resource.budget, resource.GetLoad().reserved().floor() + load.floor())) {
    return shortage;
  }
  SpareRule spare{.covers_any_failure = !is_urgent};
  if (rules_.priority == Priority::kUrgent) {
    spare.failed_node = rules_.avoided_node ? rules_.avoided_node : state_.FindFailedRelay();
  }
  return CheckCapacities(shortage, load.peaks, [&](LoadUnits capacity) {
    return resource.GetLoad().FitsLoad(load, replaced, capacity, spare);
  });
}

PlacementFailure CapacityCheck::CheckBackup(ResourceId id, NodeIndex failed_node,
                                            const BlockLoad& load, const BlockLoad* replaced) {
  LedgerResource& resource = state_.ledger.GetResource(id);
  // On a closed resource, a new stream's backup may share the spare but not enlarge it.
  const bool is_closed =
      rules_.priority == Priority::kAdmission && state_.now() < resource.budget.closed_until;
  const LoadUnits max_capacity = resource.budget.limit - (is_closed ? resource.FindHeadroom() : 0);
  return CheckCapacities({RefusalReason::kNoBackup, id}, load, [&](LoadUnits capacity) {
    return resource.GetLoad().FitsBackup(failed_node, load, replaced,
                                         std::min(capacity, max_capacity));
  });
}

bool CapacityCheck::HasAmpleRoom(const Reservation& reservation) {
  const auto has_room = [&](LedgerResource& resource, ResourceKind kind, LoadUnits peak) {
    const ResourceBudget& budget = resource.budget;
    const LoadBounds bounds = resource.GetBounds();
    return !IsClosed(budget, rules_, state_.now()) &&
           bounds.peak_demand + peak + budget.held + ComputeSeekHeadroom(budget, rules_) <=
               std::min(budget.measured, resource.GetAmpleLimit()) &&
           (kind == ResourceKind::kBuffer || !ExceedsFloorLimit(budget, bounds.floor + peak));
  };
  const StreamPath& path = reservation.path;
  const auto ids = ListPathResources(path.relay, path.origin);
  const PathResources resources = state_.ledger.GetPathResources(path);
  const auto peaks = BoundPathLoads(reservation, state_.ledger.scale());
  for (size_t i = 0; i < ids.size(); ++i) {
    if (!has_room(*resources.primary[i], ids[i].kind, peaks[i]) ||
        !has_room(*resources.backup[i], ids[i].kind, peaks[i])) {
      return false;
    }
  }
  return true;
}

}  // namespace wavelength
