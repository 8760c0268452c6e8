#include "controller/driver/read_token_issuer.h"

#include "node/driver/peer_authorizer.h"
#include "replication/replica_tokens.h"

namespace wavelength {

void ReadTokenIssuer::AddConnection(ConnectionId connection, const pb::NodeHello& hello) {
  Node& node = nodes_[connection];
  node.name = hello.name();
  node.is_origin = hello.role() == pb::ROLE_ORIGIN;
}

void ReadTokenIssuer::RemoveConnection(ConnectionId connection) { nodes_.erase(connection); }

void ReadTokenIssuer::AppendTokens(ConnectionId connection, const pb::NodeCommand& command,
                                   std::string& output) {
  const auto entry = nodes_.find(connection);
  if (entry == nodes_.end()) return;
  Node& node = entry->second;
  const auto trees = secret_.GetTrees();
  const bool is_outdated = node.trees != trees || node.epoch != command.epoch();
  if (!is_outdated && !command.has_peer_list()) return;
  node.trees = trees;
  node.epoch = command.epoch();
  pb::NodeCommand addition;
  const auto add_token = [&](const std::string& origin) {
    (*addition.mutable_read_tokens_by_origin())[origin] = SignReadToken(secret_, origin, node.name);
  };
  if (is_outdated) std::ranges::for_each(node.origin_names, add_token);
  for (const pb::NodeHello& peer : command.peer_list().peers()) {
    if (!node.is_origin && peer.role() == pb::ROLE_ORIGIN &&
        node.origin_names.insert(peer.name()).second)
      add_token(peer.name());
  }
  if (command.has_peer_list()) node.peer_roles.clear();
  for (const pb::NodeHello& peer : command.peer_list().peers())
    node.peer_roles[peer.name()] = peer.role();
  if (is_outdated || command.has_peer_list()) {
    for (const auto& [name, role] : node.peer_roles) {
      const std::string key_path = role == pb::ROLE_ORIGIN
                                       ? FormatOriginKeyPath(name)
                                       : FormatRelayKeyPath(command.shard(), name);
      (*addition.mutable_probe_tokens_by_peer())[name] =
          SignProbeToken(secret_, key_path, node.name);
    }
  }
  addition.AppendToString(&output);
}

}  // namespace wavelength
