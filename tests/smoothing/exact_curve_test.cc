#include "smoothing/exact_curve.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "base/unit_text.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

// Calls visit(size, duration) for every run of consecutive frames.
void VisitWindows(const FrameIndex& index, const auto& visit) {
  for (size_t first = 0; first < index.frame_count(); ++first) {
    Bytes size;
    for (size_t last = first; last < index.frame_count(); ++last) {
      size += Bytes(index.frame_sizes[last]);
      visit(size, index.decode_times[last] - index.decode_times[first]);
    }
  }
}

RC_GTEST_PROP(ExactCurve, MinRateMatchesBruteForce, ()) {
  Random random = MakePropertyRandom();
  const FrameIndex index = DrawRandomLadder(random, *rc::gen::inRange(1, 150), 1, 9000)[0];
  const Bytes max_frame_size(std::ranges::max(index.frame_sizes));
  const Bytes buffer_size = max_frame_size + Bytes(random.DrawIndex(300'000));
  Rate expected;
  VisitWindows(index, [&](Bytes size, Duration duration) {
    if (size > buffer_size) expected = std::max(expected, (size - buffer_size) / duration);
  });
  RC_ASSERT(ComputeMinRate(index, buffer_size).value() == expected);
  RC_ASSERT_FALSE(ComputeMinRate(index, max_frame_size - 1_B).has_value());
}

}  // namespace
}  // namespace wavelength
