#include "smoothing/join_prefix.h"

#include <algorithm>

#include "smoothing/taut_string.h"

namespace wavelength {

std::optional<SchedulePoint> FindMeetingPoint(const HopSchedule& hop, SchedulePoint minimum,
                                              std::optional<Rate> max_rate) {
  for (size_t index = std::max<size_t>(hop.stored->FindPointAfter(minimum.time + hop.lead), 1);
       index + 1 < hop.stored->point_count(); ++index) {
    const SchedulePoint point = hop.GetStoredPoint(index);
    if (point.offset <= minimum.offset) continue;
    if (max_rate && ComputeSegmentRate(minimum, point) > *max_rate) continue;
    if (ComputeSegmentRate(hop.GetStoredPoint(index - 1), point) >
        ComputeSegmentRate(point, hop.GetStoredPoint(index + 1))) {
      return point;
    }
  }
  return std::nullopt;
}

void TruncateLowerBound(Polyline& lower, std::optional<SchedulePoint> meeting_point) {
  const SchedulePoint end = meeting_point ? *meeting_point
                                          : *std::ranges::lower_bound(lower, lower.back().offset,
                                                                      {}, &SchedulePoint::offset);
  lower.erase(std::ranges::lower_bound(lower, end.time, {}, &SchedulePoint::time), lower.end());
  lower.push_back(end);
}

Polyline ComputePrefix(const HopSchedule& hop, SchedulePoint start, PolylineView lower,
                       PolylineView upper) {
  const SchedulePoint end = lower.back();
  Polyline prefix = ComputeTautString(start, end, lower, upper);
  size_t index = hop.stored->FindPointAfter(end.time + hop.lead);
  while (index >= 2 && prefix.size() >= 2 && prefix.back() == hop.GetStoredPoint(index - 1) &&
         prefix.end()[-2] == hop.GetStoredPoint(index - 2)) {
    prefix.pop_back();
    --index;
  }
  return prefix;
}

}  // namespace wavelength
