#include "smoothing/busy_scenes.h"

#include <algorithm>

#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// The relay's longest step is safe with this guard time.
constexpr Duration kAmpleGuardTime = kFailoverGuardTime;
// The relay's steps tolerate an estimate of this multiple of the guard time.
constexpr double kMaxEstimateRatio = 4.0 / 3;

// Removes the points before the last one whose `field` is at most `value`. The search is linear,
// because that point is among the first few.
template <typename Value>
PolylineView SkipPoints(PolylineView polyline, Value SchedulePoint::* field, Value value) {
  while (polyline.size() > 1 && polyline[1].*field <= value) polyline = polyline.subspan(1);
  return polyline;
}

PolylineView GetFirstSegment(PolylineView polyline) {
  return polyline.first(std::min<size_t>(polyline.size(), 2));
}

// The least guard time of an entry's bytes that the relay would overestimate, or kAmpleGuardTime.
Duration FindOverestimatedGuardTime(PolylineView decoded, PolylineView schedule, Bytes guard_size) {
  Duration min_guard_time = kAmpleGuardTime;
  for (const auto [decode_time, offset] : decoded) {
    if (offset <= schedule.front().offset) continue;
    const PolylineView rest = SkipPoints(schedule, &SchedulePoint::offset, offset - 1_B);
    const Duration send_time = FindLastTimeAtOffset(GetFirstSegment(rest), offset - 1_B);
    const Duration guard_time = std::max(decode_time - send_time, kMinGuardTime);
    if (guard_time >= min_guard_time) continue;
    const Duration end_time = send_time + FromSeconds(ToSeconds(guard_time) * kMaxEstimateRatio);
    const PolylineView segment = GetFirstSegment(SkipPoints(rest, &SchedulePoint::time, end_time));
    if (EvaluatePolyline(segment, end_time) < offset + guard_size) min_guard_time = guard_time;
  }
  // Rounding lets adjacent entries merge.
  return min_guard_time - min_guard_time % kMinGuardTime;
}

}  // namespace

std::vector<BusyScene> FindBusyScenes(const KeyframeTable& keyframes, Bytes offset_shift,
                                      PolylineView schedule, Bytes buffer_size, Bytes end_offset) {
  const Bytes guard_size = buffer_size / 2;
  size_t entry =
      std::max<size_t>(keyframes.FindAtOrAfterOffset(schedule.front().offset - offset_shift), 1) -
      1;
  Keyframe from = keyframes[entry];
  size_t played_entry = keyframes.FindAtOrBeforeTime(from.time - kAmpleGuardTime);
  std::vector<BusyScene> scenes;
  Polyline decoded;
  for (; entry < keyframes.size() && from.offset + offset_shift < end_offset; ++entry) {
    while (keyframes[played_entry + 1].time <= from.time - kAmpleGuardTime) ++played_entry;
    const Bytes begin_offset = from.offset + offset_shift;
    from = keyframes[entry + 1];
    // Only the limit of half a buffer shortens a schedule's guard time.
    if (from.offset - keyframes[played_entry].offset < guard_size) continue;

    schedule = SkipPoints(schedule, &SchedulePoint::offset, begin_offset - 1_B);
    decoded.clear();
    keyframes.AppendMaxDecodedBytes({entry, entry, entry + 1, Duration::max(), offset_shift},
                                    decoded);
    const Duration guard_time = FindOverestimatedGuardTime(decoded, schedule, guard_size);
    if (guard_time >= kAmpleGuardTime) continue;
    if (scenes.empty() || scenes.back().end_offset != begin_offset ||
        scenes.back().guard_time != guard_time) {
      scenes.push_back({.begin_offset = begin_offset, .guard_time = guard_time});
    }
    scenes.back().end_offset = from.offset + offset_shift;
  }
  return scenes;
}

}  // namespace wavelength
