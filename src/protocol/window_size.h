#pragma once

#include <algorithm>
#include <string_view>

#include "base/units.h"

// How much of a cache window its relay keeps at each time. The size follows the title's scenes, so
// that the windows of one relay share the space for their most demanding ones.
namespace wavelength {

// A window has one size for each such interval of its cohort's clock.
inline constexpr Duration kWindowSizeInterval = 16s;
// A size is stored in one byte, as a multiple of the window's largest size over this.
inline constexpr int64_t kWindowSizeDenominator = 255;

// `cohort_clock` is the time since the start of the cohort. The first and the last element of
// `fractions` hold for all earlier and later times, and without any the size is always `max_size`.
inline Bytes GetWindowSize(Bytes max_size, std::string_view fractions, Duration cohort_clock) {
  if (fractions.empty()) return max_size;
  const int64_t index =
      std::clamp<int64_t>(cohort_clock / kWindowSizeInterval, 0, std::ssize(fractions) - 1);
  const int64_t numerator = std::max<int64_t>(static_cast<uint8_t>(fractions[index]), 1);
  return Bytes((max_size.count() * numerator + kWindowSizeDenominator - 1) /
               kWindowSizeDenominator);
}

}  // namespace wavelength
