#pragma once

#include "node/core/controller_session.h"
#include "simulation/process/keepalive_monitor.h"

namespace wavelength {

// What a simulated relay and origin share: their controller connections and capacity reports.
class DataNodeProcess : public SimulatedProcess {
 public:
  void HandleMessage(SocketId socket, const SimulatedMessage& message) final;
  void HandleClose(SocketId socket) final;

 protected:
  // Connects to the controllers of `shard`, or of all shards.
  DataNodeProcess(SimulatedWorld& world, SimulatedHost& host, pb::NodeHello hello,
                  std::optional<uint32_t> shard);

  virtual std::vector<pb::StreamReport> ExecuteCommand(const pb::NodeCommand& command) = 0;
  virtual void HandleDataMessage(SocketId socket, const SimulatedMessage& message) = 0;
  virtual void HandleDataClose(SocketId socket) = 0;
  virtual void SetPacingRates(Rate egress, Rate ingress) = 0;

  ControllerSession& session() { return session_; }

 private:
  void ConnectToController(const ControllerConfig& controller);
  void MeasureCapacity();

  Rate egress_goodput_;
  Rate ingress_goodput_;
  std::map<SocketId, const ControllerConfig*> controllers_;
  KeepaliveMonitor controller_sockets_{world().network, host()};
  ControllerSession session_;
};

}  // namespace wavelength
