#pragma once

#include <functional>

#include "catalog/title.h"
#include "scenario/scenario.h"
#include "sizing/capacity_report.h"

namespace wavelength {

using ProgressReporter = std::function<void(size_t finished_step_count, size_t step_count)>;

// Runs the scenario's requests through one real Planner on a virtual clock. Every decision takes
// effect at once, every link has its configured capacity, and the scenario's faults are ignored.
// `cluster` supplies the network and the admission settings. `titles` is the scenario's catalog, in
// any order.
Result<CapacityReport> PlanCapacity(const Scenario& scenario, const ClusterConfig& cluster,
                                    const TitleList& titles,
                                    const ProgressReporter& report_progress = {});

}  // namespace wavelength
