#pragma once

#include <memory>
#include <optional>
#include <string>

#include "net/cluster_secret.h"
#include "net/tcp.h"

// Connections between nodes. The client names one key of the cluster secret, and each side proves
// that it knows the key by signing a random challenge of the other. The exchange reads no byte past
// its end, so the socket can then carry an RpcConnection or any other protocol. It is shut down
// if a reload ends its key; see ConnectionRegistry.
namespace wavelength {

struct NodeCredentials {
  ClusterSecret cluster_secret;
  std::shared_ptr<const TlsContext> tls;  // Null for plaintext.
  // If it is set, ConnectAuthenticated appends its result for the server's address to the key path.
  std::function<std::string(const std::string&)> get_key_path_suffix;
};

struct AuthenticatedPeer {
  std::string ip;
  std::optional<std::string> key_path;  // Absent if it knows a flat secret, and so every key.

  bool HasKey(std::string_view path) const { return !key_path || *key_path == path; }
};

using AuthenticatedHandler = std::function<Task<>(StreamSocket, AuthenticatedPeer)>;
using PeerFilter = std::function<bool(const AuthenticatedPeer&)>;

// kPermissionDenied if the server has another kProtocolVersion, or does not accept this node's key
// of `key_path`.
Task<Result<StreamSocket>> ConnectAuthenticated(std::string address, NodeCredentials credentials,
                                                std::string key_path, Duration timeout);

// Calls `handler` only for peers that know a key at or below `key_path`, and that
// `is_permitted` accepts if it is set.
Result<std::unique_ptr<TcpServer>> StartAuthenticatedServer(const ListenOptions& options,
                                                            ClusterSecret cluster_secret,
                                                            std::string_view key_path,
                                                            AuthenticatedHandler handler,
                                                            PeerFilter is_permitted = {});

}  // namespace wavelength
