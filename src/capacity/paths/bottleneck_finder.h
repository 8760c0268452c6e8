#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "capacity/paths/path_grid.h"

namespace wavelength {

enum class PathState {
  kIgnored,  // Nothing is known, or a resource that carries its limit explains any delay.
  kOnTime,
  kUncertain,
  kLate,
};

// The least time that each path's bytes waited in queues, where that is known.
using QueueingDelays = PathGrid<std::optional<Duration>>;

struct Bottleneck {
  PathSet paths;
  std::optional<size_t> resource_index;  // Absent if no known resource has these paths.
};

// Whether each path of `inner` waited over `min_excess` longer than each other path of `outer`. A
// queue that all of `outer` share would delay them equally.
bool HasOwnQueue(const QueueingDelays& delays, const PathSet& inner, const PathSet& outer,
                 Duration min_excess);

// Whether enough of `paths` are late, and few enough on time, for one bottleneck to delay them all.
bool ArePathsLate(const PathGrid<PathState>& states, const PathSet& paths);

// Explains every late path with few and narrow bottlenecks. Of those that explain equally many
// paths, it prefers one of `resources`, then the narrowest, then the first. One of
// `resources` also precedes a wider bottleneck if `delays` shows a queue of its own.
std::vector<Bottleneck> FindBottlenecks(PathGrid<PathState> states,
                                        std::span<const PathSet> resources,
                                        const QueueingDelays* delays = nullptr);

}  // namespace wavelength
