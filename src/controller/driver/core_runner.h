#pragma once

#include <atomic>
#include <thread>

#include "controller/core/controller_core.h"
#include "controller/driver/core_queue.h"
#include "controller/driver/node_connections.h"
#include "net/event_loop.h"
#include "replication/controller_titles.h"
#include "store/shard_log.h"

namespace wavelength {

// Runs a ControllerCore on its own thread and carries out its effects. Thread-safe. It must outlive
// the servers that call it, and `titles` and `log` must outlive it.
class CoreRunner final : ControllerEffects {
 public:
  // Called on the core thread with each durable batch.
  using BatchListener = std::function<void(std::shared_ptr<const pb::LogBatch>)>;

  CoreRunner(ControllerOptions options, const ControllerTitles& titles, ShardLog& log,
             BatchListener listener);
  ~CoreRunner() override;

  Task<StreamReply> ExecuteCall(StreamCall call);
  Task<StreamReply> ExecuteOperatorCommand(pb::OperatorRecord command);

  // Runs `function` on the core thread and blocks until it returns. Fails under overload.
  Status InspectCore(const std::function<void(ControllerCore&)>& function);

  void ReportDroppedCall() { has_dropped_call_ = true; }

  // Serves the authenticated connection of a relay or an origin until it closes.
  Task<> ServeNode(StreamSocket socket);

 private:
  struct PendingCall;

  Task<StreamReply> AwaitReply(CorePriority priority, std::function<void(CallId)> start_call);
  void RunCore(const std::stop_token& stop);
  Task<> RunAppend(std::shared_ptr<const pb::LogBatch> batch);
  Task<> RunRead(uint64_t sequence);
  void PushStoreResult(CoreQueue::Job job);

  void SendReply(CallId call, StreamReply reply) override;
  void SendCommand(ConnectionId connection, const pb::NodeCommand& command) override;
  void AppendBatch(std::shared_ptr<const pb::LogBatch> batch) override;
  void ReadBatches(uint64_t sequence) override;
  void PublishBatch(std::shared_ptr<const pb::LogBatch> batch) override;

  const ControllerTitles& titles_;
  ShardLog& log_;
  const BatchListener listener_;
  NodeConnections nodes_;
  CoreQueue queue_;
  std::atomic<bool> has_dropped_call_ = false;

  // Used only by core_thread_.
  ControllerCore core_;
  CallId last_call_id_ = 0;
  std::unordered_map<CallId, std::shared_ptr<PendingCall>> pending_calls_;
  std::vector<std::function<void()>> outputs_;  // The effects of the current turn.

  EventLoop output_loop_{"output"};  // Runs outputs_ and the requests to the store.
  std::jthread core_thread_;
};

}  // namespace wavelength
