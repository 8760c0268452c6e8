#include "controller/driver/node_connections.h"

#include <spdlog/spdlog.h>

#include "net/tcp.h"
#include "node/driver/tcp_options.h"

namespace wavelength {

Task<ConnectionId> NodeConnections::ServeConnection(StreamSocket socket, NodeAuthorizer authorizer,
                                                    MessageHandler handler) {
  // A renegotiation's plans must cross the congested link itself.
  if (IsPeerDistant(socket.descriptor())) StartBbr(socket.descriptor());
  std::unique_lock lock(mutex_);
  const ConnectionId id = ++last_id_;
  RpcConnection& connection =
      connections_.try_emplace(id, RpcLimits{.silence_timeout = 3s}).first->second;
  lock.unlock();

  const RpcConnection::MessageHandler parse_message = [&](std::string_view data) -> Status {
    auto received = std::make_shared<ReceivedNodeMessage>();
    received->connection = id;
    pb::NodeMessage& message = *received->message;
    if (!message.ParseFromArray(data.data(), static_cast<int>(data.size()))) {
      return MakeInvalidArgument("a message of {} bytes is not a NodeMessage", data.size());
    }
    WL_RETURN_IF_ERROR(authorizer.AuthorizeMessage(message));
    return handler(std::move(received));
  };
  const Error error = co_await connection.Run(std::move(socket), parse_message);
  spdlog::info("The connection of {} ended: {}", authorizer.node_name(), error.message);
  lock.lock();
  connections_.erase(id);
  co_return id;
}

void NodeConnections::SendCommand(ConnectionId id, std::string_view serialized_command) {
  const std::lock_guard lock(mutex_);
  const auto connection = connections_.find(id);
  if (connection != connections_.end()) connection->second.Send(serialized_command);
}

}  // namespace wavelength
