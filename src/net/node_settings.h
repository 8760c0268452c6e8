#pragma once

#include "base/cluster_config.h"
#include "net/authentication.h"
#include "net/http_server.h"

// The network settings that every role derives from the cluster configuration.
namespace wavelength {

// The parts of the cluster secret that a node needs: none for a store, and the whole for any name
// that is not a relay's or an origin's.
std::vector<std::string> ListKeyPaths(const ClusterConfig& config, std::string_view node_name);

// Reads those parts and, if TLS is configured, the certificates. Both follow reloads.
Result<NodeCredentials> LoadNodeCredentials(const ClusterConfig& config,
                                            std::string_view node_name = {});

ListenOptions MakeListenOptions(const NodeConfig& node, uint16_t port,
                                const NodeCredentials& credentials);

// The threads of a listener to which viewers connect. Their TLS handshakes arrive in bursts, as
// after a relay's failure.
int ChooseViewerThreadCount();

HttpServerOptions MakeHttpServerOptions(const ClusterConfig& config, const NodeConfig& node,
                                        const NodeCredentials& credentials);

}  // namespace wavelength
