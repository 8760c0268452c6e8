#pragma once

#include "admission/placement/placement.h"

namespace wavelength {

// The outcome of a series of checks.
struct FitResult {
  PlacementFailure failure;  // The worst so far: kUnmeasured is better than any other reason.

  bool fits_limit() const { return !failure || failure->reason == RefusalReason::kUnmeasured; }
  // Returns fits_limit(), so that calls can be chained with &&.
  bool MergeFailure(const PlacementFailure& next) {
    if (next && fits_limit()) failure = next;
    return fits_limit();
  }
};

// True if streams of a higher priority are waiting for the resource.
bool IsClosed(const ResourceBudget& budget, const PlacementRules& rules, LedgerTime now);

// The part of a link that a change under `rules` must leave free for seeks and resumes.
LoadUnits ComputeSeekHeadroom(const ResourceBudget& link, const PlacementRules& rules);

// The highest sum of floors that a link still carries after a drop of max_capacity_drop.
double ComputeFloorLimit(const AdmissionConfig& config, const ResourceBudget& link);

// Checks single loads against the capacity that a priority permits. `replaced` is the same stream's
// former load in the same role on the resource, or null. A load that fits only the limit is added
// to the link's probe demand.
class CapacityCheck {
 public:
  // The arguments must outlive this object.
  CapacityCheck(PlannerState& state, const PlacementRules& rules) : state_(state), rules_(rules) {}

  PlacementFailure CheckLoad(ResourceId id, const SlotLoad& load, const SlotLoad* replaced);
  PlacementFailure CheckBackup(ResourceId id, NodeIndex failed_node, const BlockLoad& load,
                               const BlockLoad* replaced);
  // A sufficient test, from bounds alone, that `reservation` passes every check and leaves no
  // resource of its path nearly full.
  bool HasAmpleRoom(const Reservation& reservation);

 private:
  bool ExceedsFloorLimit(const ResourceBudget& link, LoadUnits floor_sum) const;
  PlacementFailure CheckCapacities(Shortage shortage, const BlockLoad& load, auto fits);

  PlannerState& state_;
  const PlacementRules& rules_;
};

}  // namespace wavelength
