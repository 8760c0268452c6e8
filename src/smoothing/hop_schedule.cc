#include "smoothing/hop_schedule.h"

#include <algorithm>

namespace wavelength {

size_t HopSchedule::FindFirstStoredIndex() const {
  if (GetEndPoint() == prefix.back()) return stored->point_count();
  return stored->FindPointAfter(prefix.back().time + lead);
}

SchedulePoint HopSchedule::GetEndPoint() const {
  const SchedulePoint last_stored = GetStoredPoint(stored->point_count() - 1);
  return prefix.back().offset >= last_stored.offset ? prefix.back() : last_stored;
}

Bytes HopSchedule::EvaluateOffset(Duration clock) const {
  if (clock <= prefix.back().time) return EvaluatePolyline(prefix, clock);
  if (const SchedulePoint end = GetEndPoint(); clock >= end.time) return end.offset;
  const size_t next = stored->FindPointAfter(clock + lead);
  return InterpolateOffset(GetStoredPoint(next - 1), GetStoredPoint(next), clock);
}

Rate HopSchedule::ComputeMaxRate() const {
  return std::max(ComputePeakRate(prefix), stored->curve_rate());
}

Polyline HopSchedule::ListPoints(Duration end_time) const {
  Polyline points = prefix;
  for (size_t index = FindFirstStoredIndex();
       index < stored->point_count() && points.back().time < end_time; ++index) {
    points.push_back(GetStoredPoint(index));
  }
  return points;
}

}  // namespace wavelength
