#pragma once

#include <atomic>

#include "net/authentication.h"
#include "node/driver/denylist.h"
#include "protocol/node.pb.h"

namespace wavelength {

// Permits the node `client` to probe the node with the key `server_key_path`, which must be an
// authenticated one. Every node has the key of probes, so the token is what names the client.
std::string SignProbeToken(const ClusterSecret& secret, std::string_view server_key_path,
                           std::string_view client);

// Which other nodes a relay or an origin serves, according to its leaders. Thread-safe, except that
// only one thread may call HandleCommand.
class PeerAuthorizer {
 public:
  // `key_path` is this node's own.
  PeerAuthorizer(ClusterSecret secret, std::string key_path)
      : secret_(std::move(secret)), key_path_(std::move(key_path)) {}

  // Also closes the probe connections of revoked nodes.
  void HandleCommand(const pb::NodeCommand& command);

  const Denylist& revoked_nodes() const { return revoked_nodes_; }
  // The empty name stands for a node without a token, which is refused unless a node of release
  // 0.2.0 still runs.
  bool IsRefused(std::string_view name) const;
  // For a peer whose key path is kProbeKeyPath, a slash and its token.
  bool MayProbe(const AuthenticatedPeer& peer) const;

 private:
  const ClusterSecret secret_;
  const std::string key_path_;
  Denylist revoked_nodes_;
  std::map<uint32_t, uint64_t>
      issuer_epochs_by_shard_;  // Of the last leader that has issued tokens.
  std::atomic<Instant> tokenless_end_time_{Instant::min()};
};

}  // namespace wavelength
