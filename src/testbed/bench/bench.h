#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "base/result.h"
#include "net/cluster_client.h"
#include "scenario/network_profile.h"

namespace wavelength {

// Runs a scenario (see RunScenario), checks its history, and writes report.json and report.html to
// `output_directory`. Returns the contents of report.json; a broken promise is not an error here.
// A `network` replaces that of the scenario. RunScenario documents `load_executable`.
Result<boost::json::object> RunBench(const std::filesystem::path& scenario_file,
                                     const std::optional<NetworkProfile>& network,
                                     const std::filesystem::path& output_directory,
                                     const std::string& load_executable);

// Copies each shard's audit record to `directory`, as ExternalRun::log_directory.
Status SaveAuditLogs(const ClusterAccess& cluster, uint32_t shard_count,
                     const std::filesystem::path& directory);

// A finished run of `wavelength load`.
struct ExternalRun {
  // The saved audit record. If it is empty, `cluster` must still be running.
  std::filesystem::path log_directory;
  ClusterAccess cluster;
  Duration start_unix_time{};
  std::vector<std::filesystem::path> viewer_files;
  std::vector<std::filesystem::path> host_files;  // Of `wavelength sample-host`.
  Duration max_clock_offset{};                    // Between a load machine and a controller.
};

// Like RunBench, but only checks the run. The scenario's faults state what was done to the cluster.
Result<boost::json::object> CheckExternalRun(const std::filesystem::path& scenario_file,
                                             const ExternalRun& run,
                                             const std::filesystem::path& output_directory);

}  // namespace wavelength
