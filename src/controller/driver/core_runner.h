#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <thread>

#include "controller/core/controller_core.h"
#include "controller/driver/core_queue.h"
#include "controller/driver/node_connections.h"
#include "controller/driver/read_token_issuer.h"
#include "controller/driver/store_fence.h"
#include "net/event_loop.h"
#include "replication/controller_titles.h"
#include "store/shard_log.h"

namespace wavelength {

// Runs a ControllerCore on its own thread and carries out its effects. Thread-safe. It must outlive
// the servers that call it, and `titles`, `log` and `fence` must outlive it.
class CoreRunner final : ControllerEffects {
 public:
  // Called on the core thread with each durable batch.
  using BatchListener = std::function<void(std::shared_ptr<const pb::LogBatch>)>;

  CoreRunner(ControllerOptions options, ClusterSecret secret, const ControllerTitles& titles,
             ShardLog& log, const StoreFence& fence, BatchListener listener);
  ~CoreRunner() override;

  // Refuses a call that the core cannot start before its client's timeout. See CoreQueue for
  // `flow_index`.
  Task<StreamReply> ExecuteCall(StreamCall call, size_t flow_index);
  Task<StreamReply> ApplySetting(pb::OperatorRecord command);
  Task<StreamReply> AwaitNodes(pb::NodeRole role);
  Task<StreamReply> LogEvents(pb::LogBatch events);

  // Runs `function` on the core thread and blocks until it returns. Fails under overload.
  Status InspectCore(const std::function<void(ControllerCore&)>& function);

  bool IsConnectionSilent(ConnectionId id) { return nodes_.IsSilent(id); }

  // See ControllerCore::CheckReplay and CheckConnectivity. Does not block.
  Status CheckReplay() const;

  // Until the shard has the cluster's settings, a play is refused as by a standby.
  void MarkSettingsLoaded() { are_settings_loaded_ = true; }
  bool are_settings_loaded() const { return are_settings_loaded_; }

  void ReportDroppedCall() { has_dropped_call_ = true; }

  // Serves the authenticated connection of a relay or an origin until it closes.
  Task<> ServeNode(StreamSocket socket, NodeAuthorizer authorizer, RelayedCallServer& call_server);

 private:
  struct PendingCall;

  // The effects of one turn of the core. Memory that another thread frees returns to the core
  // thread out of cache, so they take a few allocations in all instead of some for each effect.
  struct TurnOutput {
    struct Command {
      ConnectionId connection;
      size_t size;
      size_t plan_count;
    };

    std::vector<std::shared_ptr<PendingCall>> replied_calls;
    std::vector<Command> commands;
    std::string command_data;       // The serialized commands, concatenated.
    std::vector<PlanSource> plans;  // Of all commands, in their order.
    std::string command_suffix;     // From fence_, at the start of the turn.
  };

  Task<StreamReply> AwaitReply(CorePriority priority, std::shared_ptr<PendingCall> call);
  void StartCall(PendingCall& call);
  void RunCore(const std::stop_token& stop);
  void PostOutput(std::vector<CoreQueue::Job> jobs);
  void DeliverOutput(const TurnOutput& output);
  Task<> RunAppend(std::shared_ptr<const pb::LogBatch> batch);
  Task<> RunRead(uint64_t sequence);
  void UpdateReplayStatus();
  void PushStoreResult(std::function<void()> handler);

  void SendReply(CallId call, StreamReply reply) override;
  void SendCommand(ConnectionId connection, pb::NodeCommand& command,
                   std::span<PlanSource> plans) override;
  void AppendBatch(std::shared_ptr<const pb::LogBatch> batch) override;
  void ReadBatches(uint64_t sequence) override;
  void PublishBatch(std::shared_ptr<const pb::LogBatch> batch) override;

  const ControllerTitles& titles_;
  ShardLog& log_;
  const StoreFence& fence_;
  const BatchListener listener_;
  NodeConnections nodes_{fence_};
  CoreQueue queue_;
  std::atomic<bool> has_dropped_call_ = false;
  std::atomic<bool> are_settings_loaded_ = false;
  std::atomic<size_t> unsent_plan_count_ = 0;  // Posted to output_loop_.
  mutable std::mutex replay_mutex_;
  Status replay_status_;  // Guarded by replay_mutex_.

  // Used only by core_thread_.
  ControllerCore core_;
  CallId last_call_id_ = 0;
  boost::unordered_flat_map<CallId, std::shared_ptr<PendingCall>> pending_calls_;
  TurnOutput output_;
  std::optional<Instant> replay_start_time_;  // While the replay is not at the end of the log.
  Instant next_replay_warning_time_ = Instant::max();

  // Used only by output_loop_.
  ReadTokenIssuer read_tokens_;
  PlanEncoder plan_encoder_;
  pb::NodeCommand command_;  // Scratch space.

  EventLoop log_loop_{"log"};        // Runs the requests to the store.
  EventLoop output_loop_{"output"};  // Completes and delivers output_.
  std::jthread core_thread_;
};

}  // namespace wavelength
