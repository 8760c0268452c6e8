#include "controller/driver/node_connections.h"

#include <spdlog/spdlog.h>

#include "net/tcp.h"
#include "node/driver/tcp_options.h"

namespace wavelength {
namespace {

// A revoked node's connection stays open for this long, so that it receives its last command.
constexpr Duration kRevocationDeliveryTime = 1s;
// One and a half intervals between the keepalive frames of a node.
constexpr Duration kMaxSilence = RpcLimits().silence_timeout / 4;

Status MakeRevocationError() {
  return MakeError(ErrorCode::kPermissionDenied, "an operator has revoked the node");
}

}  // namespace

Task<ConnectionId> NodeConnections::ServeConnection(StreamSocket socket, NodeAuthorizer authorizer,
                                                    MessageHandler handler,
                                                    RelayedCallServer& call_server) {
  // A renegotiation's plans must cross the congested link itself.
  if (IsPeerDistant(socket.descriptor())) StartBbr(socket.descriptor());
  std::unique_lock lock(mutex_);
  const ConnectionId id = ++last_id_;
  const auto connection = std::make_shared<RpcConnection>(RpcLimits{.silence_timeout = 3s});
  connections_[id] = connection;
  lock.unlock();
  std::optional<Instant> revocation_time;
  bool was_accepted = false;
  bool carries_calls = false;
  RpcConnection::MessageHandler handle_call;

  const RpcConnection::MessageHandler parse_message = [&](std::string_view data) -> Status {
    if (carries_calls) return authorizer.IsRevoked() ? MakeRevocationError() : handle_call(data);
    auto received = std::make_shared<ReceivedNodeMessage>();
    received->connection = id;
    pb::NodeMessage& message = *received->message;
    if (!message.ParseFromArray(data.data(), static_cast<int>(data.size()))) {
      return MakeInvalidArgument("a message of {} bytes is not a NodeMessage", data.size());
    }
    WL_RETURN_IF_ERROR(authorizer.AuthenticateMessage(message));
    if (message.opens_call_connection() && message.has_hello() &&
        message.hello().role() == pb::ROLE_RELAY) {
      carries_calls = true;
      if (authorizer.IsRevoked()) return MakeRevocationError();
      handle_call = call_server.OpenSession(message.hello(), connection);
      return {};
    }
    if (!revocation_time && authorizer.IsRevoked()) {
      revocation_time = ReadClock();
      SendRevocation(id, authorizer.shard());
    }
    was_accepted |= !revocation_time;
    if (!revocation_time) return handler(std::move(received));
    if (ReadClock() - *revocation_time < kRevocationDeliveryTime) return {};
    return MakeError(ErrorCode::kPermissionDenied, "the node has not closed it");
  };
  const Error error = co_await connection->Run(std::move(socket), parse_message);
  // A revoked node that runs keeps connecting.
  if (!carries_calls && (!revocation_time || was_accepted)) {
    spdlog::info("The connection of {} ended: {}", authorizer.node_name(),
                 revocation_time ? "an operator has revoked the node" : error.message);
  }
  lock.lock();
  connections_.erase(id);
  co_return id;
}

void NodeConnections::SendCommand(ConnectionId id, std::string_view serialized_command) {
  const std::lock_guard lock(mutex_);
  const auto connection = connections_.find(id);
  if (connection != connections_.end()) connection->second->Send(serialized_command);
}

bool NodeConnections::IsSilent(ConnectionId id) {
  const std::lock_guard lock(mutex_);
  const auto connection = connections_.find(id);
  return connection == connections_.end() || connection->second->MeasureSilence() > kMaxSilence;
}

void NodeConnections::SendRevocation(ConnectionId id, uint32_t shard) {
  pb::NodeCommand command;
  command.set_shard(shard);
  command.set_epoch(leader_epoch_);
  command.set_is_revoked(true);
  const std::lock_guard lock(mutex_);
  connections_.extract(id).mapped()->Send(command.SerializeAsString() + fence_.GetCommandSuffix());
}

}  // namespace wavelength
