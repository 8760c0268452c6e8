#include "controller/driver/read_token_issuer.h"

#include "replication/replica_tokens.h"

namespace wavelength {

void ReadTokenIssuer::AddConnection(ConnectionId connection, const pb::NodeHello& hello) {
  if (hello.role() == pb::ROLE_RELAY) relays_[connection].name = hello.name();
  if (!hello.uses_read_tokens()) tokenless_nodes_.insert(connection);
}

void ReadTokenIssuer::RemoveConnection(ConnectionId connection) {
  relays_.erase(connection);
  tokenless_nodes_.erase(connection);
}

void ReadTokenIssuer::AppendTokens(ConnectionId connection, const pb::NodeCommand& command,
                                   std::string& output) {
  const auto entry = relays_.find(connection);
  if (entry == relays_.end()) {
    if (tokenless_nodes_.empty()) return;
    pb::NodeCommand addition;
    addition.set_has_tokenless_nodes(true);
    addition.AppendToString(&output);
    return;
  }
  Relay& relay = entry->second;
  const auto trees = secret_.GetTrees();
  const bool is_outdated = relay.trees != trees || relay.epoch != command.epoch();
  if (!is_outdated && !command.has_peer_list()) return;
  relay.trees = trees;
  relay.epoch = command.epoch();
  pb::NodeCommand addition;
  const auto add_token = [&](const std::string& origin) {
    (*addition.mutable_read_tokens_by_origin())[origin] =
        SignReadToken(secret_, origin, relay.name);
  };
  if (is_outdated) std::ranges::for_each(relay.origin_names, add_token);
  for (const pb::NodeHello& peer : command.peer_list().peers()) {
    if (peer.role() == pb::ROLE_ORIGIN && relay.origin_names.insert(peer.name()).second)
      add_token(peer.name());
  }
  addition.AppendToString(&output);
}

}  // namespace wavelength
