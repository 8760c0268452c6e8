#include "admission/busy_scene_cache.h"

#include <algorithm>

#include "admission/playback_position.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

constexpr size_t kMaxCacheSize = size_t{1} << 21;

void AddScene(Bytes begin_offset, Bytes end_offset, Duration guard_time, pb::StreamPlan& plan) {
  if (begin_offset >= end_offset) return;
  plan.add_busy_scenes(begin_offset.count());
  plan.add_busy_scenes(end_offset.count());
  plan.add_busy_scenes(guard_time.count());
}

}  // namespace

void BusySceneCache::WriteBusyScenes(const PlannedStream& stream, pb::StreamPlan& plan) {
  const Reservation& reservation = stream.reservation;
  const HopSchedule& send = *reservation.send;
  const auto [join_time, join_offset] = send.prefix.back();
  const Polyline points = send.ListPoints(join_time + kFullGuardTime);
  const std::vector<StreamSplice>& splices = reservation.splices;
  // The plan's decoded bound covers the bytes before this splice.
  const size_t first_index =
      CountSplicesWithoutScenes(stream.ladder, splices, reservation.GetStartPoint().offset) - 1;
  for (size_t index = first_index; index < splices.size(); ++index) {
    const StreamSplice& splice = splices[index];
    const Bytes end_offset =
        index + 1 < splices.size() ? splices[index + 1].stream_offset : join_offset;
    // A scene downgrade fills less of the buffer than the relay's estimate assumes.
    if (splice.rendition != reservation.rendition()) {
      AddScene(splice.stream_offset, end_offset, kMinGuardTime, plan);
      continue;
    }
    const Duration begin_time = index == first_index
                                    ? points.front().time
                                    : FindLastTimeAtOffset(points, splice.stream_offset);
    for (const BusyScene& scene : FindBusyScenes(
             stream.ladder[splice.rendition].keyframes(), GetOffsetShift(stream.ladder, splice),
             ClipPolyline(points, begin_time), send.stored->buffer_size(), end_offset)) {
      AddScene(std::max(scene.begin_offset, splice.stream_offset),
               std::min(scene.end_offset, end_offset), scene.guard_time, plan);
    }
  }
  for (const BusyScene& scene : GetStoredScenes(stream)) {
    AddScene(std::max(scene.begin_offset + send.offset_shift, join_offset),
             scene.end_offset + send.offset_shift, scene.guard_time, plan);
  }
}

const std::vector<BusyScene>& BusySceneCache::GetStoredScenes(const PlannedStream& stream) {
  if (size_ > kMaxCacheSize) {
    scenes_.clear();
    size_ = 0;
  }
  const StoredSchedule& stored = *stream.reservation.send->stored;
  const uint32_t index = stream.reservation.rendition();
  const auto [entry, is_new] =
      scenes_.try_emplace({stream.title_version(), index, stored.buffer_size().count()});
  if (is_new) {
    const Rendition& rendition = stream.ladder[index];
    const HopSchedule schedule{.prefix = {stored.GetPoint(0)}, .stored = &stored};
    entry->second = FindBusyScenes(rendition.keyframes(), /*offset_shift=*/0_B,
                                   schedule.ListPoints(), stored.buffer_size(), rendition.size());
    size_ += 1 + entry->second.size();
  }
  return entry->second;
}

}  // namespace wavelength
