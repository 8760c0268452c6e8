#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "capacity/link_sample.h"
#include "net/async_socket.h"
#include "net/authentication.h"
#include "node/driver/probe/probe_peers.h"
#include "node/driver/traffic_meter.h"

namespace wavelength {

// Measures the queueing delay of each direction between this node and two peers, by exchanging
// timestamps on connections that carry nothing else. Used on one executor, which must stop before
// this object is destroyed.
class DelayProbe {
 public:
  // They count the timestamps, which are over 1% of a slow link's traffic.
  struct Meters {
    TrafficMeter& egress;
    TrafficMeter& ingress;
  };

  DelayProbe(NodeCredentials credentials, Meters meters)
      : credentials_(std::move(credentials)), meters_(meters) {}

  // Answers a peer's DelayProbe until the connection fails. The peer subtracts the value of
  // `egress_delay` from the delay of each reply.
  static Task<Status> ServeConnection(AsyncSocket& socket, Meters meters,
                                      const std::atomic<Duration>& egress_delay);

  // Connects to the first two of `peers` that have `role`.
  void SetPeers(const Executor& executor, const ProbePeers& peers, pb::NodeRole role);

  // Returns the least delays of the peers' last replies, with the egress as `forward`, or nothing
  // without a recent reply. Sends the next requests.
  std::optional<QueueDelays> SampleDelays(Instant now);

 private:
  struct Peer;

  Task<> KeepConnected(std::string address, std::shared_ptr<Peer> peer);
  static Task<> ReceiveReplies(std::shared_ptr<AsyncSocket> socket, std::shared_ptr<Peer> peer);

  const NodeCredentials credentials_;
  const Meters meters_;
  std::map<std::string, std::shared_ptr<Peer>> peers_;  // By address.
};

}  // namespace wavelength
