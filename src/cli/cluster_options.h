#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/cluster_client.h"
#include "scenario/network_profile.h"

// The options that several commands share.
namespace wavelength {

// --cluster DIR, or --url, --token-file and --ca-file.
struct ClusterOptions {
  std::string directory;
  std::vector<std::string> urls;
  std::string token_file;
  std::string ca_file;
};

void AddClusterOptions(CLI::App& command, ClusterOptions& options);
// With --cluster, reads DIR/cluster.json and, if they exist, DIR/operator_token and DIR/ca.pem.
Result<ClusterAccess> ResolveClusterAccess(const ClusterOptions& options);

void AddJsonFlag(CLI::App& command, bool& prints_json);
void AddNetworkOption(CLI::App& command, std::optional<NetworkProfile>& network,
                      std::string_view default_description);

}  // namespace wavelength
