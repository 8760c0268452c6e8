#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "scenario/scenario.h"

namespace wavelength {

// How the viewers' calls reach the controllers.
enum class CallPath { kSharedConnections, kDeviceConnections, kRelays };

// Runs a scenario on real stores and controllers on loopback, with emulated relays and origins.
// Returns the report, and writes it and the nodes' logs to `output_directory`.
Result<boost::json::object> RunControlPlaneBench(const Scenario& scenario,
                                                 const std::filesystem::path& output_directory,
                                                 CallPath call_path);

}  // namespace wavelength
