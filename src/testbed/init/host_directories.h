#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/cluster_config.h"

namespace wavelength {

inline constexpr std::string_view kAuthorityKeyFileName = "ca.key";

// The subdirectory with all the files that the nodes of `host` need.
std::filesystem::path GetHostDirectory(const std::filesystem::path& directory,
                                       const std::string& host);

// Origins of release 0.2.0 use the store. In a `directory` that this release did not create, their
// certificates keep that access until the second function is called.
bool AreOriginsExcludedFromStore(const std::filesystem::path& directory);
Status ExcludeOriginsFromStore(const std::filesystem::path& directory);

// Brings GetHostDirectory up to date for each host of `config`, a configuration with TLS that was
// loaded from `directory`. A new certificate is also valid for `host_aliases`. A certificate
// is replaced if its host has gained or lost access to the store. In the second case, it is revoked
// together with all of the host's earlier ones.
Status WriteHostDirectories(const std::filesystem::path& directory, const ClusterConfig& config,
                            const std::vector<std::string>& host_aliases = {});

}  // namespace wavelength
