#pragma once

#include "base/random.h"
#include "scenario/scenario.h"

// The clusters and faults of FaultProfile::kCorrelated.
namespace wavelength {

// Sets the node counts, failure domains, fallback regions and replica count of `scenario`.
void DrawGroupedTopology(Random& random, Scenario& scenario);

// Appends the simultaneous failure of a group of nodes, and its repair. The group has at most
// max_capacity_drop of the relays that can serve its viewers and of each title's origins, so the
// others can carry every stream's floor.
void DrawGroupFailure(Random& random, Duration time, Duration repair_time, Scenario& scenario);

}  // namespace wavelength
