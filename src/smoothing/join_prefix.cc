#include "smoothing/join_prefix.h"

#include <algorithm>

#include "smoothing/taut_string.h"

namespace wavelength {
namespace {

// Removes the bends of at most one byte that rounded bounds leave in a straight segment. Each
// removed point is compared with the final segment, so that the errors do not add up.
void MergeCollinearSegments(Polyline& points) {
  size_t size = 1;
  auto first_removed = points.begin() + 1;
  for (auto point = first_removed; point != points.end(); ++point) {
    const auto next = point + 1;
    const auto is_on_segment = [&](SchedulePoint removed) {
      const Bytes bend = removed.offset - InterpolateOffset(points[size - 1], *next, removed.time);
      return bend >= 0_B && bend <= kRoundingMargin;
    };
    if (next != points.end() && std::all_of(first_removed, next, is_on_segment)) continue;
    points[size++] = *point;
    first_removed = next;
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
