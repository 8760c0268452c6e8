#pragma once

#include <filesystem>

#include "net/cluster_client.h"
#include "scenario/scenario.h"

namespace wavelength {

struct LoadOptions {
  Scenario scenario;
  ClusterAccess cluster;
  // This process runs the viewers whose number modulo part_count is part_index.
  int part_index = 0;
  int part_count = 1;
  Instant start_time;
  std::filesystem::path output_file;  // For the viewer history; empty for none.
};

// Executes the scenario's requests, open-loop, on one thread. Viewers verify every byte and every
// frame deadline. Returns at the scenario's end and abandons the streams that remain.
Status RunLoad(const LoadOptions& options);

}  // namespace wavelength
