#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace wavelength {

// The queue that a link has had throughout its last slots, which explains the delay of the paths
// across it. It ignores the short queue at the start of a batch, and a timestamp that another link
// has delayed. It follows a drop sooner than another link could be blamed for that.
class LastingDelay {
 public:
  void AddSlot(Duration delay) { delays_.at(slot_count_++ % delays_.size()) = delay; }
  Duration GetDelay() const { return std::ranges::min(delays_); }

 private:
  std::array<Duration, 5> delays_{};
  size_t slot_count_ = 0;
};

// The part of a path's `delay` that a LastingDelay of `known_delay` on the same path does not
// explain. That is a minimum, which the present queue can exceed by half.
constexpr Duration SubtractKnownDelay(Duration delay, Duration known_delay) {
  return std::max(delay - known_delay * 3 / 2, Duration());
}

}  // namespace wavelength
