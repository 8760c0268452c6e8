#pragma once

#include <filesystem>
#include <string>

#include "base/cluster_config.h"

namespace wavelength {

// Writes to `target` the secrets that the nodes of `host` need. A file there that they do not need
// is emptied, so that installing the directory also erases the machine's copy.
Status WriteHostSecrets(const ClusterConfig& config, const std::string& host,
                        const std::filesystem::path& target);

}  // namespace wavelength
