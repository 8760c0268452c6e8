#pragma once

#include <span>
#include <string>

#include "admission/busy_scene_cache.h"

namespace wavelength {

// All that a pb::StreamPlan depends on. It refers to no state of the planner, so another thread can
// encode it at any later time.
struct PlanSource {
  PlannedStream stream;  // Its region is null.
  StreamChange change;
  Rate access_limit;
  std::string origin;
  std::string backup_origin;  // Empty if there is none.
  // As in pb::StreamPlan. The planner leaves these unset.
  uint64_t generation = 0;
  uint64_t min_token_generation = 0;
  bool is_paused_by_call = false;
};

// Expands reservations into the plans that relays execute, which reads whole stored schedules and
// keyframe tables. A plan depends only on its source. Not thread-safe.
class PlanEncoder {
 public:
  void EncodePlan(const PlanSource& source, pb::StreamPlan& plan);
  // Appends to command.prepares.
  void AppendPlans(std::span<const PlanSource> sources, pb::NodeCommand& command);

 private:
  BusySceneCache busy_scenes_;
};

}  // namespace wavelength
