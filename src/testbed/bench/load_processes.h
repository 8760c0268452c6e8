#pragma once

#include <filesystem>
#include <vector>

#include "scenario/scenario.h"
#include "testbed/cluster/local_cluster.h"
#include "testbed/summary/viewer_history.h"

namespace wavelength {

// Upper bounds of a scenario's load.
struct PeakLoad {
  int64_t viewer_count = 0;
  int64_t plays_per_second = 0;
  Rate media_rate;  // After byte_scale.
};

// Also validates the requests.
Result<PeakLoad> EstimatePeakLoad(const Scenario& scenario);

// Returns how many `wavelength load` processes `load` needs, so that none runs out of descriptors
// or of its one core.
int ChooseLoadProcessCount(const PeakLoad& load, bool uses_tls);

// Writes the requests of `scenario`, and a scenario that any release can read, to load.csv and
// load.toml in the absolute path `directory`. Returns the path of load.toml.
Result<std::filesystem::path> WritePortableScenario(Scenario scenario,
                                                    const std::filesystem::path& directory);

struct LoadProcessOptions {
  std::filesystem::path scenario_file;
  std::string executable;  // Empty for this one.
  int process_count = 1;
  Instant start_time;
  std::filesystem::path history_directory;
  std::filesystem::path log_directory;
};

// The processes that run a scenario's viewers. Destruction kills them.
class LoadProcesses {
 public:
  static Result<LoadProcesses> Start(const LocalCluster& cluster, LoadProcessOptions options);

  const std::vector<ChildProcess>& processes() const { return processes_; }

  // Call at the scenario's end. Waits for the processes, and returns what their viewers observed.
  Result<std::vector<ViewerHistory>> CollectHistories();

 private:
  explicit LoadProcesses(LoadProcessOptions options) : options_(std::move(options)) {}

  LoadProcessOptions options_;
  std::vector<ChildProcess> processes_;
};

}  // namespace wavelength
