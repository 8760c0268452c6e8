#include "admission/ledger/load_series.h"

#include <algorithm>
#include <cstring>

#include "base/vectorized.h"

namespace wavelength {
namespace {

constexpr size_t kLaneCount = kSlotsPerBlock / 2;
using Lanes = LoadUnits __attribute__((vector_size(kLaneCount * sizeof(LoadUnits))));

// Calls store(block, value) with the maximum or the minimum of each block. Transposing eight blocks
// takes a third of the shuffles that reducing each by itself does.
template <bool kFindsMaximum>
[[gnu::always_inline]] inline void ReduceBlocks(const LoadUnits* slots, size_t block_count,
                                                auto store) {
  // A vector is passed by reference, because its calling convention differs between the clones.
  const auto combine = [](const Lanes& left, const Lanes& right, Lanes& result) {
    result = kFindsMaximum ? (left > right ? left : right) : (left < right ? left : right);
  };
  const auto fold_pairs = [&](const Lanes& left, const Lanes& right, Lanes& result) {
    combine(__builtin_shufflevector(left, right, 0, 2, 8, 10, 4, 6, 12, 14),
            __builtin_shufflevector(left, right, 1, 3, 9, 11, 5, 7, 13, 15), result);
  };
  size_t block = 0;
  for (; block + kLaneCount <= block_count; block += kLaneCount) {
    Lanes rows[kLaneCount];  // NOLINT(modernize-avoid-c-arrays): std::array drops the attribute.
#pragma GCC unroll 8
    for (size_t row = 0; row < kLaneCount; ++row) {
      Lanes low;
      Lanes high;
      std::memcpy(&low, slots + (block + row) * kSlotsPerBlock, sizeof low);
      std::memcpy(&high, slots + (block + row) * kSlotsPerBlock + kLaneCount, sizeof high);
      combine(low, high, rows[row]);
    }
#pragma GCC unroll 4
    for (size_t row = 0; row < 4; ++row) fold_pairs(rows[2 * row], rows[2 * row + 1], rows[row]);
    fold_pairs(rows[0], rows[1], rows[0]);
    fold_pairs(rows[2], rows[3], rows[1]);
    combine(__builtin_shufflevector(rows[0], rows[1], 0, 1, 2, 3, 8, 9, 10, 11),
            __builtin_shufflevector(rows[0], rows[1], 4, 5, 6, 7, 12, 13, 14, 15), rows[0]);
    std::array<LoadUnits, kLaneCount> values{};
    std::memcpy(values.data(), &rows[0], sizeof values);
    for (size_t row = 0; row < kLaneCount; ++row) store(block + row, values[row]);
  }
  for (; block < block_count; ++block) {
    const LoadUnits* values = slots + block * kSlotsPerBlock;
    LoadUnits value = values[0];
    for (int i = 0; i < kSlotsPerBlock; ++i) {
      value = kFindsMaximum ? std::max(value, values[i]) : std::min(value, values[i]);
    }
    store(block, value);
  }
}

}  // namespace

LoadUnits BlockLoad::FindPeak() const { return floor + FindMaximum(excess); }

void SlotLoad::ClearPastSlots(LedgerTime now) {
  if (excess.empty()) return;
  std::fill_n(excess.begin(), now % kBlockDuration / kSlotDuration, 0);
  ComputeBlockMaxima(excess, std::span(peaks.excess).first(1));
}

WL_VECTORIZED LoadUnits FindMaximum(std::span<const LoadUnits> values) {
  LoadUnits maximum = 0;
  for (const LoadUnits value : values) maximum = std::max(maximum, value);
  return maximum;
}

WL_VECTORIZED void AddSeries(std::span<const LoadUnits> values, int sign,
                             std::span<LoadUnits> sums) {
  for (size_t i = 0; i < values.size(); ++i) sums[i] += sign * values[i];
}

WL_VECTORIZED void AddFloorSeries(const SlotLoad& load, int sign, std::span<LoadUnits> sums) {
  // The compiler can prove that `sums` does not overlap a local copy of the factors.
  const SlotLoad factors{.peaks = {.floor = load.floor()},
                         .floor_fraction = load.floor_fraction,
                         .max_floor_excess = load.max_floor_excess};
  const std::span values(load.excess);
  for (size_t i = 0; i < values.size(); ++i)
    sums[i] += sign * factors.ComputeFloorExcess(values[i]);
}

WL_VECTORIZED void RaiseSeries(LoadUnits floor, std::span<const LoadUnits> excess,
                               std::span<LoadUnits> maxima) {
  const size_t common_size = std::min(excess.size(), maxima.size());
  for (size_t i = 0; i < common_size; ++i) maxima[i] = std::max(maxima[i], floor + excess[i]);
  for (size_t i = common_size; i < maxima.size(); ++i) maxima[i] = std::max(maxima[i], floor);
}

[[gnu::flatten]] WL_VECTORIZED void ComputeBlockMaxima(std::span<const LoadUnits> slots,
                                                       std::span<LoadUnits> maxima) {
  ReduceBlocks</*kFindsMaximum=*/true>(
      slots.data(), maxima.size(),
      [&](size_t block, LoadUnits maximum) { maxima[block] = std::max(maximum, 0); });
}

[[gnu::flatten]] WL_VECTORIZED void SubtractBlockMinima(std::span<const LoadUnits> slots,
                                                        std::span<LoadUnits> blocks) {
  ReduceBlocks</*kFindsMaximum=*/false>(slots.data(),
                                        std::min(blocks.size(), slots.size() / kSlotsPerBlock),
                                        [&](size_t block, LoadUnits minimum) {
                                          blocks[block] = std::max(blocks[block] - minimum, 0);
                                        });
}

WL_VECTORIZED LoadUnits FindPeakSum(const BlockLoad& first, const BlockLoad& second) {
  const size_t common_size = std::min(first.excess.size(), second.excess.size());
  LoadUnits excess = std::max(FindMaximum(std::span(first.excess).subspan(common_size)),
                              FindMaximum(std::span(second.excess).subspan(common_size)));
  for (size_t i = 0; i < common_size; ++i) {
    excess = std::max(excess, first.excess[i] + second.excess[i]);
  }
  return std::max(0, first.floor + second.floor + excess);
}

WL_VECTORIZED LoadUnits FindMaxDifference(const SlotLoad& first, const SlotLoad& second) {
  const size_t common_size = std::min(first.excess.size(), second.excess.size());
  LoadUnits difference =
      FindMaximum(std::span(first.peaks.excess).subspan(common_size / kSlotsPerBlock));
  for (size_t i = 0; i < common_size; ++i) {
    difference = std::max(difference, first.excess[i] - second.excess[i]);
  }
  return std::max(0, difference + first.floor() - second.floor());
}

}  // namespace wavelength
