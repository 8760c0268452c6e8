#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "testbed/init/host_directories.h"

namespace wavelength {

struct InitOptions {
  std::filesystem::path directory;
  // One host for each node. If all four are empty, the cluster runs on this machine's loopback.
  std::vector<std::string> store_hosts;
  std::vector<std::string> controller_hosts;
  std::vector<std::string> origin_hosts;  // "HOST" or "HOST=SITE".
  std::vector<std::string> relay_hosts;   // "HOST" or "HOST=REGION".

  // If not empty, this scenario supplies the links, buffers, regions, admission settings and
  // generated titles of a test cluster.
  std::filesystem::path scenario_file;
  bool omits_catalog = false;  // The configuration names catalog/, but it is not written.
  Rate origin_link = 1_Gbps;
  Rate relay_ingress = 1_Gbps;
  Rate relay_egress = 1_Gbps;
  Bytes relay_buffer = 1_GiB;
  uint16_t first_port = 7400;  // Of each host.
  std::filesystem::path
      data_directory;             // The parent of the nodes' directories; empty for the default.
  bool uses_tls = false;          // Implied by any host but 127.0.0.1.
  bool excludes_origins = false;  // Calls ExcludeOriginsFromStore.

  bool operator==(const InitOptions&) const = default;
};

// Writes cluster.toml and its secrets to options.directory, unless cluster.toml exists. With TLS,
// it then brings GetHostDirectory up to date for each host. It never replaces a secret.
// It calls ConvertChosenClusterSecret.
Result<ClusterConfig> InitializeCluster(const InitOptions& options);

// Checks `config`, and with TLS brings GetHostDirectory up to date for each host.
Status UpdateHostDirectories(const std::filesystem::path& directory, ClusterConfig config);

}  // namespace wavelength
