#pragma once

#include <span>
#include <vector>

#include "base/units.h"

namespace wavelength {

struct SchedulePoint {
  Duration time{};
  Bytes offset;

  bool operator==(const SchedulePoint&) const = default;
};

// A byte offset as a piecewise-linear function of time, constant before the first point and after
// the last. It has at least one point. Times strictly ascend and offsets never decrease.
using Polyline = std::vector<SchedulePoint>;
using PolylineView = std::span<const SchedulePoint>;

// The offset of the segment at `time`, which is within it, rounded down.
inline Bytes InterpolateOffset(SchedulePoint from, SchedulePoint to, Duration time) {
  return from.offset +
         Bytes(MultiplyDivideFloor((to.offset - from.offset).count(), (time - from.time).count(),
                                   (to.time - from.time).count()));
}

// The rate of the segment, rounded up.
inline Rate ComputeSegmentRate(SchedulePoint from, SchedulePoint to) {
  return (to.offset - from.offset) / (to.time - from.time);
}

// The offset at `time`, rounded down.
Bytes EvaluatePolyline(PolylineView polyline, Duration time);

// The last time, between the first and the last point, at which the polyline is at most `offset`.
// The time of the first point if there is none.
Duration FindLastTimeAtOffset(PolylineView polyline, Bytes offset);

// The highest rate of any segment.
Rate ComputePeakRate(PolylineView polyline);

// The part between two times, with a point at each.
Polyline ClipPolyline(PolylineView polyline, Duration begin_time, Duration end_time);

// The pointwise minimum. It is rounded down where the arguments cross.
Polyline ComputeLowerEnvelope(PolylineView first, PolylineView second);

// Raises the part below `offset` to that offset. It is rounded down where the two cross.
void RaisePolyline(Polyline& polyline, Bytes offset);

}  // namespace wavelength
