#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"

// The steps of writing a cluster's directory that `up`, `bench` and `init` share.
namespace wavelength {

inline constexpr std::string_view kClusterConfigFileName = "cluster.toml";

// Points to the settings of one node that depend on where it runs.
struct NodeSlot {
  std::string_view role;
  NodeConfig* node;
  std::vector<uint16_t*> ports;  // The HTTP port is first.
};

// In the order of ClusterConfig::ListNodes. The pointers point into `config`.
std::vector<NodeSlot> ListNodeSlots(ClusterConfig& config);

// Names the files of the cluster secret and the operator token, by relative paths.
void SetSecretFileNames(ClusterConfig& config);

// Names the certificate files that WriteHostDirectories creates, by relative paths.
void EnableTls(ClusterConfig& config);

// Writes each secret's file in `directory` unless it exists, readable only by its owner.
Status CreateMissingSecrets(const std::filesystem::path& directory, const ClusterConfig& config);

}  // namespace wavelength
