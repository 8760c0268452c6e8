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
  // Limits the mean rate of the padding on connections to origins. 0 is no limit.
  void SetMaxOriginRate(Rate rate) { max_origin_rate_ = rate; }

  // Divides `total_size` among the connections that are not stalled.
  void OrderPadding(Bytes total_size, Instant now);

 private:
  struct Slot {
    std::string address;
    bool is_origin = false;
    std::string region;  // See ProbeConnection.
    Rate ingress;        // Of a relay that is sent padding. Otherwise 0.
    bool is_removed = false;
    ProbeConnection* connection = nullptr;  // Owned by KeepConnected. Null while connecting.
  };

  bool is_relay() const { return !options_.region.empty(); }
  std::string GetMeteredRegion(const pb::NodeHello& peer) const;
  Task<> KeepConnected(std::shared_ptr<Slot> slot);
  std::vector<ProbeConnection*> SelectConnections(Bytes size, Instant now);
  bool IsOrigin(const ProbeConnection* connection) const;

  const ProbePoolOptions options_;
  Rate max_origin_rate_;
  Instant origin_resume_time_;  // When max_origin_rate_ has covered the orders so far.
  std::vector<std::shared_ptr<Slot>> slots_;
};

}  // namespace wavelength
