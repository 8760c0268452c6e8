#include "smoothing/stored_schedule.h"

#include <algorithm>
#include <array>

namespace wavelength {

void StoredSchedule::Encode(Bytes buffer_size, Rate curve_rate, PolylineView points,
                            std::vector<uint64_t>& words) {
  std::vector<int64_t> ticks(points.size());
  std::vector<int64_t> offsets(points.size());
  for (size_t index = 0; index < points.size(); ++index) {
    ticks[index] = points[index].time / kScheduleTick;
    offsets[index] = points[index].offset.count();
  }
  words.push_back(buffer_size.count());
  words.push_back(curve_rate.count());
  PackedColumn::Encode(ticks, words);
  PackedColumn::Encode(offsets, words);
}

StoredSchedule StoredSchedule::Decode(WordReader& reader) {
  StoredSchedule schedule;
  schedule.buffer_size_ = Bytes(reader.ReadInteger());
  schedule.curve_rate_ = Rate(reader.ReadInteger());
  schedule.ticks_ = PackedColumn::Decode(reader);
  schedule.offsets_ = PackedColumn::Decode(reader);
  if (schedule.ticks_.size() != schedule.offsets_.size()) reader.MarkFailed();
  return schedule;
}

size_t StoredSchedule::FindPointAfter(Duration time) const {
  return time < Duration::zero() ? 0 : ticks_.CountAtMost(time / kScheduleTick);
}

bool StoredSchedule::HasOrderedPoints(Duration max_time, Bytes end_offset) const {
  const size_t last = point_count() - 1;
  if (ticks_[0] != 0 || ticks_[last] > max_time / kScheduleTick || offsets_[0] < 0 ||
      offsets_[last] != end_offset.count()) {
    return false;
  }
  for (size_t index = 0; index < last; ++index) {
    if (ticks_[index] >= ticks_[index + 1] || offsets_[index] > offsets_[index + 1]) return false;
  }
  return true;
}

Bytes StoredSchedule::EvaluateOffset(Duration time) const {
  const size_t next = FindPointAfter(time);
  const std::array segment{GetPoint(next == 0 ? 0 : next - 1),
                           GetPoint(std::min(next, point_count() - 1))};
  return EvaluatePolyline(segment, time);
}

}  // namespace wavelength
