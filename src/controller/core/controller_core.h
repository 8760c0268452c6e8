#pragma once

#include <map>
#include <memory>
#include <span>

#include "base/result.h"
#include "controller/core/connectivity.h"
#include "controller/core/controller_effects.h"
#include "controller/core/controller_options.h"
#include "controller/core/shard_status.h"

namespace wavelength {

class Follower;
class Leader;
class TitleRegistry;

// One controller of one shard, as a deterministic state machine: events and time in, effects out.
// It starts as a standby. Not thread-safe; `titles` and `effects` must outlive it.
class ControllerCore {
 public:
  ControllerCore(ControllerOptions options, const TitleRegistry& titles, ControllerEffects& effects,
                 Instant now);
  ControllerCore(const ControllerCore&) = delete;
  ControllerCore& operator=(const ControllerCore&) = delete;
  ~ControllerCore();

  // A hint that calls about these streams follow. It has no effect but on speed.
  void PrefetchStreams(std::span<const StreamId> ids) const;
  void HandleCall(CallId id, StreamCall call, Instant now);
  // Overload has kept calls from the core, so a viewer's silence does not mean that it has left.
  void HandleDroppedCalls();
  // Whether failovers have been answered late for a while, so that plays should wait for them.
  bool HasLateFailovers(Instant now) const;
  // Only `problem` matters in the replies of the next three. The first is CheckTarget, and then the
  // second.
  void HandleOperatorCommand(CallId id, const pb::OperatorRecord& command, Instant now);
  // Logs a command, also one whose target this shard does not know.
  void ApplySetting(CallId id, const pb::OperatorRecord& command, Instant now);
  // See NodeBarrier.
  void AwaitNodes(CallId id, pb::NodeRole role, Instant now);
  // Logs the records of `events`, which change no state. Only `problem` matters in the reply.
  void HandleEvents(CallId id, const pb::LogBatch& events, Instant now);
  void HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message, Instant now);
  void HandleDisconnect(ConnectionId connection, Instant now);
  void HandleAppendResult(const Status& status, Instant now);
  void HandleReadResult(const Result<LogPage>& page, Instant now);

  // Runs timers and emits the batched commands and appends. Call it after each group of events,
  // and at least every 10 ms.
  void Flush(Instant now, Duration unix_time);

  bool is_leader() const { return leader_ != nullptr; }
  uint64_t GetLeaderEpoch() const;  // That of the newest known batch.
  // A problem unless this controller leads a shard that has the target of `command`.
  std::optional<Problem> CheckTarget(const pb::OperatorRecord& command) const;
  std::vector<pb::OperatorRecord> ListSettings() const;  // Those in force.
  // Fails, with the reason, on a standby that could not take over.
  Status CheckReplay(Instant now) const;
  // Fails on a standby that would lose nodes if it took over.
  Status CheckConnectivity(Instant now) const;
  // The author of the newest known batch; may be empty.
  const std::string& leader_name() const;
  // The result has at most `max_node_count` nodes, from index `first_node` on. Only a result with
  // fewer has the shared links and the settings. `is_silent` tells whether a connection's keepalive
  // is overdue.
  ShardStatus GetStatus(Instant now, NodeIndex first_node = 0, size_t max_node_count = SIZE_MAX,
                        const std::function<bool(ConnectionId)>& is_silent = {});
  // See FindStreamsOfResource.
  std::vector<StreamViewer> ListStreamsOfResource(std::string_view name, size_t limit);
  // See wavelength::CountStreamsOfResource.
  int64_t CountStreamsOfResource(std::string_view name, std::span<const StreamId> ids);

 private:
  ShardState& GetState() const;
  void CountConnections();
  void BecomeLeader(const pb::LogBatch& claim, Instant now);
  void BecomeFollower(Instant now);
  void PublishNewBatch(const std::shared_ptr<const pb::LogBatch>& batch);

  const ControllerOptions options_;
  const TitleRegistry& titles_;
  ControllerEffects& effects_;
  // Exactly one of the two roles exists.
  std::unique_ptr<Follower> follower_;
  std::unique_ptr<Leader> leader_;
  bool is_former_append_pending_ = false;  // Of a leader role that has ended.
  std::map<ConnectionId, pb::NodeHello> connections_;
  Connectivity connectivity_;  // Of connections_.
  uint64_t published_sequence_ = 0;
};

}  // namespace wavelength
