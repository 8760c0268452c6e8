#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "node/core/capacity/capacity_core.h"
#include "node/core/controller_session.h"
#include "simulation/model/world.h"

namespace wavelength {

// Drives the CapacityCore of a simulated relay or origin. The padding of a node's own link crosses
// only that link, and the node reads that link's counters without error.
class SimulatedCapacityDriver final : private CapacityEffects {
 public:
  // The references and the pointers of `pacing` must outlive the driver.
  SimulatedCapacityDriver(SimulatedWorld& world, SimulatedHost& host, const pb::NodeHello& hello,
                          NodePacing pacing, ControllerSession& session);

  void HandleCommand(const pb::NodeCommand& command);
  Instant Flush() {
    return world_.is_measurement_stopped ? Instant::max() : core_.Flush(host_.ReadLocalClock());
  }

 private:
  struct Region {
    std::vector<SimulatedHost*> relays;
    PathMeter* media = nullptr;
    // `media` outlives a restart, whereas a real origin's count begins with its process.
    Bytes initial_media_size;
    const PathMeter* padding = nullptr;
    Bytes initial_padding_size;
  };

  LinkReading ReadLink(LinkDirection direction) override;
  Duration ReadStolenTime() override { return host_.stolen_time; }
  void TransferPadding(LinkDirection direction, Bytes size) override;
  void SendPathPadding(const std::string& region, Bytes size) override;
  void SendTimestamp(const pb::NodeHello& peer, const TimestampMessage& request) override;
  void ReportCapacity(const pb::NodeCapacity& capacity) override { session_.SetCapacity(capacity); }
  void ReportPaths(const pb::PathReport& report) override;

  SimulatedLink& GetLink(LinkDirection direction);
  const Route& GetRoute(SimulatedHost& peer);
  void SendDatagram(SimulatedHost& peer, const TimestampMessage& message);
  static void DeliverDatagram(SimulatedHost& sender, SimulatedHost& receiver,
                              const TimestampMessage& message);

  SimulatedWorld& world_;
  SimulatedHost& host_;
  ControllerSession& session_;
  const bool is_origin_;
  std::map<uint32_t, pb::PeerList> peers_by_shard_;
  std::map<std::string, Region> regions_;                   // Of an origin.
  std::unordered_map<const SimulatedHost*, Route> routes_;  // By peer.
  CapacityCore core_;
};

}  // namespace wavelength
