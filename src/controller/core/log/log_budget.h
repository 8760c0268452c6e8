#pragma once

#include <algorithm>

#include "base/units.h"

namespace wavelength {

// A token bucket for entries of the log, so that a flood of calls cannot push older events out of
// the audit archive.
template <int kRefillIntervalMs, int kTokenCount = 25'000>
class LogBudget {
 public:
  static constexpr int kBurstSize = kTokenCount;
  static constexpr Duration kRefillInterval = 1ms * kRefillIntervalMs;

  bool HasToken(Instant now, int burst_size = kBurstSize) const {
    return full_time_ <= now + (burst_size - 1) * kRefillInterval;
  }
  // Takes the fraction 1 / `divisor` of a token.
  void TakeToken(Instant now, int divisor = 1) {
    full_time_ = std::max(full_time_, now) + kRefillInterval / divisor;
  }
  bool IsFull(Instant now) const { return full_time_ <= now; }

 private:
  Instant full_time_ = Instant::min();
};

}  // namespace wavelength
