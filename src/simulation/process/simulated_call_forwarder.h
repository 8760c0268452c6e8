#pragma once

#include <functional>
#include <map>

#include "relay/core/call_forwarder.h"
#include "relay/core/segment_router.h"
#include "simulation/process/keepalive_monitor.h"

namespace wavelength {

// The part of a simulated relay that drives a CallForwarder: the viewers' calls, and a connection
// for them to each controller of the shard.
class SimulatedCallForwarder final : public SimulatedProcess, private CallForwarderEffects {
 public:
  // Takes over the socket of a call whose reply locates the media on this relay.
  using MediaHandler =
      std::function<void(SocketId socket, const MediaRequest& request, MediaReplyMessage reply)>;

  // Must be a member of the program that runs on `host`.
  SimulatedCallForwarder(SimulatedWorld& world, SimulatedHost& host, uint32_t shard,
                         MediaHandler media_handler);

  bool OwnsSocket(SocketId socket) const;
  // These two require OwnsSocket(socket), or a ViewerCallMessage.
  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() override;

  void HandleLeaderCommand(const std::string& controller_name, bool is_unreachable);

 private:
  struct Controller {
    std::string name;
    SocketId socket = 0;
    bool has_answered = false;
  };
  struct ViewerCall {
    SocketId socket;
    ViewerCallMessage message;
    Duration arrival_time;  // On the world's clock.
  };

  void SendCall(size_t controller_index, ForwardedCallId id) override;
  void CancelCall(size_t controller_index, ForwardedCallId id) override;
  void RefuseCall(ForwardedCallId id, const Problem& problem) override;

  void ConnectToController(size_t index);
  std::optional<size_t> FindController(SocketId socket) const;
  void AddCall(SocketId socket, ViewerCallMessage message);
  void AnswerViewer(ForwardedCallId id, StreamReply reply);

  MediaHandler media_handler_;
  std::vector<Controller> controllers_;
  KeepaliveMonitor controller_sockets_{world().network, host()};
  ForwardedCallId last_call_id_ = 0;
  std::map<ForwardedCallId, ViewerCall> calls_;
  std::map<SocketId, ForwardedCallId> call_ids_by_socket_;
  CallForwarder forwarder_;
  SegmentRouter<StreamId, StreamReply> segment_router_;
};

}  // namespace wavelength
