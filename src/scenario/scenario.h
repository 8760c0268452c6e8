#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/admission_config.h"
#include "base/result.h"
#include "base/toml_value.h"
#include "scenario/fault.h"
#include "scenario/load_model.h"
#include "scenario/network_profile.h"

// A scenario file; see docs/testbed.md. Times count from the start of the load. Rates and sizes are
// as written, before byte_scale.
namespace wavelength {

struct ScenarioCatalog {
  int title_count = 20;  // title-0, title-1, ...
  ValueInterval<Duration> duration{600s, 1800s};
  ValueInterval<Rate> mean_rate{2_Mbps, 2_Mbps};  // Of the top rendition.
  std::vector<double> ladder{1.0, 0.7, 0.45, 0.25};
  int replica_count = 3;
  double frame_rate = 30;
  Duration keyframe_interval = 2s;
  std::vector<std::filesystem::path> traces;
};

struct ScenarioTopology {
  int origin_count = 3;
  int relay_count = 3;
  int region_count = 1;
  int shard_count = 1;
  int site_count = 1;
  int relays_per_failure_domain = 1;  // Consecutive relays. Each origin is a domain of its own.
  // A region falls back to this many of the following regions of its shard, cyclically.
  int fallback_region_count = 0;
  Rate origin_link = 1_Gbps;
  std::optional<Rate> origin_disk;  // The read rate. Absent: unlimited.
  Rate relay_ingress = 1_Gbps;
  Rate relay_egress = 1_Gbps;
  Bytes relay_buffer = 1_GiB;
};

struct ScenarioLink : SharedLink {
  bool is_declared = true;  // If false, the link is shaped, but the cluster is not told of it.
};

struct Scenario {
  uint64_t seed = 1;
  Duration duration = 60s;
  double byte_scale = 1;
  ValueInterval<Duration> measurement_window{30s, 60s};

  // At most one of these two is set; see OpenRequestSource.
  std::filesystem::path requests_file;
  std::optional<LoadModel> load;
  int max_play_retry_count = 0;  // How often a viewer repeats a refused play; see play_retry.h.

  ScenarioCatalog catalog;
  ScenarioTopology topology;
  std::vector<ScenarioLink> links;
  NetworkProfile network;
  bool measure_capacity = true;  // As in ClusterConfig.
  // Simulated viewers share a few addresses, so a scenario limits none of them unless it says so.
  AdmissionConfig admission{.max_streams_per_viewer = 0};
  std::vector<Fault> faults;  // Ascending in time.
};

// Parses and validates a scenario. It does not open the requests file or the traces.
Result<Scenario> LoadScenario(const std::filesystem::path& path);
Result<Scenario> ParseScenario(std::string_view text, const std::filesystem::path& base_directory);
// The same for a run on `cluster`, whose regions and byte_scale replace the scenario's. Its Nth
// region stands for region-N. The scenario's links and faults are not validated.
Result<Scenario> LoadScenarioForCluster(const std::filesystem::path& path,
                                        const ClusterConfig& cluster);

// Formats the keys that `wavelength load` needs with a requests file. Every release reads them.
std::string FormatLoadScenario(Scenario scenario);

}  // namespace wavelength
