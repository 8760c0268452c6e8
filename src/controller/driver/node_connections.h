#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "controller/core/controller_effects.h"
#include "controller/driver/node_authorizer.h"
#include "net/rpc_connection.h"

namespace wavelength {

// A typical message lies wholly within this object, so the core thread can prefetch it.
struct ReceivedNodeMessage {
  ConnectionId connection = 0;
  alignas(void*) std::array<char, 640> storage;
  google::protobuf::Arena arena{storage.data(), storage.size()};
  pb::NodeMessage* message = google::protobuf::Arena::CreateMessage<pb::NodeMessage>(&arena);
};

// The control connections of relays and origins. Thread-safe.
class NodeConnections {
 public:
  // An error closes the connection.
  using MessageHandler = std::function<Status(std::shared_ptr<const ReceivedNodeMessage>)>;

  // Serves an authenticated socket until it closes, and returns the ID that it had.
  Task<ConnectionId> ServeConnection(StreamSocket socket, NodeAuthorizer authorizer,
                                     MessageHandler handler);

  // Does nothing if the connection has closed.
  void SendCommand(ConnectionId id, std::string_view serialized_command);

 private:
  std::mutex mutex_;
  ConnectionId last_id_ = 0;
  std::unordered_map<ConnectionId, RpcConnection> connections_;
};

}  // namespace wavelength
