#include "admission/ledger/load_series.h"

#include <algorithm>

#include "base/vectorized.h"

namespace wavelength {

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

WL_VECTORIZED void ComputeBlockMaxima(std::span<const LoadUnits> slots,
                                      std::span<LoadUnits> maxima) {
  for (size_t block = 0; block < maxima.size(); ++block) {
    const LoadUnits* values = slots.data() + block * kSlotsPerBlock;
    LoadUnits maximum = 0;
    for (int i = 0; i < kSlotsPerBlock; ++i) maximum = std::max(maximum, values[i]);
    maxima[block] = maximum;
  }
}

WL_VECTORIZED void SubtractBlockMinima(std::span<const LoadUnits> slots,
                                       std::span<LoadUnits> blocks) {
  for (size_t block = 0; block < std::min(blocks.size(), slots.size() / kSlotsPerBlock); ++block) {
    const LoadUnits* values = slots.data() + block * kSlotsPerBlock;
    LoadUnits minimum = blocks[block];
    for (int i = 0; i < kSlotsPerBlock; ++i) minimum = std::min(minimum, values[i]);
    blocks[block] -= minimum;
  }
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
