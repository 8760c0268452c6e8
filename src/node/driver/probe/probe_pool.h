#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/authentication.h"
#include "node/driver/probe/probe_connection.h"
#include "node/driver/probe/probe_peers.h"

namespace wavelength {

struct ProbePoolOptions {
  Executor executor;
  ProbeMode mode = ProbeMode::kPush;
  NodeCredentials credentials;
  TrafficMeter* meter = nullptr;  // Must outlive the pool.
  std::string region;             // Of this node. Empty for an origin.
};

// The connections that carry the padding of one link's probes. Used on one executor, which must
// stop before the pool is destroyed.
class ProbePool {
 public:
  explicit ProbePool(ProbePoolOptions options) : options_(std::move(options)) {}

  // Keeps one connection to each of `peers`.
  void SetPeers(const ProbePeers& peers);

  // Call before each order.
  PaddingStatus UpdateStatus(Instant now);
  void OrderPadding(const PaddingOrder& order, Instant now);

 private:
  struct Slot {
    std::string address;
    bool is_origin = false;
    std::string region;  // See ProbeConnection.
    bool is_removed = false;
    ProbeConnection* connection = nullptr;  // Owned by KeepConnected. Null while connecting.
  };

  bool is_relay() const { return !options_.region.empty(); }
  std::string GetMeteredRegion(const pb::NodeHello& peer) const;
  Task<> KeepConnected(std::shared_ptr<Slot> slot);
  std::vector<ProbeConnection*> SelectConnections(const PaddingOrder& order);

  const ProbePoolOptions options_;
  std::vector<std::shared_ptr<Slot>> slots_;
};

}  // namespace wavelength
