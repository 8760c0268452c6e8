#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "controller/core/controller_effects.h"
#include "net/cluster_secret.h"

namespace wavelength {

// Gives each relay the tokens with which it reads from the origins, and each node those with which
// it probes its peers. The core has no secret, so they are added to its commands. Not thread-safe.
class ReadTokenIssuer {
 public:
  explicit ReadTokenIssuer(ClusterSecret secret) : secret_(std::move(secret)) {}

  void AddConnection(ConnectionId connection, const pb::NodeHello& hello);
  void RemoveConnection(ConnectionId connection);

  // Appends the tokens that the receiver of `command` lacks to `output`, which ends with the
  // serialized `command`.
  void AppendTokens(ConnectionId connection, const pb::NodeCommand& command, std::string& output);

 private:
  struct Node {
    std::string name;
    bool is_origin = false;
    std::set<std::string> origin_names;                 // For which it has a token.
    std::map<std::string, pb::NodeRole> peer_roles;     // Of its last peer list.
    std::shared_ptr<const std::vector<KeyTree>> trees;  // Which signed those tokens.
    uint64_t epoch = 0;  // The relay ignores the commands of a former epoch.
  };

  const ClusterSecret secret_;
  boost::unordered_flat_map<ConnectionId, Node> nodes_;
};

}  // namespace wavelength
