#pragma once

#include "relay/core/relay_core.h"
#include "simulation/model/pool_model.h"
#include "simulation/process/data_node_process.h"
#include "simulation/process/simulated_call_forwarder.h"

namespace wavelength {

// Drives a RelayCore and a CallForwarder.
class RelayProcess final : public DataNodeProcess, private RelayEffects {
 public:
  RelayProcess(SimulatedWorld& world, SimulatedHost& host, const RelayConfig& config);

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;

  const RelayCore& core() const { return core_; }
  Bytes GetAllocatedSize() { return resources_.allocator().GetAllocatedSize(); }

 private:
  std::vector<pb::StreamReport> ExecuteCommand(const pb::NodeCommand& command) override;
  void HandleDataMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleDataClose(SocketId socket) override;
  Instant FlushData() override;
  DeliveryMeter* GetDeliveryMeter() override { return &resources_.delivery_meter(); }
  void HandleIsolation() override { resources_.RecordIsolation(now()); }
  void HandleLeaderCommand(const std::string& controller_name, bool is_unreachable) override {
    call_forwarder_.HandleLeaderCommand(controller_name, is_unreachable);
  }

  void SendReport(pb::StreamReport report) override { reports_.push_back(std::move(report)); }
  void AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) override;
  void RefuseViewer(ViewerConnectionId viewer, MediaRefusal refusal) override;
  Bytes WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) override;
  ViewerBacklog GetViewerBacklog(ViewerConnectionId viewer) override;
  void CloseViewer(ViewerConnectionId viewer, bool is_complete) override;
  void SendRead(const std::string& origin, const RangeRead& read) override;
  void CloseOrigin(const std::string& origin) override;

  void HandleMediaRequest(SocketId socket, const MediaRequest& request);
  // Returns false unless the media request of `viewer` came from a call.
  bool SendMediaReply(ViewerConnectionId viewer, std::optional<MediaHeaderMessage> header);
  void ProbeViewerHost(ViewerConnectionId viewer);
  void RecordViewerClose(ViewerConnectionId viewer);

  std::vector<pb::StreamReport> reports_;
  std::map<std::string, SocketId> origin_sockets_;
  std::map<SocketId, StreamId> stream_ids_by_viewer_;
  std::set<SocketId> full_sockets_;
  PoolModel pool_;
  RelayResources resources_;
  RelayCore core_;
  std::map<SocketId, MediaReplyMessage> media_replies_;  // Until core_ answers the media request.
  SimulatedCallForwarder call_forwarder_;
};

}  // namespace wavelength
