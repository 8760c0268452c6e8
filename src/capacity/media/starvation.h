#pragma once

#include <deque>

#include "base/units.h"

namespace wavelength {

// How much of its recent CPU time a host has lost, in ascending order. Its queues, shapers and
// tunnels can stop with it, so its links then look slower than they are.
enum class StarvationLevel {
  kNone,    // Less than the error of a limit.
  kMild,    // Enough to imitate a small drop.
  kSevere,  // Enough to imitate the largest drop that P3 covers.
};

StarvationLevel ClassifyStarvation(double withheld_fraction);

// Measures the fraction of the time that a host withholds, from a total such as the kernel's steal
// time or the lateness of a thread's wakeups.
class StarvationMeter {
 public:
  void AddSample(Duration withheld_time, Instant now);

  // Of as long as the measurement of a drop takes, or of the last 2 s if that is more.
  double withheld_fraction() const { return samples_.empty() ? 0 : samples_.back().fraction; }
  // The greatest of those for as long as a backlog can outlast its cause.
  double FindPeakFraction() const;

 private:
  struct Sample {
    Instant time;
    Duration withheld_time;
    double fraction = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace wavelength
