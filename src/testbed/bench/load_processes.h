#pragma once

#include <filesystem>
#include <vector>

#include "checker/viewer_event.h"
#include "scenario/scenario.h"
#include "testbed/cluster/local_cluster.h"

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

// Reads the output of one such process.
Status AppendViewerEvents(const std::filesystem::path& file, std::vector<ViewerEvent>& events);

struct LoadProcessOptions {
  std::filesystem::path scenario_file;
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
  Result<std::vector<ViewerEvent>> CollectEvents();

 private:
  explicit LoadProcesses(LoadProcessOptions options) : options_(std::move(options)) {}

  LoadProcessOptions options_;
  std::vector<ChildProcess> processes_;
};

}  // namespace wavelength
