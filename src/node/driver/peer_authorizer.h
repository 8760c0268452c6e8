#pragma once

#include "net/authentication.h"
#include "node/driver/denylist.h"
#include "protocol/node.pb.h"

namespace wavelength {

// Permits the node `client` to probe the node with the key `server_key_path`, which must be an
// authenticated one. Every node has the key of probes, so the token is what names the client.
std::string SignProbeToken(const ClusterSecret& secret, std::string_view server_key_path,
                           std::string_view client);

// Which other nodes a relay or an origin serves, according to its leaders. Thread-safe.
class PeerAuthorizer {
 public:
  // `key_path` is this node's own.
  PeerAuthorizer(ClusterSecret secret, std::string key_path)
      : secret_(std::move(secret)), key_path_(std::move(key_path)) {}

  // Also closes the probe connections of revoked nodes.
  void HandleCommand(const pb::NodeCommand& command);

  const Denylist& revoked_nodes() const { return revoked_nodes_; }
  // For a peer whose key path is kProbeKeyPath, a slash and its token.
  bool MayProbe(const AuthenticatedPeer& peer) const;

 private:
  const ClusterSecret secret_;
  const std::string key_path_;
  Denylist revoked_nodes_;
};

}  // namespace wavelength
