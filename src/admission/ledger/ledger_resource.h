#pragma once

#include "admission/ledger/ledger_updater.h"
#include "base/prefetch.h"

namespace wavelength {

// The capacity of one resource, and the claims on it that are not reservations.
struct ResourceBudget {
  LoadUnits measured = 0;
  LoadUnits limit = 0;
  LoadUnits held = 0;  // The sum of the CapacityHolds.
  // Kept free for seeks ahead of unfinished cache fills.
  LoadUnits seek_reserve = 0;

  // Until then, free capacity is kept for streams that have priority over new admissions.
  LedgerTime closed_until = LedgerTime::min();
  // The arrival of the oldest request that is queued for this origin link. Later ones must wait.
  LedgerTime first_arrival_time = LedgerTime::max();
  // Until then, the limit has fallen too recently for an upgrade.
  LedgerTime hold_down_until = LedgerTime::min();
  LoadUnits limit_at_hold_down = 0;
  // How long the bytes that the node had handed to the link at its last report delay later ones.
  Duration queue_delay{};
  // Until then, the backlog of a deep drop needs all of the rate that is not reserved.
  LedgerTime backlogged_until = LedgerTime::min();
  // When the measurement last fell, or a change with priority over admissions last added load.
  LedgerTime capacity_lost_at = LedgerTime::min();

  // The load of recent requests that fitted only the limit.
  LoadUnits unmeasured_demand = 0;
  LedgerTime unmeasured_demand_until = LedgerTime::min();
};

// One link or buffer. While it has deferred updates, its series belong to the updater's worker, and
// every method but GetLoad answers from upper bounds unless the resource is nearly full.
class LedgerResource {
 public:
  explicit LedgerResource(LedgerUpdater& updater) : updater_(updater) {}

  // Waits for the deferred updates. The result is valid until the ledger's next update or advance.
  ResourceLedger& GetLoad() {
    if (deferred_count_ > 0) updater_.FinishUpdates();
    bounds_expiry_.reset();
    load_.AdvanceTo(updater_.now());
    return load_;
  }

  LoadBounds GetBounds() {
    if (deferred_count_ == 0 && updater_.now() >= bounds_expiry_) {
      SetBounds(GetLoad().ComputeBounds(), updater_.now());
    }
    return {bounds_.floor + deferred_peak_, bounds_.peak_load + deferred_peak_,
            bounds_.peak_demand + deferred_peak_, bounds_.imminent_demand + deferred_peak_};
  }

  // Above this demand the resource is nearly full, and decisions need its exact load.
  LoadUnits GetAmpleLimit() const { return budget.limit - budget.limit / 8; }

  // The capacity that neither reservations nor the spare need in the near future. Exact if small.
  LoadUnits FindHeadroom() {
    if (updater_.has_worker()) {
      const LoadUnits demand = GetBounds().imminent_demand;
      if (demand <= GetAmpleLimit()) return budget.limit - demand;
    }
    return budget.limit - GetLoad().FindImminentDemand(GetAmpleLimit());
  }

  // An upper bound of the peak of the reserved load. Exact if it exceeds the limit.
  LoadUnits FindPeakLoad() {
    // A peak only falls with time, so expired bounds suffice.
    const LoadUnits bound = bounds_.peak_load + deferred_peak_;
    return bounds_expiry_ && bound <= GetAmpleLimit() ? bound : GetLoad().FindPeakLoad();
  }
  // By how much the peak of the reserved load exceeds the limit; not positive if it does not.
  LoadUnits FindOvercommitment() { return FindPeakLoad() - budget.limit; }

  // An upper bound of the reserved load plus spare at any time.
  LoadUnits FindPeakDemand() {
    if (updater_.has_worker()) {
      const LoadBounds bounds = GetBounds();
      // A spare above the load may be left over from streams that have ended.
      if (bounds.peak_demand <= std::min(2 * bounds.peak_load, GetAmpleLimit())) {
        return bounds.peak_demand;
      }
    }
    return GetLoad().FindPeakDemand();
  }

  ResourceBudget budget;

 private:
  friend class LedgerUpdater;

  void SetBounds(const LoadBounds& bounds, LedgerTime time) {
    bounds_ = bounds;
    bounds_expiry_ = time - time % kSlotDuration + kSlotDuration;
  }
  void BeginUpdate(LoadUnits added_peak) {
    if (!bounds_expiry_) GetBounds();
    ++deferred_count_;
    deferred_peak_ += added_peak;
  }
  void EndUpdate(LoadUnits added_peak, const LoadBounds& bounds, LedgerTime time) {
    --deferred_count_;
    deferred_peak_ -= added_peak;
    SetBounds(bounds, time);
  }

  LedgerUpdater& updater_;
  int deferred_count_ = 0;
  LoadUnits deferred_peak_ = 0;              // The sum of the peaks that the deferred updates add.
  LoadBounds bounds_;                        // Before those updates.
  std::optional<LedgerTime> bounds_expiry_;  // Empty if load_ may have changed since bounds_.
  alignas(kCacheLineSize) ResourceLedger load_;
};

}  // namespace wavelength
