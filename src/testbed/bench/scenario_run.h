#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <filesystem>

#include "checker/history.h"
#include "scenario/scenario.h"
#include "testbed/summary/viewer_history.h"

namespace wavelength {

struct ScenarioRecord {
  History history;  // Without its titles and viewer events.
  std::vector<ViewerHistory> viewers;
  boost::json::object host_usage;    // During the measurement window; see SummarizeHosts.
  boost::json::array faults;         // As applied: the time, action, target and nodes of each.
  boost::json::object role_usage;    // During the measurement window; see UsageMeter.
  std::vector<std::string> crashes;  // Describes each node that exited without a fault.
  Duration max_delay_line_lateness{};
};

// Runs `scenario`, as loaded from `scenario_file`, on a new cluster with a shaped network. Writes
// history/ and logs/ in `output_directory`. Both paths are absolute. Call while the process has one
// thread; the thread ends up in a private network namespace. The viewers are run by
// `load_executable`, or by this executable if that is empty.
Result<ScenarioRecord> RunScenario(const Scenario& scenario,
                                   const std::filesystem::path& scenario_file,
                                   const std::filesystem::path& output_directory,
                                   const std::string& load_executable);

}  // namespace wavelength
