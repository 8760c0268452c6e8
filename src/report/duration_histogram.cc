#include "report/duration_histogram.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace wavelength {
namespace {

constexpr double kBucketRatio = 1.02;

}  // namespace

void DurationHistogram::AddSample(Duration duration) {
  const auto microseconds = static_cast<double>(std::max(duration, 1us).count());
  ++counts_[static_cast<int>(std::lround(std::log(microseconds) / std::log(kBucketRatio)))];
  ++sample_count_;
}

void DurationHistogram::AddHistogram(const DurationHistogram& other) {
  for (const auto& [index, count] : other.counts_) counts_[index] += count;
  sample_count_ += other.sample_count_;
}

Duration DurationHistogram::EstimatePercentile(int per_mille) const {
  WL_CHECK(sample_count_ > 0);
  int64_t rank = MultiplyDivideCeil(sample_count_, per_mille, 1000);
  auto bucket = counts_.begin();
  for (; rank > bucket->second; ++bucket) rank -= bucket->second;
  constexpr double kMaxMicroseconds = 1e18;
  return Duration(std::llround(std::min(std::pow(kBucketRatio, bucket->first), kMaxMicroseconds)));
}

}  // namespace wavelength
