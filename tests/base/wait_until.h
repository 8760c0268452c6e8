#pragma once

#include <functional>
#include <thread>

#include "base/units.h"

namespace wavelength {

// Polls `condition`, and returns false if it does not hold within `timeout`.
[[nodiscard]] inline bool WaitUntil(const std::function<bool()>& condition,
                                    Duration timeout = 30s) {
  for (const Instant deadline = ReadClock() + timeout; !condition();) {
    if (ReadClock() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

}  // namespace wavelength
