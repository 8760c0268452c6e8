#include "smoothing/taut_string.h"

#include <algorithm>

namespace wavelength {
namespace {

enum class Side { kLower, kUpper };

// True if `point` is strictly on the wrong side of the line through `from` and `to`: above it for
// a point of the lower bound, and below it for one of the upper bound.
template <Side kSide>
bool IsObstacle(SchedulePoint point, SchedulePoint from, SchedulePoint to) {
  const __int128 point_height =
      __int128{(point.offset - from.offset).count()} * (to.time - from.time).count();
  const __int128 line_height =
      __int128{(to.offset - from.offset).count()} * (point.time - from.time).count();
  return kSide == Side::kLower ? point_height > line_height : point_height < line_height;
}

// The shortest path from the apex, which is *front, to the latest point of one bound, *back.
struct Chain {
  SchedulePoint* front;
  SchedulePoint* back;
};

// One step of the funnel algorithm. Appends to `path` the bends that `point` makes final.
template <Side kSide>
void AddPoint(SchedulePoint point, Chain& chain, Chain& opposite, Polyline& path) {
  while (chain.back != chain.front && !IsObstacle<kSide>(*chain.back, chain.back[-1], point)) {
    --chain.back;
  }
  if (chain.back == chain.front) {
    while (opposite.front != opposite.back &&
           IsObstacle<kSide>(point, opposite.front[0], opposite.front[1])) {
      *chain.front = *++opposite.front;
      path.push_back(*chain.front);
    }
  }
  *++chain.back = point;
}

PolylineView SelectPointsBetween(PolylineView points, Duration begin_time, Duration end_time) {
  return {std::ranges::upper_bound(points, begin_time, {}, &SchedulePoint::time),
          std::ranges::lower_bound(points, end_time, {}, &SchedulePoint::time)};
}

}  // namespace

Polyline ComputeTautString(SchedulePoint start, SchedulePoint end, PolylineView lower,
                           PolylineView upper) {
  lower = SelectPointsBetween(lower, start.time, end.time);
  upper = SelectPointsBetween(upper, start.time, end.time);
  // Each chain holds at most its bound, `start` and `end`.
  Polyline storage(lower.size() + upper.size() + 4, start);
  Chain lower_chain{storage.data(), storage.data()};
  Chain upper_chain{&storage[lower.size() + 2], &storage[lower.size() + 2]};
  Polyline path{start};

  auto next_upper = upper.begin();
  for (size_t index = 0; index <= lower.size(); ++index) {
    const SchedulePoint point = index < lower.size() ? lower[index] : end;
    for (; next_upper != upper.end() && next_upper->time < point.time; ++next_upper) {
      AddPoint<Side::kUpper>(*next_upper, upper_chain, lower_chain, path);
    }
    AddPoint<Side::kLower>(point, lower_chain, upper_chain, path);
  }
  AddPoint<Side::kUpper>(end, upper_chain, lower_chain, path);
  path.push_back(end);
  return path;
}

}  // namespace wavelength
