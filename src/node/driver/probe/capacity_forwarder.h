#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "net/async_socket.h"
#include "net/authentication.h"
#include "node/driver/probe/probe_peers.h"

namespace wavelength {

// See the methods of ControllerSession. All must be thread-safe.
struct ForwardingCallbacks {
  std::function<std::optional<pb::ForwardedCapacity>()> get_unreported_capacity;
  std::function<bool(const pb::ForwardedCapacity&)> forward_capacity;
  std::function<void()> handle_forwarded;  // A peer has passed this node's capacity to a leader.
};

// Keeps idle connections to a few peers, which pass on a drop of this node's link while it reaches
// no controller. After ProbeMode::kForward, the node sends messages, each preceded by its size in
// two bytes, and the peer answers each with one byte: whether it has a leader.
// Used on one executor, which must stop before the forwarder is destroyed.
class CapacityForwarder {
 public:
  CapacityForwarder(NodeCredentials credentials, ForwardingCallbacks callbacks)
      : credentials_(std::move(credentials)), callbacks_(std::move(callbacks)) {}

  // Uses the first few of each role.
  void SetPeers(const Executor& executor, const ProbePeers& peers);
  // The peer's side, after the mode. Thread-safe.
  Task<Status> ServeConnection(AsyncSocket& socket) const;

 private:
  // `is_needed` expires when the peer is removed.
  Task<> KeepConnected(std::string address, std::weak_ptr<bool> is_needed);
  Task<Status> SendCapacities(StreamSocket stream, std::weak_ptr<bool> is_needed);

  const NodeCredentials credentials_;
  const ForwardingCallbacks callbacks_;
  std::map<std::string, std::shared_ptr<bool>> peers_;  // By address.
};

}  // namespace wavelength
