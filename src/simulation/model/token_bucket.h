#pragma once

#include <algorithm>

#include "base/units.h"

namespace wavelength {

// The burst allowance of a shaper, as the time that its bytes take at the shaped rate.
class TokenBucket {
 public:
  void SetSize(Duration size) { size_ = size; }

  // Returns how long a transfer that begins at `start_time` occupies the link. `shaped_time` is its
  // duration without tokens.
  Duration ConsumeTokens(Duration shaped_time, Duration start_time) {
    if (size_ == 0us) return shaped_time;
    const Duration min_time = (shaped_time + 1us * (kPeakRateRatio - 1)) / kPeakRateRatio;
    full_time_ = std::max(full_time_, start_time) + shaped_time;
    return std::clamp(full_time_ - size_ - start_time, min_time, shaped_time);
  }

 private:
  static constexpr int kPeakRateRatio = 4;  // Of the medium's rate to the shaped rate.

  Duration size_{};
  Duration full_time_ = -1h;  // When all consumed tokens have been replaced.
};

}  // namespace wavelength
