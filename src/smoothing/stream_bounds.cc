#include "smoothing/stream_bounds.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr size_t kTypicalMaxPointCount = 60;

}  // namespace

Polyline StreamBounds::BuildMaxDecodedBytes(Duration begin_time, Duration end_time) const {
  return BuildDecodedBound(&KeyframeTable::AppendMaxDecodedBytes, begin_time, end_time);
}

Polyline StreamBounds::BuildOverflowLimit(Duration begin_time, Duration end_time,
                                          Bytes buffer_size) const {
  Polyline decoded = BuildDecodedBound(&KeyframeTable::AppendMinDecodedBytes,
                                       begin_time - kClockTolerance, end_time - 1us);
  Polyline limit =
      ShiftPolyline(std::move(decoded), kClockTolerance, buffer_size - kRoundingMargin);
  limit.push_back({limit.back().time + 1us, limit.back().offset + kMaxRenditionSize});
  return ClipPolyline(std::move(limit), begin_time);
}

Bytes StreamBounds::FindSafeOffset(Duration clock, Bytes buffer_size) const {
  const auto has_started = [&](const StreamSplice& splice) {
    return GetSpliceKeyframe(ladder_, splice).time <= clock - kClockTolerance;
  };
  const StreamSplice& splice = std::ranges::partition_point(splices_.subspan(1), has_started)[-1];
  const Rendition& rendition = ladder_[splice.rendition];
  const std::optional<size_t> index = rendition.FindScheduleIndex(buffer_size);
  if (!index) return splice.stream_offset;
  return rendition.schedules()[*index].EvaluateOffset(clock) + GetOffsetShift(ladder_, splice);
}

Polyline StreamBounds::BuildDecodedBound(AppendBoundFunction append_bound, Duration begin_time,
                                         Duration end_time) const {
  const KeyframeTable& keyframes = ladder_[splices_.back().rendition].keyframes();
  KeyframeRange range{.reference_index = keyframes.FindAtOrBeforeTime(begin_time),
                      .horizon = end_time};
  Polyline bound;
  bound.reserve(kTypicalMaxPointCount);
  for (size_t index = 0; index < splices_.size(); ++index) {
    range.begin_index = std::max<size_t>(splices_[index].keyframe_index, range.reference_index);
    range.end_index =
        index + 1 < splices_.size() ? splices_[index + 1].keyframe_index : keyframes.size();
    range.offset_shift = GetOffsetShift(ladder_, splices_[index]);
    (ladder_[splices_[index].rendition].keyframes().*append_bound)(range, bound);
  }
  return bound;
}

}  // namespace wavelength
