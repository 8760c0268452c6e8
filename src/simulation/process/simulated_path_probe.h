#pragma once

#include <functional>
#include <map>

#include "capacity/paths/path_probe.h"
#include "protocol/node.pb.h"
#include "simulation/model/world.h"

namespace wavelength {

// An origin's PathProbe. Its padding occupies the links of the routes, but is no message.
class SimulatedPathProbe final : private PathProbeEffects {
 public:
  using ReportSender = std::function<void(const pb::PathProbeReport&)>;

  // `world` and `origin` must outlive the probe.
  SimulatedPathProbe(SimulatedWorld& world, SimulatedHost& origin, ReportSender send_report);

  void StartProbe(uint32_t shard, const pb::PathProbeOrder& order, Instant now) {
    probe_.StartProbe(shard, order, now);
  }
  // `egress_rate` is the origin's pacing rate. Returns when to continue.
  Instant Flush(Rate egress_rate, Instant now);
  // Padding goes only to the relays that the leader of their shard has listed.
  void SetPeers(uint32_t shard, const pb::PeerList& peers) { peers_by_shard_[shard] = peers; }

 private:
  struct Peer {
    SimulatedHost* host = nullptr;
    Route route;
  };

  struct Region {
    std::vector<Peer> peers;
    PathMeter padding;
  };

  PathSample TakePathSample() override;
  void OrderPadding(const std::string& name, const PaddingOrder& order) override;
  void SendProbeReport(const pb::PathProbeReport& report) override { send_report_(report); }
  bool IsConnected(const Peer& peer) const;

  SimulatedWorld& world_;
  SimulatedHost& origin_;
  const ReportSender send_report_;
  std::map<std::string, Region> regions_;
  std::map<uint32_t, pb::PeerList> peers_by_shard_;
  Rate egress_rate_;
  Instant now_;
  PathProbe probe_{*this};
};

}  // namespace wavelength
