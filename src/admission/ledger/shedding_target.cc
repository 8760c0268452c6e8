#include "admission/ledger/shedding_target.h"

namespace wavelength {

// Each slot has its own share. With one allowance for all slots, every batch would defer into the
// same seconds, and the last batch would have to remove most of the lasting excess.
SheddingTarget::SheddingTarget(LedgerResource& link, double later_fraction, LedgerTime now)
    : link_(link), later_fraction_(later_fraction), now_(now), offset_(link.GetLoad().reserved()) {
  const auto compute_later_share = [&](LoadUnits load) {
    return static_cast<LoadUnits>(later_fraction * std::max(load - link.budget.limit, 0));
  };
  const LoadUnits floor = offset_.floor();
  offset_.peaks.floor = -compute_later_share(floor);
  for (LoadUnits& excess : offset_.excess) {
    excess = -compute_later_share(floor + excess) - offset_.floor();
  }
  offset_.ClearPastSlots(now);
  Update();
}

void SheddingTarget::AddBacklog(Duration drain_time) {
  const ResourceBudget& budget = link_.budget;
  const double fraction =
      (1 - later_fraction_) * ToSeconds(budget.queue_delay) / ToSeconds(drain_time);
  const size_t slot_count = (now_ % kBlockDuration + drain_time) / kSlotDuration + 1;
  ExtendSeries(offset_.peaks.excess, slot_count / kSlotsPerBlock + 1);
  ExtendSeries(offset_.excess, offset_.peaks.excess.size() * kSlotsPerBlock);
  for (LoadUnits& excess : std::span(offset_.excess).first(slot_count)) {
    excess += static_cast<LoadUnits>(fraction * budget.limit);
  }
  offset_.ClearPastSlots(now_);
  Update();
}

void SheddingTarget::Update() {
  load_.CopyReservedLoad(link_.GetLoad());
  load_.AddLoad(offset_, 1);
}

}  // namespace wavelength
