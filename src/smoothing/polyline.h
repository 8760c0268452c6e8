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

// The time at which a rising segment reaches `offset`, which is within it, rounded down.
inline Duration InterpolateTime(SchedulePoint from, SchedulePoint to, Bytes offset) {
  return from.time +
         Duration(MultiplyDivideFloor((to.time - from.time).count(), (offset - from.offset).count(),
                                      (to.offset - from.offset).count()));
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

// Adds a point at `time`, rounded up, unless there is one. Returns its index.
size_t InsertPoint(Polyline& polyline, Duration time);

// The part from `begin_time`, with a point there that is rounded up.
Polyline ClipPolyline(Polyline polyline, Duration begin_time);

// The pointwise minimum. Where the arguments cross, it is up to 1 us late and 1 byte low.
Polyline ComputeLowerEnvelope(PolylineView first, PolylineView second);

// Raises the part below `offset` to that offset.
Polyline RaisePolyline(Polyline polyline, Bytes offset);

Polyline ShiftPolyline(Polyline polyline, Duration time_shift, Bytes offset_shift);

// True if `lower` exceeds `upper` nowhere.
bool IsNeverAbove(PolylineView lower, PolylineView upper);

}  // namespace wavelength
