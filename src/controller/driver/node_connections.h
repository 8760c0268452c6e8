#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "controller/core/controller_effects.h"
#include "controller/driver/node_authorizer.h"
#include "controller/driver/relayed/relayed_call_server.h"
#include "controller/driver/store_fence.h"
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

  // `fence` must outlive it.
  explicit NodeConnections(const StoreFence& fence) : fence_(fence) {}

  // Serves an authenticated socket until it closes, and returns the ID that it had. The
  // messages of a relay's connection for calls go to `call_server` instead of `handler`.
  Task<ConnectionId> ServeConnection(StreamSocket socket, NodeAuthorizer authorizer,
                                     MessageHandler handler, RelayedCallServer& call_server);

  // 0 while this controller's log may be out of date, so that its revocations end no stream.
  void SetLeaderEpoch(uint64_t epoch) { leader_epoch_.store(epoch, std::memory_order_relaxed); }

  // Does nothing if the connection has closed, or its node is revoked.
  void SendCommand(ConnectionId id, std::string_view serialized_command);

  // Whether the node's keepalive is overdue, or the connection has closed.
  bool IsSilent(ConnectionId id);

 private:
  // Sends the connection's last command, after which the node closes it.
  void SendRevocation(ConnectionId id, uint32_t shard);

  const StoreFence& fence_;
  std::atomic<uint64_t> leader_epoch_ = 0;
  std::mutex mutex_;
  ConnectionId last_id_ = 0;
  std::unordered_map<ConnectionId, std::shared_ptr<RpcConnection>> connections_;
};

}  // namespace wavelength
