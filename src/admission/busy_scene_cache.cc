#include "admission/busy_scene_cache.h"

#include <algorithm>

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
  // The plan's decoded bound covers the bytes before the last splice.
  const Bytes splice_offset = reservation.splices.back().stream_offset;
  for (const BusyScene& scene : FindBusyScenes(
           stream.ladder[reservation.rendition()].keyframes(), send.offset_shift,
           send.ListPoints(join_time + kFullGuardTime), send.stored->buffer_size(), join_offset)) {
    AddScene(std::max(scene.begin_offset, splice_offset), std::min(scene.end_offset, join_offset),
             scene.guard_time, plan);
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
