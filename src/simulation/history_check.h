#pragma once

#include "checker/history.h"
#include "simulation/model/world.h"
#include "simulation/simulation.h"

namespace wavelength {

// Completes `history` with the world's viewer events and log, runs the history checker, and reports
// the violations of those promises that must hold under the plan's faults.
HistoryReport CheckRecordedHistory(const SimulationPlan& plan, History history,
                                   SimulatedWorld& world);

}  // namespace wavelength
