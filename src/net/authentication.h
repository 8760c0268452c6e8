#pragma once

#include <memory>
#include <optional>
#include <string>

#include "net/cluster_secret.h"
#include "net/tcp.h"

// Connections between nodes. The client names one key of the cluster secret, and each side proves
// that it knows the key by signing a random challenge of the other. The exchange reads no byte past
// its end, so the socket can then carry an RpcConnection or any other protocol.
namespace wavelength {

struct NodeCredentials {
  ClusterSecret cluster_secret;
  std::shared_ptr<const TlsContext> tls;  // Null for plaintext.
};

struct AuthenticatedPeer {
  std::string ip;
  std::optional<std::string> key_path;  // Absent if it knows a flat secret, and so every key.

  bool HasKey(std::string_view path) const { return !key_path || *key_path == path; }
};

using AuthenticatedHandler = std::function<Task<>(StreamSocket, AuthenticatedPeer)>;

// kPermissionDenied if the server does not accept this node's key of `key_path`.
Task<Result<StreamSocket>> ConnectAuthenticated(std::string address, NodeCredentials credentials,
                                                std::string key_path, Duration timeout);

// Calls `handler` only for peers that know a key at or below `key_path`.
Result<std::unique_ptr<TcpServer>> StartAuthenticatedServer(const ListenOptions& options,
                                                            ClusterSecret cluster_secret,
                                                            std::string_view key_path,
                                                            AuthenticatedHandler handler);

}  // namespace wavelength
