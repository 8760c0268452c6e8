#pragma once

#include "base/cluster_config.h"
#include "net/bearer_tokens.h"

namespace wavelength {

// The tokens of the origins' routes. They derive from the cluster secret, so that an origin needs
// no operator token. That token is accepted too if the host has it, and is the only one with a flat
// secret.
Result<BearerTokens> LoadReplicaTokens(const ClusterConfig& config);

}  // namespace wavelength
