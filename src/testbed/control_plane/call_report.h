#pragma once

#include <boost/json/object.hpp>

#include "testbed/control_plane/api_load.h"

namespace wavelength {

// Summarizes the calls of a run; docs/control-plane.md lists the keys.
boost::json::object SummarizeCalls(const Scenario& scenario, std::vector<CallSample> samples);

}  // namespace wavelength
