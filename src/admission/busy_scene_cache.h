#pragma once

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>
#include <vector>

#include "admission/stream.h"
#include "smoothing/busy_scenes.h"

namespace wavelength {

// Finds the busy scenes of streams' send schedules. It keeps those of the stored schedules, whose
// search reads a whole keyframe table.
class BusySceneCache {
 public:
  // Sets plan.busy_scenes. The stream must have a send schedule.
  void WriteBusyScenes(const PlannedStream& stream, pb::StreamPlan& plan);

 private:
  using Key = std::tuple<uint64_t, uint32_t, int64_t>;  // Title version, rendition, buffer size.

  // In offsets of the rendition.
  const std::vector<BusyScene>& GetStoredScenes(const PlannedStream& stream);

  boost::unordered_flat_map<Key, std::vector<BusyScene>, boost::hash<Key>> scenes_;
  size_t size_ = 0;  // Of the keys and their scenes.
};

}  // namespace wavelength
