#pragma once

#include <optional>
#include <span>
#include <vector>

#include "capacity/paths/path_grid.h"

namespace wavelength {

enum class PathState {
  kIgnored,  // Nothing is known, or a resource that carries its limit explains any delay.
  kOnTime,
  kUncertain,
  kLate,
};

struct Bottleneck {
  PathSet paths;
  std::optional<size_t> resource_index;  // Absent if no known resource has these paths.
};

// Whether enough of `paths` are late, and few enough on time, for one bottleneck to delay them all.
bool ArePathsLate(const PathGrid<PathState>& states, const PathSet& paths);

// Explains every late path with few and narrow bottlenecks. Of those that explain equally many
// paths, it prefers one of `resources`, then the narrowest, then the first.
std::vector<Bottleneck> FindBottlenecks(PathGrid<PathState> states,
                                        std::span<const PathSet> resources);

}  // namespace wavelength
