#pragma once

#include "controller/core/calls/call_handler.h"
#include "controller/core/links/late_delivery_monitor.h"
#include "controller/core/links/shared_link_monitor.h"
#include "controller/core/log/snapshot_writer.h"
#include "controller/core/nodes/node_barrier.h"
#include "controller/core/nodes/report_handler.h"
#include "controller/core/share_exchange.h"
#include "controller/core/title_enforcer.h"
#include "controller/core/unloaded_stream_releaser.h"

namespace wavelength {

// The leader role for one epoch. Its state runs ahead of the log, so it is discarded with the role.
// The methods are those of ControllerCore.
class Leader {
 public:
  Leader(const ControllerOptions& options, ControllerEffects& effects,
         std::unique_ptr<ShardState> state, LogPosition position, LedgerTime ledger_time,
         Duration max_ledger_time_lag, Instant now);

  void HandleCall(CallId id, StreamCall call, Instant now);
  void HandleDroppedCalls() { viewers_.PostponeVanishing(); }
  std::optional<Problem> CheckTarget(const pb::OperatorRecord& command) const;
  void ApplySetting(CallId id, const pb::OperatorRecord& command, Instant now);
  void AwaitNodes(CallId id, pb::NodeRole role, Instant now);
  void HandleEvents(CallId id, const pb::LogBatch& events, Instant now);
  void HandleHello(ConnectionId connection, const pb::NodeHello& hello, Instant now);
  void HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message, Instant now);
  // Returns whether the connection had a session.
  bool HandleDisconnect(ConnectionId connection, Instant now);
  // `status` is not a conflict. Returns the batch if it is durable, or null.
  std::shared_ptr<const pb::LogBatch> HandleAppendResult(const Status& status, Instant now);
  void Flush(Connectivity connectivity, Instant now, Duration unix_time);
  // Fails the open calls, before the role ends.
  void Resign(const Problem& problem) { calls_.FailAll(problem); }

  const LeaderContext& context() const { return context_; }
  bool is_append_pending() const { return log_.is_append_pending(); }
  const NodeSessions& sessions() const { return sessions_; }
  bool is_log_stalled() const { return log_.IsStalled(); }

 private:
  void AdvanceClock(Instant now);
  // Answers the call with a problem, and returns false, if it cannot be executed promptly.
  bool AcceptCall(CallId id, StreamCall call);
  void ReplanStreamsOfRelay(NodeIndex relay);
  void RunTimers();
  void RunMaintenance();

  std::unique_ptr<ShardState> state_;
  LeaderContext context_;
  LogWriter log_;
  CallTable calls_{context_};
  NodeSessions sessions_{context_, log_};
  NodeBarrier barrier_{context_, sessions_, calls_};
  SharedLinkWriter link_writer_{context_, log_};
  ShareExchange shares_{context_, sessions_, link_writer_};
  SharedLinkMonitor shared_links_{context_, sessions_, link_writer_, shares_};
  LateDeliveryMonitor late_delivery_{context_, sessions_, link_writer_, shares_};
  ViewerMonitor viewers_{context_, log_};
  ChangePipeline changes_{context_, log_, sessions_, viewers_};
  ProgressQueries queries_{context_, sessions_};
  Replanner replanner_{context_, queries_, changes_};
  ReportHandler report_handler_{context_, log_,     sessions_, viewers_,
                                changes_, queries_, replanner_};
  RelayQuarantine quarantine_{context_};
  CallHandler call_handler_{context_, calls_,   log_,     sessions_,
                            viewers_, changes_, queries_, quarantine_};
  TitleEnforcer title_enforcer_{context_, log_, changes_, call_handler_};
  UnloadedStreamReleaser unloaded_streams_{context_, log_, sessions_};
  SnapshotWriter snapshots_{context_, log_, changes_};
  Instant next_timer_time_ = context_.now;
};

}  // namespace wavelength
