#pragma once

#include <functional>
#include <vector>

#include "scenario/scenario.h"

namespace wavelength {

// The time from each fault that satisfies `predicate` until its repair, or else the scenario's end.
std::vector<ValueInterval<Duration>> ListFaultIntervals(
    const Scenario& scenario, const std::function<bool(const Fault&)>& predicate);

}  // namespace wavelength
