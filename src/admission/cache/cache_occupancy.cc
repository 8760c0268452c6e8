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

std::span<const Bytes> CacheOccupancy::GetFutureExcesses(LedgerTime now) const {
  const int64_t past_count = now / kWindowSizeInterval - first_interval_;
  return std::span(excesses_).subspan(std::min(past_count, std::ssize(excesses_)));
}

Bytes CacheOccupancy::ComputePeakSize(LedgerTime now, const CacheOccupancy& added) const {
  std::span<const Bytes> longer = GetFutureExcesses(now);
  std::span<const Bytes> shorter = added.GetFutureExcesses(now);
  if (longer.size() < shorter.size()) std::swap(longer, shorter);
  Bytes excess;
  for (size_t index = 0; index < longer.size(); ++index) {
    excess = std::max(excess, longer[index] + (index < shorter.size() ? shorter[index] : 0_B));
  }
  return final_size_ + added.final_size_ + excess;
}

}  // namespace wavelength
