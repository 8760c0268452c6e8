#include "smoothing/taut_string.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/unit_text.h"
#include "smoothing/sampled_taut_string.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

// Both bounds have a point at every second, and meet at the first and the last.
struct Bounds {
  Polyline lower;
  Polyline upper;
};

Bounds DrawBounds() {
  Random random = MakePropertyRandom();
  // Small steps give collinear points and bounds that touch.
  const uint64_t max_step = uint64_t{2} << random.DrawIndex(28);
  const uint64_t max_gap = max_step * (1 + random.DrawIndex(20));
  const int size = *rc::gen::inRange(2, 300);
  Bounds bounds;
  Bytes offset;
  for (int index = 0; index < size; ++index) {
    const Bytes gap(index == 0 || index == size - 1 ? 0 : random.DrawIndex(max_gap));
    bounds.lower.push_back({index * 1s, offset});
    bounds.upper.push_back({index * 1s, offset + gap});
    offset += Bytes(random.DrawIndex(max_step));
  }
  return bounds;
}

// A feasible path is the shortest exactly if its rate rises only at the upper bound and falls only
// at the lower bound.
void AssertIsTautString(PolylineView path, const Bounds& bounds) {
  for (size_t index = 0; index < bounds.lower.size(); ++index) {
    const Bytes offset = EvaluatePolyline(path, bounds.lower[index].time);
    RC_ASSERT(offset >= bounds.lower[index].offset);
    RC_ASSERT(offset <= bounds.upper[index].offset);
  }
  for (size_t index = 1; index + 1 < path.size(); ++index) {
    const auto [time, offset] = path[index];
    const Rate rate_before = ComputeSegmentRate(path[index - 1], path[index]);
    const Rate rate_after = ComputeSegmentRate(path[index], path[index + 1]);
    if (rate_after > rate_before) RC_ASSERT(offset == EvaluatePolyline(bounds.upper, time));
    if (rate_after < rate_before) RC_ASSERT(offset == EvaluatePolyline(bounds.lower, time));
  }
}

RC_GTEST_PROP(TautString, FunnelIsOptimal, ()) {
  const Bounds bounds = DrawBounds();
  AssertIsTautString(
      ComputeTautString(bounds.lower.front(), bounds.lower.back(), bounds.lower, bounds.upper),
      bounds);
}

// Equal violations in every period unbalance the subdivision, so that it falls back to the funnel.
Bounds MakePeriodicBounds() {
  Bounds bounds;
  for (int index = 0; index <= 1200; ++index) {
    const Bytes offset(index / 2 * 100 + index % 2 * 90);
    bounds.lower.push_back({index * 1s, offset});
    bounds.upper.push_back({index * 1s, offset + Bytes(index % 1200 == 0 ? 0 : 10)});
  }
  return bounds;
}

RC_GTEST_PROP(TautString, SubdivisionIsOptimal, ()) {
  const Bounds bounds = *rc::gen::inRange(0, 10) == 1 ? MakePeriodicBounds() : DrawBounds();
  const auto list_offsets = [](PolylineView points) {
    std::vector<double> offsets;
    for (const SchedulePoint point : points) offsets.push_back(point.offset.count());
    return offsets;
  };
  AssertIsTautString(
      ComputeSampledTautString(list_offsets(bounds.lower), list_offsets(bounds.upper), 1s), bounds);
}

}  // namespace
}  // namespace wavelength
