#include "checker/sample_series.h"

#include <algorithm>

#include "base/vectorized.h"

namespace wavelength {

WL_VECTORIZED int64_t AddSamples(std::span<const int64_t> samples, int sign,
                                 std::span<int64_t> sums) {
  int64_t peak = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    const int64_t sum = sums[index] + (sign > 0 ? samples[index] : -samples[index]);
    sums[index] = sum;
    peak = std::max(peak, sum);
  }
  return peak;
}

WL_VECTORIZED int64_t FindMaxSample(std::span<const int64_t> samples) {
  int64_t peak = 0;
  for (const int64_t sample : samples) peak = std::max(peak, sample);
  return peak;
}

WL_VECTORIZED int64_t FindMaxSampleSum(std::span<const int64_t> first,
                                       std::span<const int64_t> second) {
  int64_t peak = 0;
  for (size_t index = 0; index < first.size(); ++index) {
    const int64_t sum = first[index] + second[index];
    peak = std::max(peak, sum);
  }
  return peak;
}

}  // namespace wavelength
