#pragma once

#include <memory>
#include <string>

#include "net/tcp.h"

// Connections between nodes. Each side proves that it knows the cluster secret by signing a random
// challenge of the other. The exchange reads no byte past its end, so the socket can then carry an
// RpcConnection or any other protocol.
namespace wavelength {

struct NodeCredentials {
  std::string cluster_secret;
  std::shared_ptr<const TlsContext> tls;  // Null for plaintext.
};

// kPermissionDenied if the secrets differ.
Task<Result<StreamSocket>> ConnectAuthenticated(std::string address, NodeCredentials credentials,
                                                Duration timeout);

// Calls `handler` only for peers that know `cluster_secret`.
Result<std::unique_ptr<TcpServer>> StartAuthenticatedServer(const ListenOptions& options,
                                                            std::string_view cluster_secret,
                                                            TcpServer::Handler handler);

}  // namespace wavelength
