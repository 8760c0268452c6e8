#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>

#include "base/units.h"

namespace wavelength {

// Percentiles of any number of durations, in at most 2,200 buckets that are each 2% wide.
class DurationHistogram {
 public:
  // A duration under 1 microsecond counts as that.
  void AddSample(Duration duration);
  void AddHistogram(const DurationHistogram& other);

  int64_t sample_count() const { return sample_count_; }
  // The nearest-rank percentile, within 1%. Requires a sample, and `per_mille` from 1 to 1000.
  Duration EstimatePercentile(int per_mille) const;

 private:
  boost::container::flat_map<int, int64_t> counts_;  // By the index of the bucket.
  int64_t sample_count_ = 0;
};

}  // namespace wavelength
