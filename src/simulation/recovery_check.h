#pragma once

#include "simulation/model/world.h"

namespace wavelength {

// Continues a simulation whose faults are repaired, and reports a violation unless: every viewer
// that is not paused plays again; every reservation is 0 after the last viewer has left; and a new
// viewer in each region can play.
void CheckRecovery(const Scenario& scenario, SimulatedWorld& world);

}  // namespace wavelength
