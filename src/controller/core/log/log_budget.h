#pragma once

#include <algorithm>

#include "base/units.h"

namespace wavelength {

// A token bucket for entries of the log, so that a flood of calls cannot push older events out of
// the audit archive.
template <int kRefillIntervalMs>
class LogBudget {
 public:
  static constexpr int kBurstSize = 25'000;
  static constexpr Duration kRefillInterval = 1ms * kRefillIntervalMs;

  bool HasToken(Instant now) const {
    return full_time_ <= now + (kBurstSize - 1) * kRefillInterval;
  }
  void TakeToken(Instant now) { full_time_ = std::max(full_time_, now) + kRefillInterval; }
  bool IsFull(Instant now) const { return full_time_ <= now; }

 private:
  Instant full_time_ = Instant::min();
};

}  // namespace wavelength
