#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"
#include "protocol/plan.pb.h"

namespace wavelength {

// A validated pb::Polyline. Lookups start at the segment of the previous one, so they take constant
// time while a stream plays, and are not thread-safe.
class TransferSchedule {
 public:
  explicit TransferSchedule(Bytes constant_offset = 0_B) : points_{{0us, constant_offset}} {}

  // Absent unless the times and offsets are equally many and non-decreasing. A polyline without
  // points is constant at offset 0.
  static std::optional<TransferSchedule> Parse(const pb::Polyline& polyline);

  Bytes GetOffset(Duration clock) const;
  // The last clock value at which the schedule is at most `offset`, within the polyline's times.
  Duration GetTime(Bytes offset) const;

  // How far a hop that is behind may advance in the `elapsed` time before `clock`.
  Bytes GetCatchUpSize(Duration clock, Duration elapsed, Bytes max_transfer_size) const;

  // Starts loading the points near the last query.
  void Prefetch() const { PrefetchBytes(&points_[cursor_], 2 * sizeof(Point)); }

  Bytes first_offset() const { return points_.front().offset; }
  Bytes last_offset() const { return points_.back().offset; }

 private:
  struct Point {
    Duration time{};
    Bytes offset;
  };

  // Evaluates the coordinate `output` where the coordinate `input` is `value`.
  template <typename Input, typename Output>
  Output Interpolate(Input Point::* input, Output Point::* output, Input value) const;

  std::vector<Point> points_;
  Rate mean_rate_;
  mutable size_t cursor_ = 0;
};

}  // namespace wavelength
