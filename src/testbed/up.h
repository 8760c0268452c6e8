#pragma once

#include <filesystem>
#include <functional>

#include "base/cluster_config.h"

namespace wavelength {

struct UpOptions {
  // Supplies the catalog, topology and admission settings. If empty, there are no generated titles.
  std::filesystem::path scenario_file;
  // If empty, a temporary directory, which is removed even if this process is killed.
  std::filesystem::path state_directory;
  // Run without namespaces, as on a machine that does not permit them.
  bool uses_loopback = false;
  bool has_adjustable_clocks = false;
  // Called once the cluster admits streams.
  std::function<void(const ClusterConfig&, const std::filesystem::path& state_directory)>
      report_ready;
};

// Runs a local cluster until SIGINT or SIGTERM. Call while the process has one thread.
Status RunUp(const UpOptions& options);

}  // namespace wavelength
