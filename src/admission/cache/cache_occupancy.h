#pragma once

#include <span>
#include <vector>

#include "admission/stream.h"

namespace wavelength {

// The buffer that the cache fills of one relay reserve together, over time.
class CacheOccupancy {
 public:
  // `sign` is 1 or -1, and `now` never decreases.
  void AddFill(const Reservation& fill, int sign, LedgerTime now);
  // The most that they will reserve from `now` on, together with the fills of `added`.
  Bytes ComputePeakSize(LedgerTime now, const CacheOccupancy& added) const;

 private:
  std::span<const Bytes> GetFutureExcesses(LedgerTime now) const;

  Bytes final_size_;             // The sum of the sizes that the fills keep until their evictions.
  int64_t first_interval_ = 0;   // A ledger time over kWindowSizeInterval.
  std::vector<Bytes> excesses_;  // Above final_size_, for each interval from that one.
};

}  // namespace wavelength
