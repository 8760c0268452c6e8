#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "admission/network_types.h"

// Load as a function of ledger time, and the array operations on it. Time is divided into slots,
// and slots are grouped into blocks. Element 0 of every series is the block of the present time.
namespace wavelength {

// Bits per second or bytes, divided by the ledger's unit.
using LoadUnits = int32_t;

inline constexpr Duration kSlotDuration = 1s;
inline constexpr int kSlotsPerBlock = 16;  // One cache line.
inline constexpr Duration kBlockDuration = kSlotsPerBlock * kSlotDuration;

// Converts amounts to LoadUnits, so that a load rounds up and a capacity down.
class LoadScale {
 public:
  // The unit is the least with which a link of `max_link_rate` fits kMaxUnits, within the bounds.
  explicit LoadScale(double byte_scale, Rate max_link_rate = {}) {
    const int64_t min_unit = std::max<int64_t>(1, std::llround(kMinUnit * byte_scale));
    unit_ = std::clamp(max_link_rate.count() / kMaxUnits + 1, min_unit, min_unit * kMaxUnitFactor);
  }

  // An exact multiple of the unit also rounds up, as the floating-point rates of segments do.
  LoadUnits ConvertLoad(int64_t amount) const {
    return amount > 0 ? ConvertCapacity(amount) + 1 : 0;
  }
  LoadUnits ConvertCapacity(int64_t amount) const {
    return static_cast<LoadUnits>(std::min(amount / unit_, kMaxUnits));
  }
  int64_t ConvertToAmount(int64_t units) const { return units * unit_; }

  // A sum of four such values does not overflow.
  static constexpr int64_t kMaxUnits = (1 << 29) - 1;

 private:
  // At byte_scale 1. A link then has up to 549 Gb/s, and a buffer 512 GiB.
  static constexpr int64_t kMinUnit = 1024;
  // A link then has up to 8.8 Tb/s. Each load rounds up, on average by 0.8% of 1 Mb/s.
  static constexpr int64_t kMaxUnitFactor = 16;

  int64_t unit_;
};

// A load with one value for each block: `floor` for ever, and `excess` on top of it.
struct BlockLoad {
  LoadUnits floor = 0;
  std::vector<LoadUnits> excess;

  LoadUnits GetBlock(size_t block) const {
    return floor + (block < excess.size() ? excess[block] : 0);
  }
  LoadUnits FindPeak() const;
};

// A load with one value for each slot. The excess of past slots is 0.
struct SlotLoad {
  BlockLoad peaks;                // The floor, and the highest excess within each block.
  std::vector<LoadUnits> excess;  // kSlotsPerBlock elements for each element of peaks.excess.

  // Of one stream with a varying floor: VaryingFloor::fraction, and its max_rate less floor().
  float floor_fraction = 0;
  LoadUnits max_floor_excess = 0;

  LoadUnits floor() const { return peaks.floor; }
  // By how much the varying floor exceeds floor() where the load exceeds it by `load_excess`.
  LoadUnits ComputeFloorExcess(LoadUnits load_excess) const {
    const auto scaled = static_cast<LoadUnits>(double{floor_fraction} * (floor() + load_excess));
    return std::min(std::max(scaled - floor(), 0), max_floor_excess);
  }
  LoadUnits GetSlot(size_t slot) const {
    return floor() + (slot < excess.size() ? excess[slot] : 0);
  }
  // Zeroes the excess of the slots of block 0 that end by `now`.
  void ClearPastSlots(LedgerTime now);
};

// Removes the first `count` elements, or all if there are fewer.
inline void DropFront(std::vector<LoadUnits>& series, int64_t count) {
  if (count > 0) series.erase(series.begin(), series.begin() + std::min(count, std::ssize(series)));
}

// Appends zeros up to `min_size` elements.
inline void ExtendSeries(std::vector<LoadUnits>& series, size_t min_size) {
  if (series.size() >= min_size) return;
  series.reserve(min_size);  // The longest title bounds the size, so doubling only wastes memory.
  series.resize(min_size);
}

// The greatest element, or 0.
LoadUnits FindMaximum(std::span<const LoadUnits> values);

// sums[i] += sign * values[i] for each element of `values`. `sign` is 1 or -1.
void AddSeries(std::span<const LoadUnits> values, int sign, std::span<LoadUnits> sums);

// sums[i] += sign * load.ComputeFloorExcess(load.excess[i]) for each slot of `load`.
void AddFloorSeries(const SlotLoad& load, int sign, std::span<LoadUnits> sums);

// Raises each maxima[i] to floor + excess[i], where `excess` continues with zeros.
void RaiseSeries(LoadUnits floor, std::span<const LoadUnits> excess, std::span<LoadUnits> maxima);

// Each element of the result is the maximum of the corresponding block of `slots`, which are not
// negative.
void ComputeBlockMaxima(std::span<const LoadUnits> slots, std::span<LoadUnits> maxima);

// Lowers each element of `blocks` by the minimum of the corresponding block of `slots`, down to 0.
void SubtractBlockMinima(std::span<const LoadUnits> slots, std::span<LoadUnits> blocks);

// The highest sum of the two loads in any block, or 0.
LoadUnits FindPeakSum(const BlockLoad& first, const BlockLoad& second);

// The most by which `first` exceeds `second` in any slot, or 0.
LoadUnits FindMaxDifference(const SlotLoad& first, const SlotLoad& second);

}  // namespace wavelength
