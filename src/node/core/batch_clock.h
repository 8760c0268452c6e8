#pragma once

#include <atomic>
#include <optional>

#include "base/units.h"

namespace wavelength {

// When a relay's workers release their routine media. Thread-safe.
class BatchClock {
 public:
  struct Timing {
    Instant cycle_origin;  // A batch begins at each multiple of kBatchCycle after it.
    Duration spread{};     // The time over which the steps of a batch are distributed.
  };

  void SetTiming(Timing timing) {
    spread_.store(timing.spread, std::memory_order_relaxed);
    cycle_origin_.store(timing.cycle_origin, std::memory_order_relaxed);
  }

  // Absent if the relay sends no batches.
  std::optional<Timing> GetTiming() const {
    const Instant origin = cycle_origin_.load(std::memory_order_relaxed);
    if (origin == Instant::max()) return std::nullopt;
    return Timing{origin, spread_.load(std::memory_order_relaxed)};
  }

 private:
  std::atomic<Instant> cycle_origin_{Instant::max()};
  std::atomic<Duration> spread_{};
};

}  // namespace wavelength
