#include "simulation/fault_intervals.h"

#include <algorithm>

namespace wavelength {

std::vector<ValueInterval<Duration>> ListFaultIntervals(
    const Scenario& scenario, const std::function<bool(const Fault&)>& predicate) {
  std::vector<ValueInterval<Duration>> intervals;
  for (auto fault = scenario.faults.begin(); fault != scenario.faults.end(); ++fault) {
    if (!predicate(*fault)) continue;
    // Only kHeal ends a partition.
    const auto repair = std::find_if(fault, scenario.faults.end(), [&](const Fault& later) {
      return later.target == fault->target && IsRecoveryAction(later.action) &&
             (later.action == FaultAction::kHeal) == (fault->action == FaultAction::kIsolate);
    });
    if (repair == scenario.faults.end() && IsRecoveryAction(fault->action)) continue;
    intervals.push_back(
        {fault->time, repair == scenario.faults.end() ? scenario.duration : repair->time});
  }
  return intervals;
}

}  // namespace wavelength
