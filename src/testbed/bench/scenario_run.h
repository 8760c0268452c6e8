#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <filesystem>

#include "checker/history.h"
#include "scenario/scenario.h"

namespace wavelength {

struct ScenarioRecord {
  History history;
  boost::json::array faults;         // As applied: the time, action, target and nodes of each.
  boost::json::object role_usage;    // During the measurement window; see UsageMeter.
  std::vector<std::string> crashes;  // Describes each node that exited without a fault.
  Duration max_delay_line_lateness{};
};

// Runs `scenario`, as loaded from `scenario_file`, on a new cluster with a shaped network. Writes
// history/ and logs/ in `output_directory`. Both paths are absolute. Call while the process has one
// thread; the thread ends up in a private network namespace.
Result<ScenarioRecord> RunScenario(const Scenario& scenario,
                                   const std::filesystem::path& scenario_file,
                                   const std::filesystem::path& output_directory);

}  // namespace wavelength
