#include "smoothing/join_prefix.h"

#include <algorithm>

#include "smoothing/taut_string.h"

namespace wavelength {
namespace {

// Removes the bends of at most one byte that rounded bounds leave in a straight segment.
void MergeCollinearSegments(Polyline& points) {
  size_t size = 1;
  for (size_t index = 1; index < points.size(); ++index) {
    const SchedulePoint point = points[index];
    if (index + 1 < points.size()) {
      const Bytes bend =
          point.offset - InterpolateOffset(points[size - 1], points[index + 1], point.time);
      if (bend >= 0_B && bend <= kRoundingMargin) continue;
    }
    points[size++] = point;
  }
  points.resize(size);
}

}  // namespace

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
  MergeCollinearSegments(prefix);
  return prefix;
}

}  // namespace wavelength
