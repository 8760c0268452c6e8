#pragma once

#include "base/cluster_config.h"
#include "net/authentication.h"
#include "net/http_server.h"

// The network settings that every role derives from the cluster configuration.
namespace wavelength {

// Reads the cluster secret and, if TLS is configured, the certificates.
Result<NodeCredentials> LoadNodeCredentials(const ClusterConfig& config);

ListenOptions MakeListenOptions(const NodeConfig& node, uint16_t port,
                                const NodeCredentials& credentials);

HttpServerOptions MakeHttpServerOptions(const ClusterConfig& config, const NodeConfig& node,
                                        const NodeCredentials& credentials);

}  // namespace wavelength
