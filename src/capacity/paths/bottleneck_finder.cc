#include "capacity/paths/bottleneck_finder.h"

#include <set>

#include "capacity/backlog_detector.h"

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

// Replaces `bottleneck` by the largest resource within it that has a queue of its own.
void NarrowBottleneck(const PathGrid<PathState>& states, std::span<const PathSet> resources,
                      const QueueingDelays& delays, Bottleneck& bottleneck) {
  const PathSet outer = bottleneck.paths;
  size_t best_size = 0;
  for (size_t index = 0; index < resources.size(); ++index) {
    const PathSet& paths = resources[index];
    if (paths.size() > best_size && std::ranges::includes(outer.origins, paths.origins) &&
        std::ranges::includes(outer.destinations, paths.destinations) &&
        ArePathsLate(states, paths) && HasOwnQueue(delays, paths, outer, kMinQueueingDelay)) {
      bottleneck = {paths, index};
      best_size = paths.size();
    }
  }
}

}  // namespace

bool HasOwnQueue(const QueueingDelays& delays, const PathSet& inner, const PathSet& outer,
                 Duration min_excess) {
  std::optional<Duration> min_inner_delay;
  std::optional<Duration> max_other_delay;
  outer.VisitPaths([&](PathIndex path) {
    const std::optional<Duration> delay = delays[path];
    if (!inner.ContainsPath(path)) {
      max_other_delay = std::max(max_other_delay, delay);
    } else if (delay) {
      min_inner_delay = std::min(*delay, min_inner_delay.value_or(*delay));
    }
  });
  return max_other_delay && min_inner_delay > *max_other_delay + min_excess;
}

bool ArePathsLate(const PathGrid<PathState>& states, const PathSet& paths) {
  const size_t late_count = states.CountValue(paths, PathState::kLate);
  const size_t on_time_count = states.CountValue(paths, PathState::kOnTime);
  return late_count > 0 && late_count >= on_time_count * kMinLatePathsPerOnTimePath &&
         late_count >= on_time_count + states.CountValue(paths, PathState::kUncertain);
}

std::vector<Bottleneck> FindBottlenecks(PathGrid<PathState> states,
                                        std::span<const PathSet> resources,
                                        const QueueingDelays* delays) {
  std::vector<Bottleneck> bottlenecks;
  while (std::optional<Bottleneck> bottleneck = FindLargestBottleneck(states, resources)) {
    if (delays != nullptr) NarrowBottleneck(states, resources, *delays, *bottleneck);
    states.FillPaths(bottleneck->paths, PathState::kIgnored);
    bottlenecks.push_back(std::move(*bottleneck));
  }
  return bottlenecks;
}

}  // namespace wavelength
