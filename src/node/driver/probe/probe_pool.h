#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/authentication.h"
#include "node/driver/probe/probe_connection.h"
#include "protocol/node.pb.h"

namespace wavelength {

// The connections that carry the padding of one link's probes. Used on one executor, which must
// stop before the pool is destroyed.
class ProbePool {
 public:
  // `seed` should differ between nodes, so that they select different peers. A relay
  // passes `requires_origin`: other relays' full links also delay padding, so only a backlog
  // towards an origin shows that its own link is the bottleneck.
  ProbePool(Executor executor, ProbeMode mode, NodeCredentials credentials, TrafficMeter& meter,
            uint64_t seed, bool requires_origin)
      : executor_(std::move(executor)),
        mode_(mode),
        credentials_(std::move(credentials)),
        meter_(meter),
        seed_(seed),
        requires_origin_(requires_origin) {}

  // Keeps connections to some origins and some relays of `peers`.
  void SetPeers(const pb::PeerList& peers);

  // Call before each order.
  PaddingStatus UpdateStatus(Instant now);
  void OrderPadding(const PaddingOrder& order, Instant now);

 private:
  struct Slot {
    std::string address;
    bool is_origin = false;
    bool is_removed = false;
    ProbeConnection* connection = nullptr;  // Owned by KeepConnected. Null while connecting.
  };

  std::vector<std::string> SelectAddresses(const pb::PeerList& peers, pb::NodeRole role) const;
  Task<> KeepConnected(std::shared_ptr<Slot> slot);
  std::vector<ProbeConnection*> SelectConnections(const PaddingOrder& order);

  const Executor executor_;
  const ProbeMode mode_;
  const NodeCredentials credentials_;
  TrafficMeter& meter_;
  const uint64_t seed_;
  const bool requires_origin_;
  std::vector<std::shared_ptr<Slot>> slots_;
};

}  // namespace wavelength
