#pragma once

#include <algorithm>

#include "base/units.h"

namespace wavelength {

// Spaces the requests of one stream that make the relay read from a new offset. No reservation
// covers those reads. A token bucket: `burst_count` start at once, and then one for each
// `interval`.
class RestartLimiter {
 public:
  RestartLimiter(Duration interval, int burst_count)
      : interval_(interval), max_credit_(interval * (burst_count - 1)) {}

  // Returns when the request may start. One that replaces a waiting request takes its turn.
  Instant ScheduleRestart(Instant now) {
    if (start_time_ > now) return start_time_;
    refill_time_ = std::max(refill_time_, now);
    start_time_ = std::max(refill_time_ - max_credit_, now);
    refill_time_ += interval_;
    return start_time_;
  }

  void Refill() { start_time_ = refill_time_ = Instant::min(); }

 private:
  const Duration interval_;
  const Duration max_credit_;
  Instant start_time_ = Instant::min();
  Instant refill_time_ = Instant::min();  // When the bucket is full again.
};

}  // namespace wavelength
