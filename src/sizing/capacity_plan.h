#pragma once

#include "catalog/title.h"
#include "scenario/scenario.h"
#include "sizing/capacity_report.h"

namespace wavelength {

// Runs the scenario's requests through one real Planner on a virtual clock. Every decision takes
// effect at once, every link has its configured capacity, and the scenario's faults are ignored.
// `titles` is the scenario's catalog, in any order.
Result<CapacityReport> PlanCapacity(const Scenario& scenario, const TitleList& titles);

}  // namespace wavelength
