#include "smoothing/hop_schedule.h"

#include <algorithm>

#include "smoothing/frame_index.h"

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
  return std::max(prefix.back().offset,
                  stored->EvaluateOffset(std::min(clock, kMaxTitleDuration) + lead) + offset_shift);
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
