#pragma once

#include <optional>

#include "admission/ledger/backup_ledger.h"

namespace wavelength {

// What must stay free on a resource besides its reserved load.
struct SpareRule {
  bool covers_any_failure = true;
  std::optional<NodeIndex> failed_node;  // Otherwise only this node's backup load, if any.
};

inline const SlotLoad kNoLoad;

// The loads of one stream on one resource.
struct ClaimedLoad {
  LoadUnits GetBackup(std::optional<NodeIndex> node, size_t block) const {
    return node == failed_node ? backup->GetBlock(block) : 0;
  }

  const SlotLoad* primary = &kNoLoad;
  NodeIndex failed_node = kNoNode;
  const BlockLoad* backup = &kNoLoad.peaks;
};

// Upper bounds of the load on a resource. A demand is the reserved load plus the spare.
struct LoadBounds {
  LoadUnits floor = 0;
  LoadUnits peak_load = 0;
  LoadUnits peak_demand = 0;
  LoadUnits imminent_demand = 0;    // Within this block and the next.
  LoadUnits peak_floor_excess = 0;  // The most by which the varying floors exceed `floor`.
};

struct PeakSlot {
  Duration delay{};  // After the present slot.
  LoadUnits load = 0;
};

// The reserved and the backup load of one link or buffer, from the present on.
class ResourceLedger {
 public:
  // Every load passed to the other methods must have been computed for the same time.
  void AdvanceTo(LedgerTime now) {
    if (now >= slot_end_) AdvanceSlot(now);
  }

  // `sign` is 1 or -1.
  void AddLoad(const SlotLoad& load, int sign);
  // Returns the new sum for that node in the next block.
  LoadUnits AddBackup(NodeIndex failed_node, const BlockLoad& load, int sign);
  // Takes the time and the reserved load of `other`, and none of its backups.
  void CopyReservedLoad(const ResourceLedger& other);
  const SlotLoad& reserved() const { return reserved_; }

  // The checks assume that a stream gives up `replaced`, which is in the ledger. They ignore the
  // times at which its load does not grow.
  // True if the reserved load with `load`, and the spare, are within `capacity`.
  bool FitsLoad(const SlotLoad& load, const ClaimedLoad& replaced, LoadUnits capacity,
                const SpareRule& rule);
  // True if the load after a failure of load.failed_node is within `capacity`.
  bool FitsBackup(const ClaimedLoad& load, const ClaimedLoad& replaced, LoadUnits capacity);
  // True if the sum of the floors, with `load` for `replaced`, is within `capacity`.
  bool FitsFloor(const SlotLoad& load, const SlotLoad& replaced, LoadUnits capacity) const;
  // An upper bound of the time until the varying floors stay within `capacity`, or have ended.
  Duration FindFloorDelay(LoadUnits capacity) const;
  // The sum over all slots of the squared excess over `capacity`, with `load` for `replaced`.
  double SumSquaredExcess(const SlotLoad& load, const SlotLoad& replaced, LoadUnits capacity) const;

  // True if the reserved load, which includes `load`, is within `capacity` wherever `load` exceeds
  // `former`.
  bool FitsIncrease(const SlotLoad& load, const SlotLoad& former, LoadUnits capacity) const;
  // True if the reserved load and the spare are within `capacity` at all times.
  bool FitsWithSpare(LoadUnits capacity, const SpareRule& rule = {});

  LoadUnits GetPresentLoad() const { return reserved_.GetSlot(present_slot_); }
  // The highest reserved load at any time.
  LoadUnits peak_load() const { return peak_load_; }
  // The first slot with the highest load, of those at least `min_delay` after the present one.
  PeakSlot FindPeakSlot(Duration min_delay) const { return FindPeakSlots(min_delay, 1).front(); }
  // The same for each of the `max_count` highest blocks, in descending order of load.
  std::vector<PeakSlot> FindPeakSlots(Duration min_delay, size_t max_count) const;
  // The highest reserved load plus spare within this block and the next. The result is an upper
  // bound, and exact if it exceeds `exact_above`.
  LoadUnits FindImminentDemand(LoadUnits exact_above);
  LoadUnits FindPresentSpare() { return backups_.ComputeSpare(0); }
  // An upper bound of the reserved load plus spare at any time.
  LoadUnits FindPeakDemand();
  // Makes the bounds of the spare exact.
  void RecomputeSpare() { backups_.ComputeSpare(backups_.spare_bound().excess.size()); }
  // The same within one block.
  LoadUnits BoundDemand(size_t block) const {
    return reserved_.peaks.GetBlock(block) + backups_.spare_bound().GetBlock(block);
  }
  LoadBounds ComputeBounds();

 private:
  LoadUnits BoundImminentDemand() const { return std::max(BoundDemand(0), BoundDemand(1)); }
  void AdvanceSlot(LedgerTime now);
  // A sufficient test that reads no series of this resource.
  bool FitsPeaks(LoadUnits added_peak, LoadUnits capacity);
  // The slots of `block` that are not past.
  auto ListSlots(size_t block) const;

  LedgerTime slot_end_{};
  std::optional<LoadUnits> cached_imminent_demand_;
  LoadUnits peak_load_ = 0;
  int64_t first_block_ = 0;
  size_t present_slot_ = 0;  // Within block 0.
  SlotLoad reserved_;
  SlotLoad varying_floors_;  // What the floors have above reserved_.floor().
  BackupLedger backups_;
};

}  // namespace wavelength
