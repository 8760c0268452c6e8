#pragma once

#include "node/core/controller_session.h"
#include "node/core/delivery_meter.h"
#include "simulation/process/keepalive_monitor.h"
#include "simulation/process/simulated_capacity_driver.h"

namespace wavelength {

// What a simulated relay and origin share: their controller connections and their measurement.
class DataNodeProcess : public SimulatedProcess {
 public:
  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() final;

  SimulatedCapacityDriver& capacity_driver() { return *capacity_driver_; }

 protected:
  // Connects to the controllers of `shard`, or of all shards.
  DataNodeProcess(SimulatedWorld& world, SimulatedHost& host, pb::NodeHello hello,
                  std::optional<uint32_t> shard);

  virtual std::vector<pb::StreamReport> ExecuteCommand(const pb::NodeCommand& command) = 0;
  virtual void HandleDataMessage(SocketId socket, const SimulatedMessage& message) = 0;
  virtual void HandleDataClose(SocketId socket) = 0;
  virtual Instant FlushData() = 0;

  virtual DeliveryMeter* GetDeliveryMeter() { return nullptr; }
  virtual void HandleIsolation() {}
  virtual void HandleLeaderCommand(const std::string& /*controller_name*/,
                                   bool /*is_unreachable*/) {}

  // The constructor of each role calls it.
  void StartMeasurement(NodePacing pacing);
  ControllerSession& session() { return session_; }

 private:
  void ConnectToController(const ControllerConfig& controller);
  // Returns when to continue.
  Instant SendPeriodicEvidence();
  void ForwardCapacity(const pb::ForwardedCapacity& capacity);
  void HandleForwardingMessage(SocketId socket, const pb::NodeMessage& message);

  const pb::NodeHello hello_;
  std::map<SocketId, const ControllerConfig*> controllers_;
  KeepaliveMonitor controller_sockets_{world().network, host()};
  ControllerSession session_;
  std::optional<SimulatedCapacityDriver> capacity_driver_;
  Instant next_evidence_time_;
  std::map<std::string, SocketId> forwarding_sockets_;  // By peer.
};

}  // namespace wavelength
