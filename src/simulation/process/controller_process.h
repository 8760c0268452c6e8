#pragma once

#include <set>

#include "controller/core/controller_core.h"
#include "simulation/process/keepalive_monitor.h"
#include "simulation/process/requesting_process.h"

namespace wavelength {

// Drives a ControllerCore, and checks that nothing leaves it before the log holds it.
class ControllerProcess final : public RequestingProcess, private ControllerEffects {
 public:
  ControllerProcess(SimulatedWorld& world, SimulatedHost& host, const ControllerConfig& config);

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() override;

  void SubmitOperatorCommand(const pb::OperatorRecord& command);

  bool is_leader() const { return core_.is_leader(); }
  size_t pending_call_count() const { return pending_calls_.size(); }
  ShardStatus GetStatus() { return core_.GetStatus(now()); }

 private:
  using ReplyHandler = std::function<void(const StreamReply&)>;

  struct PendingCall {
    StreamId stream_id = 0;
    ReplyHandler handler;
  };

  struct Caller {
    auto operator<=>(const Caller&) const = default;

    SocketId socket = 0;
    uint64_t relayed_call_id = 0;  // 0 unless the socket is a relay's.
  };

  // A viewer's call that has reached this controller, directly or through a relay.
  struct RoutedCall {
    Caller caller;
    StreamCall call;
    Duration arrival_time{};          // On the world's clock. Without any delay on a relay's path.
    std::optional<Instant> deadline;  // Counts from the first failure.
  };

  void SendReply(CallId call, StreamReply reply) override;
  void SendCommand(ConnectionId connection, pb::NodeCommand& command,
                   std::span<PlanSource> plans) override;
  void AppendBatch(std::shared_ptr<const pb::LogBatch> batch) override;
  void ReadBatches(uint64_t sequence) override;
  void PublishBatch(std::shared_ptr<const pb::LogBatch> batch) override;

  void HandleCall(SocketId socket, StreamCall call);
  void HandleRelayedCall(SocketId socket, const RelayedCallMessage& message);
  bool IsWaiting(Caller caller) const;
  void ExecuteCall(const StreamCall& call, ReplyHandler handler);
  // These four do what ShardRouter::RouteToLeader does.
  void RouteCall(const RoutedCall& routed);
  void HandleLeaderReply(RoutedCall routed, const StreamReply* reply);
  void WatchForwardedCall(Caller caller, SocketId leader_socket, Instant contact_time);
  void AnswerCaller(Caller caller, StreamReply reply);
  void CheckIsLogged(std::string_view action, StreamId id, uint64_t generation);

  const uint32_t shard_;
  uint64_t published_sequence_ = 0;
  KeepaliveMonitor node_sockets_{world().network, host()};
  CallId last_call_id_ = 0;
  std::map<CallId, PendingCall> pending_calls_;
  std::set<Caller> relayed_callers_;  // Those that wait for a reply.
  ControllerCore core_;
  PlanEncoder plan_encoder_;
};

}  // namespace wavelength
