#include "admission/load_series.h"

#include <algorithm>

namespace wavelength {

LoadUnits BlockLoad::FindPeak() const { return floor + FindMaximum(excess); }

void SlotLoad::ClearPastSlots(LedgerTime now) {
  if (excess.empty()) return;
  std::fill_n(excess.begin(), now % kBlockDuration / kSlotDuration, 0);
  ComputeBlockMaxima(excess, std::span(peaks.excess).first(1));
}

LoadUnits FindMaximum(std::span<const LoadUnits> values) {
  LoadUnits maximum = 0;
  for (const LoadUnits value : values) maximum = std::max(maximum, value);
  return maximum;
}

void AddSeries(std::span<const LoadUnits> values, int sign, std::span<LoadUnits> sums) {
  for (size_t i = 0; i < values.size(); ++i) sums[i] += sign * values[i];
}

void RaiseSeries(LoadUnits floor, std::span<const LoadUnits> excess, std::span<LoadUnits> maxima) {
  const size_t common_size = std::min(excess.size(), maxima.size());
  for (size_t i = 0; i < common_size; ++i) maxima[i] = std::max(maxima[i], floor + excess[i]);
  for (size_t i = common_size; i < maxima.size(); ++i) maxima[i] = std::max(maxima[i], floor);
}

void ComputeBlockMaxima(std::span<const LoadUnits> slots, std::span<LoadUnits> maxima) {
  for (size_t i = 0; i < maxima.size(); ++i) {
    maxima[i] = std::ranges::max(slots.subspan(i * kSlotsPerBlock, kSlotsPerBlock));
  }
}

void ComputeBlockMinima(std::span<const LoadUnits> slots, std::span<LoadUnits> minima) {
  for (size_t i = 0; i < minima.size(); ++i) {
    minima[i] = std::ranges::min(slots.subspan(i * kSlotsPerBlock, kSlotsPerBlock));
  }
}

LoadUnits FindMaxDifference(const SlotLoad& first, const SlotLoad& second) {
  const size_t common_size = std::min(first.excess.size(), second.excess.size());
  LoadUnits difference =
      FindMaximum(std::span(first.peaks.excess).subspan(common_size / kSlotsPerBlock));
  for (size_t i = 0; i < common_size; ++i) {
    difference = std::max(difference, first.excess[i] - second.excess[i]);
  }
  return std::max(0, difference + first.floor() - second.floor());
}

}  // namespace wavelength
