#pragma once

#include "smoothing/guard_time.h"
#include "smoothing/packed_column.h"
#include "smoothing/polyline.h"

namespace wavelength {

// A view of the optimal schedule of one rendition for one buffer size: an offset in the rendition
// as a polyline over the stream clock. It starts at time 0 with a full buffer; a stream reaches it
// through a join (smoothing/join.h).
//
// Schedules of one rendition nest: 0 <= large(t) - small(t) <= the difference of buffer sizes.
class StoredSchedule {
 public:
  // The times of `points` are multiples of kScheduleTick.
  static void Encode(Bytes buffer_size, Rate curve_rate, PolylineView points,
                     std::vector<uint64_t>& words);
  static StoredSchedule Decode(WordReader& reader);

  // (buffer_size, curve_rate) is one point of the rendition's curve: the least constant rate that
  // sustains playback, guard time included. It is the schedule's peak rate, or the rendition's
  // mean rate if that is higher.
  Bytes buffer_size() const { return buffer_size_; }
  Rate curve_rate() const { return curve_rate_; }

  size_t point_count() const { return ticks_.size(); }
  SchedulePoint GetPoint(size_t index) const {
    return {ticks_[index] * kScheduleTick, Bytes(offsets_[index])};
  }
  // The index of the first point after `time`; point_count() if there is none.
  size_t FindPointAfter(Duration time) const;
  // The offset at `time`, rounded down.
  Bytes EvaluateOffset(Duration time) const;
  // Whether the times rise from 0 to at most `max_time`, and the offsets from 0 or more to
  // `end_offset`. Unless this holds, the other methods can overflow.
  bool HasOrderedPoints(Duration max_time, Bytes end_offset) const;

 private:
  Bytes buffer_size_;
  Rate curve_rate_;
  PackedColumn ticks_;
  PackedColumn offsets_;
};

}  // namespace wavelength
