#pragma once

#include <string_view>

#include "base/cluster_config.h"

namespace wavelength {

// Runs the supervisor and HTTP listener of the store called `name` until SIGINT or SIGTERM. See
// StoreSupervisorOptions for `trusts_disk`.
Status RunStoreNode(const ClusterConfig& config, std::string_view name, bool trusts_disk);

}  // namespace wavelength
