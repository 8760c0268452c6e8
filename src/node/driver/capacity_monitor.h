#pragma once

#include <functional>
#include <memory>

#include "base/cluster_config.h"
#include "net/authentication.h"
#include "node/core/batch_clock.h"
#include "node/core/delivery_meter.h"
#include "node/core/link_pacer.h"
#include "node/driver/probe/capacity_forwarder.h"
#include "node/driver/traffic_meter.h"
#include "protocol/node.pb.h"

namespace wavelength {

struct CapacityMonitorOptions {
  std::string node_name;
  std::string region;          // Empty for an origin.
  std::string listen_address;  // The bind address with the probe port.
  NodeCredentials credentials;
  Rate egress;   // Configured wire rates.
  Rate ingress;  // 0 for an origin.
  // The monitor sets their rates. They must outlive it.
  LinkPacer* egress_pacer = nullptr;
  LinkPacer* ingress_pacer = nullptr;       // Null for an origin.
  DeliveryMeter* delivery_meter = nullptr;  // Null for an origin. It must outlive the monitor.
  // Sends the evidence about shared links to the leaders, on the monitor's thread.
  std::function<void(pb::NodeMessage)> send_evidence;
  ForwardingCallbacks forwarding;
  PeerFilter may_probe;  // May be empty. Must be thread-safe.
  pb::NodeHello hello;
  BatchClock* batch_clock = nullptr;  // Null for an origin. It must outlive the monitor.
};

// Measures a node's links on a thread of its own, and serves the padding of other nodes.
// Thread-safe.
class CapacityMonitor {
 public:
  // Called with the initial capacity before Start returns, and then on the monitor's thread after
  // each change.
  using Listener = std::function<void(const pb::NodeCapacity&)>;

  static Result<std::unique_ptr<CapacityMonitor>> Start(const ClusterConfig& config,
                                                        const CapacityMonitorOptions& options,
                                                        Listener listener);
  virtual ~CapacityMonitor() = default;

  virtual void HandleCommand(const pb::NodeCommand& command) = 0;
  // The union of the shards' peer lists.
  virtual void SetPeers(const pb::PeerList& peers) = 0;
  // See pb::NodeCommand::max_origin_padding_bps.
  virtual void SetMaxOriginPadding(Rate rate) = 0;

  // Every media connection must have a TrafficMeter::Flow: kEgress for a relay's viewers and an
  // origin's relays, kIngress for a relay's origins.
  virtual TrafficMeter& GetMeter(LinkDirection direction) = 0;
};

}  // namespace wavelength
