#pragma once

#include <span>

#include "base/units.h"
#include "capacity/paths/path_grid.h"

namespace wavelength {

// What media and padding together should put on one resource during a probe.
struct PaddingGoal {
  PathSet paths;
  Rate target_rate;
  Rate max_rate;
};

// Returns the padding for each path that raises the resources to their target rates, as far as no
// resource exceeds its maximum. Padding counts for every resource that it crosses. If the maximums
// do not allow all targets, the earlier goals are served first.
PathGrid<Rate> PlanPadding(const PathGrid<Rate>& media, std::span<const PaddingGoal> goals);

}  // namespace wavelength
