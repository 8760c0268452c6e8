#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/cluster_config.h"

namespace wavelength {

// The subdirectory with all the files that the nodes of `host` need.
std::filesystem::path GetHostDirectory(const std::filesystem::path& directory,
                                       const std::string& host);

// Brings GetHostDirectory up to date for each host of `config`, a configuration with TLS that was
// loaded from `directory`. A new certificate is also valid for `host_aliases`.
Status WriteHostDirectories(const std::filesystem::path& directory, const ClusterConfig& config,
                            const std::vector<std::string>& host_aliases = {});

}  // namespace wavelength
