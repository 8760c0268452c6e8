#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace wavelength {

// The nearest-rank percentile, for `per_mille` from 1 to 1000; zero without samples. Reorders
// `samples`.
template <typename T>
T ComputePercentile(std::vector<T>& samples, int per_mille) {
  if (samples.empty()) return T{};
  const auto sample =
      samples.begin() + MultiplyDivideCeil(std::ssize(samples), per_mille, 1000) - 1;
  std::ranges::nth_element(samples, sample);
  return *sample;
}

inline double ComputePercentileMs(std::vector<Duration>& latencies, int per_mille) {
  return static_cast<double>(ComputePercentile(latencies, per_mille).count()) / 1000;
}

}  // namespace wavelength
