#include "relay/core/transfer_schedule.h"

#include <algorithm>

namespace wavelength {
namespace {

// A hop that is behind runs at up to this multiple of its scheduled rate.
constexpr int kCatchUpFactor = 2;

}  // namespace

std::optional<TransferSchedule> TransferSchedule::Parse(const pb::Polyline& polyline) {
  if (polyline.time_us_size() != polyline.offset_size()) return std::nullopt;
  TransferSchedule schedule;
  std::vector<Point>& points = schedule.points_;
  points.resize(std::max(polyline.offset_size(), 1));
  for (int i = 0; i < polyline.offset_size(); ++i) {
    points[i] = {Duration(polyline.time_us(i)), Bytes(polyline.offset(i))};
  }
  if (!std::ranges::is_sorted(points, {}, &Point::time) ||
      !std::ranges::is_sorted(points, {}, &Point::offset)) {
    return std::nullopt;
  }
  const Duration duration = points.back().time - points.front().time;
  if (duration > 0us) {
    schedule.mean_rate_ = (points.back().offset - points.front().offset) / duration;
  }
  return schedule;
}

template <typename Input, typename Output>
Output TransferSchedule::Interpolate(Input Point::* input, Output Point::* output,
                                     Input value) const {
  while (cursor_ > 0 && points_[cursor_].*input > value) --cursor_;
  while (cursor_ + 1 < points_.size() && points_[cursor_ + 1].*input <= value) ++cursor_;
  const Point& start = points_[cursor_];
  if (cursor_ + 1 == points_.size() || value <= start.*input) return start.*output;
  const Point& end = points_[cursor_ + 1];
  return start.*output + Output(MultiplyDivideFloor((value - start.*input).count(),
                                                    (end.*output - start.*output).count(),
                                                    (end.*input - start.*input).count()));
}

Bytes TransferSchedule::GetOffset(Duration clock) const {
  return Interpolate(&Point::time, &Point::offset, clock);
}

Duration TransferSchedule::GetTime(Bytes offset) const {
  return Interpolate(&Point::offset, &Point::time, offset);
}

Bytes TransferSchedule::GetCatchUpSize(Duration clock, Duration elapsed,
                                       Bytes max_transfer_size) const {
  const Bytes scheduled_size = GetOffset(clock) - GetOffset(clock - elapsed);
  const Bytes size = std::max(scheduled_size, mean_rate_ * elapsed) * kCatchUpFactor;
  return std::max(size, max_transfer_size / 8);
}

}  // namespace wavelength
