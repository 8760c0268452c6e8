#pragma once

#include <algorithm>

#include "protocol/timing.h"

namespace wavelength {

// Tells a lasting delay of the leader's decisions from a single pause, such as a takeover.
class LastingDelayDetector {
 public:
  // Shorter delays are ignored.
  static constexpr Duration kMinDelay = kStartTolerance / 2;
  // A delay is lasting once samples have exceeded kMinDelay for this long, and until none has for
  // this long.
  static constexpr Duration kWindow = 1s;

  void AddSample(Duration delay, Instant now) {
    if (delay <= kMinDelay) return;
    if (last_time_ <= now - kWindow) first_time_ = now;
    // The samples of one log batch have the same time.
    delay_ = now == last_time_ ? std::max(delay_, delay) : delay;
    last_time_ = now;
  }

  // The latest sample over kMinDelay, or 0 if the delay is not lasting.
  Duration GetDelay(Instant now) const {
    return last_time_ > now - kWindow && last_time_ - first_time_ >= kWindow ? delay_ : 0s;
  }

 private:
  Instant first_time_;
  Instant last_time_ = Instant::min();
  Duration delay_{};
};

}  // namespace wavelength
