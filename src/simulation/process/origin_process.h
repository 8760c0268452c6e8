#pragma once

#include "origin/core/origin_core.h"
#include "simulation/process/data_node_process.h"

namespace wavelength {

// Drives an OriginCore.
class OriginProcess final : public DataNodeProcess, private OriginEffects {
 public:
  OriginProcess(SimulatedWorld& world, SimulatedHost& host, const OriginConfig& config);

 private:
  std::vector<pb::StreamReport> ExecuteCommand(const pb::NodeCommand&) override { return {}; }
  void HandleDataMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleDataClose(SocketId socket) override { core_.HandleDisconnect(socket); }
  Instant FlushData() override;
  void SendReply(RelayConnectionId connection, const RangeRead& read) override;

  bool HasRange(const RangeRead& read) const;

  LinkPacer pacer_;
  std::set<SocketId> undrained_sockets_;
  OriginCore core_;
};

}  // namespace wavelength
