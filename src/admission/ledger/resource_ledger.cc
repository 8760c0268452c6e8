#include "admission/ledger/resource_ledger.h"

#include <algorithm>
#include <ranges>

namespace wavelength {
namespace {

// True if `is_acceptable` holds for each block in which the three loads sum to more than
// `capacity`. The block after the longest load stands for all later ones.
bool CheckFullBlocks(const BlockLoad& reserved, const BlockLoad& spare, const BlockLoad& load,
                     LoadUnits capacity, auto is_acceptable) {
  const size_t last_block =
      std::max({reserved.excess.size(), spare.excess.size(), load.excess.size()});
  for (size_t block = 0; block <= last_block; ++block) {
    const LoadUnits sum = reserved.GetBlock(block) + spare.GetBlock(block) + load.GetBlock(block);
    if (sum > capacity && !is_acceptable(block)) return false;
  }
  return true;
}

}  // namespace

void ResourceLedger::AdvanceSlot(LedgerTime now) {
  if (const int64_t block_count = now / kBlockDuration - first_block_; block_count > 0) {
    first_block_ += block_count;
    DropFront(reserved_.peaks.excess, block_count);
    DropFront(reserved_.excess, block_count * kSlotsPerBlock);
    DropFront(varying_floors_.peaks.excess, block_count);
    DropFront(varying_floors_.excess, block_count * kSlotsPerBlock);
    backups_.AdvanceTo(first_block_);
    // A bound that backups have left behind would keep new streams off an idle resource.
    backups_.ComputeSpare(1);
  }
  present_slot_ = now % kBlockDuration / kSlotDuration;
  slot_end_ = now - now % kSlotDuration + kSlotDuration;
  reserved_.ClearPastSlots(now);
  varying_floors_.ClearPastSlots(now);
  cached_imminent_demand_.reset();
  peak_load_ = reserved_.peaks.FindPeak();
}

void ResourceLedger::AddLoad(const SlotLoad& load, int sign) {
  cached_imminent_demand_.reset();
  reserved_.peaks.floor += sign * load.floor();
  const auto update_sum = [&](SlotLoad& sum, auto add_series) {
    ExtendSeries(sum.excess, load.excess.size());
    ExtendSeries(sum.peaks.excess, load.peaks.excess.size());
    add_series(sum.excess);
    ComputeBlockMaxima(sum.excess, std::span(sum.peaks.excess).first(load.peaks.excess.size()));
  };
  update_sum(reserved_, [&](auto& slots) { AddSeries(load.excess, sign, slots); });
  peak_load_ = reserved_.peaks.FindPeak();
  if (load.max_floor_excess > 0) {
    update_sum(varying_floors_, [&](auto& slots) { AddFloorSeries(load, sign, slots); });
  }
}

void ResourceLedger::CopyReservedLoad(const ResourceLedger& other) {
  slot_end_ = other.slot_end_;
  first_block_ = other.first_block_;
  present_slot_ = other.present_slot_;
  reserved_ = other.reserved_;
  cached_imminent_demand_.reset();
  peak_load_ = other.peak_load_;
}

LoadUnits ResourceLedger::AddBackup(NodeIndex failed_node, const BlockLoad& load, int sign) {
  cached_imminent_demand_.reset();
  backups_.AddLoad(failed_node, load, sign);
  return backups_.GetLoad(failed_node).GetBlock(1);
}

bool ResourceLedger::FitsPeaks(LoadUnits added_peak, LoadUnits capacity) {
  return peak_load_ + backups_.peak_spare_bound() + added_peak <= capacity;
}

auto ResourceLedger::ListSlots(size_t block) const {
  return std::views::iota(std::max(present_slot_, block * kSlotsPerBlock),
                          (block + 1) * kSlotsPerBlock);
}

bool ResourceLedger::FitsLoad(const SlotLoad& load, const ClaimedLoad& replaced, LoadUnits capacity,
                              const SpareRule& rule) {
  if (FitsPeaks(load.peaks.FindPeak(), capacity)) return true;
  const BlockLoad* spare = &backups_.spare_bound();
  if (!rule.covers_any_failure) {
    spare = rule.failed_node ? &backups_.GetLoad(*rule.failed_node) : &kNoLoad.peaks;
  }
  return CheckFullBlocks(reserved_.peaks, *spare, load.peaks, capacity, [&](size_t block) {
    LoadUnits max_spare = std::numeric_limits<LoadUnits>::max();
    for (const size_t slot : ListSlots(block)) {
      const LoadUnits added = load.GetSlot(slot) - replaced.primary->GetSlot(slot);
      if (added > 0) max_spare = std::min(max_spare, capacity - reserved_.GetSlot(slot) - added);
    }
    if (spare->GetBlock(block) - replaced.GetBackup(rule.failed_node, block) <= max_spare) {
      return true;
    }
    return rule.covers_any_failure && max_spare >= 0 &&
           backups_.ComputeSpareWithout(block, replaced.failed_node,
                                        replaced.backup->GetBlock(block)) <= max_spare;
  });
}

bool ResourceLedger::FitsBackup(const ClaimedLoad& load, const ClaimedLoad& replaced,
                                LoadUnits capacity) {
  const BlockLoad& primary = load.primary->peaks;
  if (FitsPeaks(primary.FindPeak() + load.backup->FindPeak(), capacity)) return true;
  BlockLoad sum{primary.floor + load.backup->floor, load.backup->excess};
  ExtendSeries(sum.excess, primary.excess.size());
  AddSeries(primary.excess, 1, sum.excess);
  const BlockLoad& others = backups_.GetLoad(load.failed_node);
  return CheckFullBlocks(reserved_.peaks, others, sum, capacity, [&](size_t block) {
    const LoadUnits added = sum.GetBlock(block) - replaced.GetBackup(load.failed_node, block);
    if (added <=
        (replaced.failed_node == load.failed_node ? replaced.primary->peaks.GetBlock(block) : 0)) {
      return true;
    }
    return std::ranges::all_of(ListSlots(block), [&](size_t slot) {
      const LoadUnits reserved = reserved_.GetSlot(slot) - replaced.primary->GetSlot(slot);
      return reserved + others.GetBlock(block) + added <= capacity;
    });
  });
}

bool ResourceLedger::FitsFloor(const SlotLoad& load, const SlotLoad& replaced,
                               LoadUnits capacity) const {
  const auto compute_floor = [](const SlotLoad& stream, LoadUnits stream_load) {
    return stream.floor() + stream.ComputeFloorExcess(stream_load - stream.floor());
  };
  capacity -= reserved_.floor();
  const size_t last_block = std::max(varying_floors_.peaks.excess.size(), load.peaks.excess.size());
  for (size_t block = 0; block <= last_block; ++block) {
    const LoadUnits max_added = compute_floor(load, load.peaks.GetBlock(block)) - replaced.floor();
    if (max_added <= 0 || varying_floors_.peaks.GetBlock(block) + max_added <= capacity) continue;
    for (const size_t slot : ListSlots(block)) {
      const LoadUnits added =
          compute_floor(load, load.GetSlot(slot)) - compute_floor(replaced, replaced.GetSlot(slot));
      if (added > 0 && varying_floors_.GetSlot(slot) + added > capacity) return false;
    }
  }
  return true;
}

Duration ResourceLedger::FindFloorDelay(LoadUnits capacity) const {
  const LoadUnits max_excess = std::max(capacity - reserved_.floor(), 0);
  const std::vector<LoadUnits>& peaks = varying_floors_.peaks.excess;
  const auto last = std::ranges::find_if(peaks | std::views::reverse,
                                         [&](LoadUnits peak) { return peak > max_excess; });
  return (last.base() - peaks.begin()) * kBlockDuration;
}

double ResourceLedger::SumSquaredExcess(const SlotLoad& load, const SlotLoad& replaced,
                                        LoadUnits capacity) const {
  double sum = 0;
  CheckFullBlocks(reserved_.peaks, kNoLoad.peaks, load.peaks, capacity, [&](size_t block) {
    int64_t block_sum = 0;
    for (const size_t slot : ListSlots(block)) {
      const int64_t excess =
          reserved_.GetSlot(slot) - replaced.GetSlot(slot) + load.GetSlot(slot) - capacity;
      if (excess > 0) block_sum += excess * excess;
    }
    sum += static_cast<double>(block_sum);
    return true;
  });
  return sum;
}

bool ResourceLedger::FitsIncrease(const SlotLoad& load, const SlotLoad& former,
                                  LoadUnits capacity) const {
  return CheckFullBlocks(
      reserved_.peaks, kNoLoad.peaks, kNoLoad.peaks, capacity, [&](size_t block) {
        return std::ranges::all_of(ListSlots(block), [&](size_t slot) {
          return load.GetSlot(slot) <= former.GetSlot(slot) || reserved_.GetSlot(slot) <= capacity;
        });
      });
}

bool ResourceLedger::FitsWithSpare(LoadUnits capacity, const SpareRule& rule) {
  // FitsLoad checks only the slots to which something is added.
  return FitsLoad({.peaks = {.floor = 1}}, {}, capacity + 1, rule);
}

std::vector<PeakSlot> ResourceLedger::FindPeakSlots(Duration min_delay, size_t max_count) const {
  const auto search_rest_of_block = [&](size_t peak_slot) {
    for (size_t slot = peak_slot + 1; slot % kSlotsPerBlock != 0; ++slot) {
      if (reserved_.GetSlot(slot) > reserved_.GetSlot(peak_slot)) peak_slot = slot;
    }
    return PeakSlot{static_cast<int64_t>(peak_slot - present_slot_) * kSlotDuration,
                    reserved_.GetSlot(peak_slot)};
  };
  const size_t first_slot = present_slot_ + min_delay / kSlotDuration;
  std::vector<PeakSlot> peaks{search_rest_of_block(first_slot)};
  for (size_t block = first_slot / kSlotsPerBlock + 1; block < reserved_.peaks.excess.size();
       ++block) {
    const LoadUnits load = reserved_.peaks.GetBlock(block);
    if (peaks.size() == max_count) {
      if (load <= peaks.back().load) continue;
      peaks.pop_back();
    }
    peaks.insert(std::ranges::upper_bound(peaks, load, std::greater(), &PeakSlot::load),
                 search_rest_of_block(block * kSlotsPerBlock));
  }
  return peaks;
}

LoadUnits ResourceLedger::FindImminentDemand(LoadUnits exact_above) {
  if (cached_imminent_demand_) return *cached_imminent_demand_;
  if (BoundImminentDemand() > exact_above) backups_.ComputeSpare(1);
  return cached_imminent_demand_.emplace(BoundImminentDemand());
}

LoadBounds ResourceLedger::ComputeBounds() {
  return {reserved_.floor(), peak_load_, peak_load_ + backups_.peak_spare_bound(),
          BoundImminentDemand(), varying_floors_.peaks.FindPeak()};
}

LoadUnits ResourceLedger::FindPeakDemand() {
  // Bounds the effect of streams that have ended, without a full recomputation on every call.
  if (backups_.peak_spare_bound() > peak_load_) RecomputeSpare();
  return FindPeakSum(reserved_.peaks, backups_.spare_bound());
}

}  // namespace wavelength
