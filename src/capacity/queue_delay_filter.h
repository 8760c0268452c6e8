#pragma once

#include <deque>

#include "base/units.h"

namespace wavelength {

// Derives the queueing delay of one direction of a path from timestamps of two unsynchronized
// clocks. Their offset and the propagation delay are both part of the least recent difference.
class QueueDelayFilter {
 public:
  // Longer than a queue lasts, and short enough for a clock drift of 500 ppm.
  static constexpr Duration kBaselineWindow = 10s;

  // `clock_difference` is a message's arrival time minus its send time. Returns its queueing delay.
  Duration AddSample(Duration clock_difference, Instant now) {
    while (!minima_.empty() && minima_.back().clock_difference >= clock_difference)
      minima_.pop_back();
    minima_.push_back({now, clock_difference});
    while (now - minima_.front().time > kBaselineWindow) minima_.pop_front();
    return clock_difference - minima_.front().clock_difference;
  }

 private:
  struct Sample {
    Instant time;
    Duration clock_difference;
  };

  std::deque<Sample> minima_;  // Ascending in both fields.
};

}  // namespace wavelength
