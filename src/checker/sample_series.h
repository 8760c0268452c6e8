#pragma once

#include <cstdint>
#include <span>

// The loops over a resource's samples, which take most of a large check's time. A function with two
// series requires equal sizes.
namespace wavelength {

// Adds `sign`, which is 1 or -1, times `samples`. Returns the highest of the sums, and at least 0.
int64_t AddSamples(std::span<const int64_t> samples, int sign, std::span<int64_t> sums);

// These two return at least 0.
int64_t FindMaxSample(std::span<const int64_t> samples);
int64_t FindMaxSampleSum(std::span<const int64_t> first, std::span<const int64_t> second);

}  // namespace wavelength
