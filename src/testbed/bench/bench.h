#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "base/result.h"
#include "net/cluster_client.h"
#include "scenario/network_profile.h"

namespace wavelength {

// Runs a scenario (see RunScenario), checks its history, and writes report.json and report.html to
// `output_directory`. Returns the contents of report.json; a broken promise is not an error here.
// A `network` replaces that of the scenario.
Result<boost::json::object> RunBench(const std::filesystem::path& scenario_file,
                                     const std::optional<NetworkProfile>& network,
                                     const std::filesystem::path& output_directory);

// A finished run of `wavelength load` against a cluster that is still running.
struct ExternalRun {
  ClusterAccess cluster;
  Duration start_unix_time{};
  std::vector<std::filesystem::path> viewer_files;
  Duration max_clock_offset{};  // Between a load machine and a controller.
};

// Like RunBench, but only checks the run. The scenario's faults state what was done to the cluster.
Result<boost::json::object> CheckExternalRun(const std::filesystem::path& scenario_file,
                                             const ExternalRun& run,
                                             const std::filesystem::path& output_directory);

}  // namespace wavelength
