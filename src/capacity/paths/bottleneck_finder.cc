#include "capacity/paths/bottleneck_finder.h"

#include <set>

namespace wavelength {
namespace {

// A path with little traffic can be on time behind a saturated link.
constexpr size_t kMinLatePathsPerOnTimePath = 4;

// The least set that contains the late paths of `paths`.
PathSet EncloseLatePaths(const PathGrid<PathState>& states, const PathSet& paths) {
  std::set<size_t> origins;
  std::set<size_t> destinations;
  paths.VisitPaths([&](PathIndex path) {
    if (states[path] != PathState::kLate) return;
    origins.insert(path.origin);
    destinations.insert(path.destination);
  });
  return {{origins.begin(), origins.end()}, {destinations.begin(), destinations.end()}};
}

// Returns nothing only if no path is late.
std::optional<Bottleneck> FindLargestBottleneck(const PathGrid<PathState>& states,
                                                std::span<const PathSet> resources) {
  std::optional<Bottleneck> best;
  size_t best_count = 0;
  const auto consider_paths = [&](const PathSet& paths, std::optional<size_t> resource_index) {
    const size_t count = states.CountValue(paths, PathState::kLate);
    if (count == 0 || count < best_count || !ArePathsLate(states, paths)) return;
    if (count == best_count && !(resource_index && paths.size() < best->paths.size())) return;
    best = Bottleneck{paths, resource_index};
    best_count = count;
  };
  for (size_t index = 0; index < resources.size(); ++index) consider_paths(resources[index], index);
  const PathSet late_paths = EncloseLatePaths(states, states.all_paths());
  consider_paths(late_paths, std::nullopt);
  for (const size_t origin : late_paths.origins) {
    consider_paths(EncloseLatePaths(states, states.SelectOrigin(origin)), std::nullopt);
  }
  return best;
}

}  // namespace

bool ArePathsLate(const PathGrid<PathState>& states, const PathSet& paths) {
  const size_t late_count = states.CountValue(paths, PathState::kLate);
  const size_t on_time_count = states.CountValue(paths, PathState::kOnTime);
  return late_count > 0 && late_count >= on_time_count * kMinLatePathsPerOnTimePath &&
         late_count >= on_time_count + states.CountValue(paths, PathState::kUncertain);
}

std::vector<Bottleneck> FindBottlenecks(PathGrid<PathState> states,
                                        std::span<const PathSet> resources) {
  std::vector<Bottleneck> bottlenecks;
  while (std::optional<Bottleneck> bottleneck = FindLargestBottleneck(states, resources)) {
    states.FillPaths(bottleneck->paths, PathState::kIgnored);
    bottlenecks.push_back(std::move(*bottleneck));
  }
  return bottlenecks;
}

}  // namespace wavelength
