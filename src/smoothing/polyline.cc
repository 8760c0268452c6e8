#include "smoothing/polyline.h"

#include <algorithm>
#include <cmath>

namespace wavelength {
namespace {

size_t FindPointAfter(PolylineView polyline, Duration time) {
  return std::ranges::upper_bound(polyline, time, {}, &SchedulePoint::time) - polyline.begin();
}

// The unrounded offset at `time`, which is in the segment that ends at point `end_index`.
double EvaluateSegment(PolylineView polyline, size_t end_index, Duration time) {
  if (end_index == 0) return polyline.front().offset.count();
  if (end_index == polyline.size()) return polyline.back().offset.count();
  const SchedulePoint from = polyline[end_index - 1];
  const SchedulePoint to = polyline[end_index];
  const double fraction =
      static_cast<double>((time - from.time).count()) / (to.time - from.time).count();
  return from.offset.count() + (to.offset - from.offset).count() * fraction;
}

// Visits, in ascending order, each time at which either of two polylines has a point.
class PolylinePairCursor {
 public:
  PolylinePairCursor(PolylineView first, PolylineView second) : first_(first), second_(second) {}

  bool is_at_end() const { return time() == Duration::max(); }
  Duration time() const { return std::min(first_time(), second_time()); }
  bool is_at_first_point() const { return first_time() == time(); }
  bool is_at_second_point() const { return second_time() == time(); }

  // For a time between the previous one visited and the current one.
  double EvaluateFirst(Duration time) const { return EvaluateSegment(first_, first_index_, time); }
  double EvaluateSecond(Duration time) const {
    return EvaluateSegment(second_, second_index_, time);
  }
  double ComputeDifference() const { return EvaluateFirst(time()) - EvaluateSecond(time()); }

  void Advance() {
    const Duration current_time = time();
    if (first_time() == current_time) ++first_index_;
    if (second_time() == current_time) ++second_index_;
  }

 private:
  static Duration GetTime(PolylineView polyline, size_t index) {
    return index < polyline.size() ? polyline[index].time : Duration::max();
  }
  Duration first_time() const { return GetTime(first_, first_index_); }
  Duration second_time() const { return GetTime(second_, second_index_); }

  PolylineView first_;
  PolylineView second_;
  size_t first_index_ = 0;
  size_t second_index_ = 0;
};

}  // namespace

Bytes EvaluatePolyline(PolylineView polyline, Duration time) {
  const size_t next = FindPointAfter(polyline, time);
  if (next == 0) return polyline.front().offset;
  if (next == polyline.size()) return polyline.back().offset;
  return InterpolateOffset(polyline[next - 1], polyline[next], time);
}

Duration FindLastTimeAtOffset(PolylineView polyline, Bytes offset) {
  const auto next = std::ranges::upper_bound(polyline, offset, {}, &SchedulePoint::offset);
  if (next == polyline.begin()) return polyline.front().time;
  if (next == polyline.end()) return polyline.back().time;
  return InterpolateTime(next[-1], *next, offset);
}

Rate ComputePeakRate(PolylineView polyline) {
  Rate peak_rate;
  for (size_t index = 1; index < polyline.size(); ++index) {
    peak_rate = std::max(peak_rate, ComputeSegmentRate(polyline[index - 1], polyline[index]));
  }
  return peak_rate;
}

size_t InsertPoint(Polyline& polyline, Duration time) {
  const size_t next = FindPointAfter(polyline, time);
  const SchedulePoint from = polyline[next == 0 ? 0 : next - 1];
  if (from.time == time) return next - 1;
  Bytes offset = from.offset;
  if (next != 0 && next != polyline.size()) {
    const SchedulePoint to = polyline[next];
    offset += Bytes(MultiplyDivideCeil((to.offset - offset).count(), (time - from.time).count(),
                                       (to.time - from.time).count()));
  }
  polyline.insert(polyline.begin() + next, {time, offset});
  return next;
}

Polyline ClipPolyline(Polyline polyline, Duration begin_time) {
  const size_t begin_index = InsertPoint(polyline, begin_time);
  polyline.erase(polyline.begin(), polyline.begin() + begin_index);
  return polyline;
}

Polyline ComputeLowerEnvelope(PolylineView first, PolylineView second) {
  Polyline envelope;
  envelope.reserve(first.size() + second.size());
  PolylinePairCursor cursor(first, second);
  const auto append_point = [&](Duration time) {
    if (!envelope.empty() && envelope.back().time >= time) return;
    const double offset = std::min(cursor.EvaluateFirst(time), cursor.EvaluateSecond(time));
    envelope.push_back({time, Bytes(static_cast<int64_t>(offset))});
  };
  append_point(cursor.time());
  Duration previous_time = cursor.time();
  for (double previous_difference = 0; !cursor.is_at_end(); cursor.Advance()) {
    const Duration time = cursor.time();
    const double difference = cursor.ComputeDifference();
    if (difference * previous_difference < 0) {
      const double fraction = previous_difference / (previous_difference - difference);
      append_point(previous_time + std::chrono::ceil<Duration>((time - previous_time) * fraction));
    }
    if (difference == 0 ||
        (difference < 0 ? cursor.is_at_first_point() : cursor.is_at_second_point())) {
      append_point(time);
    }
    previous_time = time;
    previous_difference = difference;
  }
  return envelope;
}

Polyline RaisePolyline(Polyline polyline, Bytes offset) {
  if (polyline.front().offset > offset) return polyline;
  const SchedulePoint crossing{FindLastTimeAtOffset(polyline, offset), offset};
  std::erase_if(polyline, [&](SchedulePoint point) { return point.offset <= offset; });
  polyline.insert(polyline.begin(), crossing);
  return polyline;
}

Polyline ShiftPolyline(Polyline polyline, Duration time_shift, Bytes offset_shift) {
  for (SchedulePoint& point : polyline) {
    point.time += time_shift;
    point.offset += offset_shift;
  }
  return polyline;
}

bool IsNeverAbove(PolylineView lower, PolylineView upper) {
  for (PolylinePairCursor cursor(lower, upper); !cursor.is_at_end(); cursor.Advance()) {
    if (cursor.ComputeDifference() > 0) return false;
  }
  return true;
}

}  // namespace wavelength
