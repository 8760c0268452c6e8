#pragma once

#include "origin/core/disk_scheduler.h"
#include "origin/core/origin_core.h"
#include "simulation/process/data_node_process.h"

namespace wavelength {

// Drives an OriginCore and a DiskScheduler. Its disk has one device and no page cache.
class OriginProcess final : public DataNodeProcess, private OriginEffects, private DiskEffects {
 public:
  OriginProcess(SimulatedWorld& world, SimulatedHost& host, const OriginConfig& config);

 private:
  struct Load {
    SocketId socket = 0;
    RangeRead read;
    Instant deadline;
  };

  std::vector<pb::StreamReport> ExecuteCommand(const pb::NodeCommand&) override { return {}; }
  void HandleDataMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleDataClose(SocketId socket) override;
  Instant FlushData() override;
  void SendReply(RelayConnectionId connection, const RangeRead& read) override;

  void StartLoad(DiskLoadId id) override { StartProbe(id, loads_.at(id).read.size); }
  void StartProbe(DiskLoadId id, Bytes size) override;
  void RefuseLoad(DiskLoadId id) override;
  void ReportCapacity(const pb::LinkCapacity& disk) override { session().SetDiskCapacity(disk); }

  void QueueRead(SocketId socket, const RangeRead& read);
  // Cancels the loads that satisfy `predicate`.
  void CancelLoads(const std::function<bool(const Load&)>& predicate);
  bool HasRange(const RangeRead& read) const;

  LinkPacer pacer_;
  std::set<SocketId> undrained_sockets_;
  OriginCore core_;
  DiskScheduler disk_;
  std::map<DiskLoadId, Load> loads_;
};

}  // namespace wavelength
