#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "scenario/network_profile.h"
#include "simulation/model/host.h"
#include "simulation/model/path_meter.h"
#include "simulation/model/shared_link.h"
#include "simulation/model/tcp_flow.h"

namespace wavelength {

// A shaper queues this much. The rest of a link's backlog waits in the senders' sockets.
inline constexpr Duration kShaperQueueDelay = 50ms;

// The way of the packets from one host to another.
struct Route {
  // Returns when the last of `size` bytes has passed every link.
  Duration TransmitBytes(Bytes size, Duration now) const;
  void TransmitPadding(Bytes size, Duration now) const;
  // The wait of bytes that are transmitted at `now`.
  Duration GetBacklogDelay(Duration now) const;
  // The wait of a packet that occupies no link: a control message or an acknowledgement.
  Duration GetQueueDelay(Duration now) const;

  TcpPath path;
  CongestionControl congestion_control = CongestionControl::kNone;
  std::vector<SimulatedLink*> links;  // The sender's egress and the receiver's ingress.
  std::vector<SimulatedSharedLink*> shared_links;
  Duration max_queue_delay{};  // Of each link.
  // From an origin to the relays of one region; else null.
  PathMeter* media_meter = nullptr;
  PathMeter* padding_meter = nullptr;
};

// The physical network of a cluster: its delays, its loss and its shared links.
class NetworkTopology {
 public:
  // `cluster` includes the undeclared links, and must outlive the topology.
  NetworkTopology(const ClusterConfig& cluster, const NetworkProfile& profile);

  Route FindRoute(SimulatedHost& from, SimulatedHost& to);
  SimulatedSharedLink& GetSharedLink(const std::string& name) { return shared_links_[name]; }
  const NetworkProfile& profile() const { return profile_; }

 private:
  // A viewer reaches a relay over its access path, and a relay the core over the backbone.
  enum class Tier { kCore, kRelay, kViewer };

  Tier GetTier(const SimulatedHost& host) const;

  const ClusterConfig& cluster_;
  const NetworkProfile profile_;
  std::map<std::string, std::string> relay_regions_;
  std::map<std::string, SimulatedSharedLink> shared_links_;
  std::map<std::pair<std::string, std::string>, PathMeter> media_meters_;
  std::map<std::pair<std::string, std::string>, PathMeter> padding_meters_;
};

}  // namespace wavelength
