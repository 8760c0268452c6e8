#pragma once

#include <span>

#include "smoothing/polyline.h"

namespace wavelength {

// ComputeTautString for bounds with a whole number of bytes at every multiple of `interval`, from
// upper.front() to lower.back(). The bounds have the same size, at least 2.
//
// It subdivides recursively with vectorized scans. On video that is several times faster than
// ComputeTautString, to which it falls back if the subdivision is unbalanced; see
// journal/precomputation-speed.md.
Polyline ComputeSampledTautString(std::span<const double> lower, std::span<const double> upper,
                                  Duration interval);

}  // namespace wavelength
