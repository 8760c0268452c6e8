#pragma once

#include <array>
#include <optional>

#include "admission/ledger/ledger.h"

namespace wavelength {

// What filling one byte of buffer adds to a reserved schedule, in bits per second. The buffer is
// filled again after each start and seek, about every 400 s.
inline constexpr double kPrefetchRatePerByte = 8.0 / 400;

// The relative value of a link's capacity in each block of the next minutes. A link admits streams
// until its fullest block is full, so rate is expensive in the blocks near that peak and almost
// free in the others. See journal/admission-tuning.md.
class LinkPrice {
 public:
  // Empty if the link has so much headroom that its peak does not matter yet. The result is a copy.
  static std::optional<LinkPrice> Create(Ledger& ledger, ResourceId link);

  // The mean rate of `schedule` in bits per second, with the prices as weights, for a stream whose
  // clock is now at `clock`.
  double ComputeWeightedRate(const StoredSchedule& schedule, Duration clock) const;

 private:
  static constexpr size_t kBlockCount = 64;

  LinkPrice(const BlockLoad& load, LoadUnits limit, LedgerTime now);

  // The sum of the weights up to `time` after the start of block 0.
  double SumWeights(Duration time) const;

  Duration elapsed_time_;  // Since the start of block 0.
  std::array<double, kBlockCount + 1> weight_sums_{};
};

}  // namespace wavelength
