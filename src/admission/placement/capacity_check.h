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

// Why a change under `rules` must not use the resource, if so.
std::optional<ClosureReason> FindClosure(const ResourceBudget& budget, const PlacementRules& rules,
                                         LedgerTime now);

// The part of a resource that a change under `rules` must leave free for seeks and resumes.
LoadUnits ComputeSeekHeadroom(const LedgerResource& resource, const PlacementRules& rules);

// Checks the claims of a draft that would replace a stream's reservation against the capacity that
// a priority permits. It changes no load or budget. The loads are computed only for a claim that
// upper bounds cannot decide.
class CapacityCheck {
 public:
  // The arguments must outlive this object. `draft_load` is scratch space.
  CapacityCheck(Ledger& ledger, StreamTable& streams, const PlannedStream& stream,
                const Reservation& draft, const PlacementRules& rules, StreamLoad& draft_load);

  // Call it after a change to the draft's last hop.
  void UpdateSend();
  // Call it after a change to the draft's origin hop.
  void UpdateFetch();
  // Checks the claims that `part` of the draft's path adds to the earlier parts.
  PlacementFailure CheckPart(PathPart part);

  const SlotLoad& GetSendLoad() { return GetLoad(LoadKind::kSend).send; }
  // What the draft must leave free on `resource`, besides the spare and the holds.
  LoadUnits ComputeHeadroom(const LedgerResource& resource) const;
  ClaimedLoad FindReplacedLoad(const LedgerResource& resource);
  // The draft's load, or null if no check has needed it.
  const StreamLoad* FindLoad() { return has_send_load_ ? &GetLoad(LoadKind::kFetch) : nullptr; }
  // The loads that fitted a link's limit but not its measurement.
  const auto& unmeasured_loads() const { return unmeasured_loads_; }

 private:
  PlacementFailure CheckPrimary(const Claim& claim);
  PlacementFailure CheckBackup(const Claim& claim);
  bool ExceedsEmptyResource(const Claim& claim);
  // Several fills must not take the whole floor limit, or an idle link would admit nobody.
  bool MustLeaveViewerFloor(const LedgerResource& resource) const;
  WaiterClaim SumClaimsAhead(const LedgerResource& resource) const;
  // Names the waiters if a play fails beside them.
  std::optional<ClosureReason> FindWaiterReason(const LedgerResource& resource) const;
  bool NeedsMeasurement(const Claim& claim) const;
  // A sufficient test that `added_peak` fits. It does not wait for the ledger's worker.
  bool FitsUpperBounds(const Claim& claim, LoadUnits added_peak) const;
  bool ExceedsFloorLimit(const LedgerResource& resource, int64_t floor_sum) const;
  // What the draft adds to the sum of the mean floors on `resource`.
  LoadUnits ComputeAddedFloor(const LedgerResource& resource, const SlotLoad& load,
                              const SlotLoad& former) const;
  // Whether the floors, at their means and at each time, leave `reserve` of the floor limit free.
  bool FitsFloorLimit(LedgerResource& resource, const SlotLoad& load, const SlotLoad& former,
                      int64_t reserve) const;
  // Whether the link could still lose max_capacity_drop with the floor at the draft's position.
  bool FitsFloorAfterDrop(LedgerResource& link, const SlotLoad& load, const SlotLoad& former) const;
  PlacementFailure CheckCapacities(const Claim& claim, const BlockLoad& load, auto fits);
  // The result has at least the load of `kind`.
  const StreamLoad& GetLoad(LoadKind kind);

  Ledger& ledger_;
  StreamTable& streams_;
  const PlannedStream& stream_;
  const Reservation& draft_;
  const PlacementRules& rules_;
  const ClaimList former_claims_;
  PeakBounds bounds_;
  StreamLoad& load_;
  bool has_send_load_ = false;
  bool has_fetch_load_ = false;
  std::vector<std::pair<ResourceId, LoadUnits>> unmeasured_loads_;
};

}  // namespace wavelength
