#pragma once

#include <algorithm>
#include <deque>

#include "base/units.h"

namespace wavelength {

// Replays a growing total later than it was sampled. The delay can change between samples.
class DelayedTotal {
 public:
  // Returns the delayed total at `now`, which is interpolated between samples.
  Bytes AddSample(Bytes total, Duration delay, Instant now) {
    samples_.push_back(
        {samples_.empty() ? now : std::max(now + delay, samples_.back().time), total});
    while (samples_.size() > 1 && samples_[1].time <= now) samples_.pop_front();
    Sample& first = samples_.front();
    if (samples_.size() > 1) {
      const double fraction =
          ToSeconds(now - first.time) / ToSeconds(samples_[1].time - first.time);
      first = {now, first.total + (samples_[1].total - first.total).ScaleBy(fraction)};
    }
    return first.total;
  }

 private:
  struct Sample {
    Instant time;
    Bytes total;
  };

  std::deque<Sample> samples_;  // Only the first is in the past.
};

}  // namespace wavelength
