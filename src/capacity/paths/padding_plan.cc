#include "capacity/paths/padding_plan.h"

namespace wavelength {
namespace {

// Each round spreads what is missing evenly over the paths that have room.
constexpr int kRoundCount = 4;

}  // namespace

PathGrid<Rate> PlanPadding(const PathGrid<Rate>& media, std::span<const PaddingGoal> goals) {
  const size_t origin_count = media.all_paths().origins.size();
  const size_t destination_count = media.all_paths().destinations.size();
  PathGrid<Rate> padding(origin_count, destination_count);
  PathGrid<std::vector<size_t>> goals_by_path(origin_count, destination_count);
  std::vector<Rate> totals;
  for (const PaddingGoal& goal : goals) {
    goal.paths.VisitPaths([&](PathIndex path) { goals_by_path[path].push_back(totals.size()); });
    totals.push_back(media.SumValues(goal.paths));
  }
  const auto compute_room = [&](PathIndex path) {
    Rate room(INT64_MAX);
    for (const size_t index : goals_by_path[path]) {
      room = std::min(room, goals[index].max_rate - totals[index]);
    }
    return std::max(room, Rate());
  };

  for (size_t index = 0; index < goals.size(); ++index) {
    const PaddingGoal& goal = goals[index];
    for (int round = 0; round < kRoundCount && totals[index] < goal.target_rate; ++round) {
      int open_count = 0;
      goal.paths.VisitPaths([&](PathIndex path) { open_count += compute_room(path) > Rate(); });
      if (open_count == 0) break;
      const Rate step = (std::min(goal.target_rate, goal.max_rate) - totals[index]) / open_count;
      goal.paths.VisitPaths([&](PathIndex path) {
        const Rate rate = std::min(step, compute_room(path));
        padding[path] += rate;
        for (const size_t crossed_index : goals_by_path[path]) totals[crossed_index] += rate;
      });
    }
  }
  return padding;
}

}  // namespace wavelength
