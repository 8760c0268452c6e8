#include "admission/ledger/load_series.h"

#include <algorithm>
#include <cstring>
#include <utility>

// Compiles a function for each vector width, and selects one at load time. ThreadSanitizer's
// runtime is not initialized by then.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define WL_VECTORIZED [[gnu::target_clones("avx512f", "avx2", "default")]]
#else
#define WL_VECTORIZED
#endif

namespace wavelength {
namespace {

// Blocks are reduced in groups of one for each lane, which takes 14 shuffles instead of 32.
constexpr size_t kLaneCount = 8;
using Lanes [[gnu::vector_size(kLaneCount * sizeof(LoadUnits))]] = LoadUnits;
static_assert(kSlotsPerBlock == 2 * kLaneCount);

// How far ahead of an addition its sums are prefetched.
constexpr size_t kPrefetchBlockCount = 48;

// These helpers are inlined so that they use the instruction set of their WL_VECTORIZED caller.
// Vectors are passed by reference, because their calling convention depends on that set.
[[gnu::always_inline]] inline void AssignMaximum(const Lanes& first, const Lanes& second,
                                                 Lanes& result) {
  result = first > second ? first : second;
}

// In each half of `result`: the maxima of adjacent lanes of that half of `first`, then of `second`.
[[gnu::always_inline]] inline void ReducePairs(const Lanes& first, const Lanes& second,
                                               Lanes& result) {
  AssignMaximum(__builtin_shufflevector(first, second, 0, 2, 8, 10, 4, 6, 12, 14),
                __builtin_shufflevector(first, second, 1, 3, 9, 11, 5, 7, 13, 15), result);
}

// Reduces kBlockCount blocks to 4 / kBlockCount lanes each, in each half of `result`.
template <size_t kBlockCount>
[[gnu::always_inline]] inline void ReduceBlocks(const LoadUnits* slots, Lanes& result) {
  Lanes first;
  Lanes second;
  if constexpr (kBlockCount == 1) {
    std::memcpy(&first, slots, sizeof first);
    std::memcpy(&second, slots + kLaneCount, sizeof second);
    AssignMaximum(first, second, result);
  } else {
    ReduceBlocks<kBlockCount / 2>(slots, first);
    ReduceBlocks<kBlockCount / 2>(slots + kBlockCount / 2 * kSlotsPerBlock, second);
    ReducePairs(first, second, result);
  }
}

[[gnu::always_inline]] inline void WriteBlockMaxima(const LoadUnits* slots, size_t block_count,
                                                    LoadUnits* maxima) {
  size_t block = 0;
  for (; block + kLaneCount <= block_count; block += kLaneCount) {
    Lanes first;
    Lanes second;
    ReduceBlocks<kLaneCount / 2>(slots + block * kSlotsPerBlock, first);
    ReduceBlocks<kLaneCount / 2>(slots + (block + kLaneCount / 2) * kSlotsPerBlock, second);
    AssignMaximum(__builtin_shufflevector(first, second, 0, 1, 2, 3, 8, 9, 10, 11),
                  __builtin_shufflevector(first, second, 4, 5, 6, 7, 12, 13, 14, 15), first);
    std::memcpy(maxima + block, &first, sizeof first);
  }
  for (; block < block_count; ++block) {
    const LoadUnits* values = slots + block * kSlotsPerBlock;
    LoadUnits maximum = 0;
    for (int i = 0; i < kSlotsPerBlock; ++i) maximum = std::max(maximum, values[i]);
    maxima[block] = maximum;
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

WL_VECTORIZED void RaiseSeries(LoadUnits floor, std::span<const LoadUnits> excess,
                               std::span<LoadUnits> maxima) {
  const size_t common_size = std::min(excess.size(), maxima.size());
  for (size_t i = 0; i < common_size; ++i) maxima[i] = std::max(maxima[i], floor + excess[i]);
  for (size_t i = common_size; i < maxima.size(); ++i) maxima[i] = std::max(maxima[i], floor);
}

WL_VECTORIZED void ComputeBlockMaxima(std::span<const LoadUnits> slots,
                                      std::span<LoadUnits> maxima) {
  WriteBlockMaxima(slots.data(), maxima.size(), maxima.data());
}

WL_VECTORIZED void AddSlotExcess(const SlotLoad& load, int sign, SlotLoad& sum) {
  const size_t block_count = load.peaks.excess.size();
  const LoadUnits* __restrict values = load.excess.data();
  LoadUnits* __restrict sums = sum.excess.data();
  size_t prefetched_count = 0;
  for (size_t first = 0; first < block_count; first += kLaneCount) {
    const size_t end = std::min(first + kLaneCount, block_count);
    for (; prefetched_count < std::min(end + kPrefetchBlockCount, block_count);
         ++prefetched_count) {
      __builtin_prefetch(sums + prefetched_count * kSlotsPerBlock);
    }
    for (size_t i = first * kSlotsPerBlock; i < end * kSlotsPerBlock; ++i) {
      sums[i] += sign * values[i];
    }
    WriteBlockMaxima(sums + first * kSlotsPerBlock, end - first, &sum.peaks.excess[first]);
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

WL_VECTORIZED void WriteSteps(std::span<const LoadStep> steps, std::span<LoadUnits> slots) {
  // Whole runs avoid a branch on the length of most steps; the next step overwrites the surplus.
  LoadUnits* written_end = slots.data();
  for (const auto [first_slot, end_slot, value] : steps) {
    LoadUnits* run = std::exchange(written_end, slots.data() + end_slot);
    do {
      for (int i = 0; i < kStepRunLength; ++i) run[i] = value;
      run += kStepRunLength;
    } while (run < written_end);
  }
  std::fill_n(written_end, kStepRunLength, 0);
  for (const auto [first_slot, end_slot, value] : steps) {
    for (const int32_t slot : {first_slot, std::min(first_slot + 1, end_slot - 1)}) {
      slots[slot] = std::max(slots[slot], value);
    }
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
