#pragma once

#include "admission/ledger/ledger_resource.h"

namespace wavelength {

// The load of an overcommitted link that one batch must bring within its limit: a copy of the
// reserved load, without the share of the excess that later batches remove.
class SheddingTarget {
 public:
  // `link` must outlive this object, and the ledger's time must not advance meanwhile.
  SheddingTarget(LedgerResource& link, double later_fraction, LedgerTime now);

  // Adds the load that transfers this batch's share of the link's queue within `drain_time`.
  void AddBacklog(Duration drain_time);
  // Call it after a change to the link's reservations.
  void Update();

  LedgerResource& link() const { return link_; }
  const ResourceLedger& load() const { return load_; }
  // By how much the peak load from `horizon` after the present on exceeds the limit.
  LoadUnits FindExcess(Duration horizon = 0s) const {
    return load_.FindPeakSlot(horizon).load - link_.budget.limit;
  }

 private:
  LedgerResource& link_;
  const double later_fraction_;
  const LedgerTime now_;
  SlotLoad offset_;  // Only its floor and slots are used.
  ResourceLedger load_;
};

}  // namespace wavelength
