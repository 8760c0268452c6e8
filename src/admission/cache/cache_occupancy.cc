#include "admission/cache/cache_occupancy.h"

#include <algorithm>

namespace wavelength {

void CacheOccupancy::AddFill(const Reservation& fill, int sign, LedgerTime now) {
  const int64_t interval = now / kWindowSizeInterval;
  excesses_.erase(excesses_.begin(),
                  excesses_.begin() + std::min(interval - first_interval_, std::ssize(excesses_)));
  first_interval_ = interval;
  const LedgerTime final_time = fill.GetFinalBufferTime();
  const Bytes final_size = fill.GetBufferSize(final_time);
  final_size_ += final_size * sign;
  if (!fill.window_size_fractions) return;
  const int64_t count = final_time / kWindowSizeInterval - interval;
  excesses_.resize(std::max(count, std::ssize(excesses_)));
  for (int64_t index = 0; index < count; ++index) {
    excesses_[index] +=
        (fill.GetReservedBufferSize((interval + index) * kWindowSizeInterval) - final_size) * sign;
  }
}

Bytes CacheOccupancy::ComputePeakSize(LedgerTime now,
                                      std::span<const Reservation> added_fills) const {
  if (!added_fills.empty()) {
    CacheOccupancy sum = *this;
    for (const Reservation& fill : added_fills) sum.AddFill(fill, 1, now);
    return sum.ComputePeakSize(now);
  }
  const int64_t past_count = now / kWindowSizeInterval - first_interval_;
  if (past_count >= std::ssize(excesses_)) return final_size_;
  return final_size_ + std::max(std::ranges::max(std::span(excesses_).subspan(past_count)), 0_B);
}

}  // namespace wavelength
