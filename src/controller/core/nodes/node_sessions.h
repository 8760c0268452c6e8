#pragma once

#include <deque>
#include <functional>
#include <set>

#include "controller/core/log/log_writer.h"
#include "controller/core/nodes/peer_selection.h"

namespace wavelength {

// The leader's conversation with each data node: batches commands, matches acknowledgements, logs
// capacities and decides whether the node is up, unreachable or down.
class NodeSessions {
 public:
  using AcknowledgementCallback = std::function<void(bool is_acknowledged)>;

  NodeSessions(LeaderContext& context, LogWriter& log);

  // Starts a session, which replaces the node's previous one, with a query of all its streams.
  void Open(ConnectionId connection, const pb::NodeHello& hello);
  void Close(ConnectionId connection);
  std::optional<NodeIndex> FindNode(ConnectionId connection) const;
  // Handles everything in `message` but the stream reports, which the caller handles first.
  void HandleMessage(NodeIndex node, const pb::NodeMessage& message);
  // Applies the record at once, and logs it.
  void PutNodeRecord(pb::NodeRecord record, LogWriter::Callback on_durable = nullptr);

  // Logs the newest record of each node whose capacity has changed since the last call. However
  // long the store takes, a node thus adds one record to the log's queue.
  void LogCapacities();

  // The command that the next Flush sends. It is dropped if the node has no session.
  pb::NodeCommand& GetNextCommand(NodeIndex node);
  // See pb::NodeCommand::cycle_offset_us and batch_spread_us.
  void SetBatchTiming(NodeIndex node, Duration cycle_offset, Duration spread) {
    sessions_[node].cycle_offset = cycle_offset;
    sessions_[node].batch_spread = spread;
  }
  void SendPlan(NodeIndex relay, PlanSource&& plan);
  void SendCommit(NodeIndex node, StreamId id, uint64_t generation);
  void SendRelease(NodeIndex node, StreamId id, uint64_t generation);
  // Calls back when the node, which must be up, acknowledges the next command or fails to.
  void AwaitAcknowledgement(NodeIndex node, AcknowledgementCallback callback);
  // Releases `hold` when the relay has executed the next command, or is down.
  void ReleaseHoldAfterNextCommand(NodeIndex relay, const CapacityHold& hold);

  void RunTimers();
  void Flush();

  bool IsUp(NodeIndex node) const {
    return context_.nodes[node].reachability == NodeAvailability::kUp;
  }
  // Whether the node is up and has acknowledged a recent command, so that its last report of its
  // capacity is not one that has waited in a queue of the network or of this controller.
  bool HasCurrentCapacity(NodeIndex node) const;
  // The node sent its last acknowledgement, and every later message, after this time.
  Instant GetAcknowledgedCommandTime(NodeIndex node) const {
    return sessions_[node].acknowledged_command_time;
  }
  // When the node wrote its last acknowledgement, and the reports before it.
  Instant GetReportTime(NodeIndex node) const { return sessions_[node].report_time; }
  // By how much more than a round trip `message`, which has just arrived, was delayed. It is 0 if
  // the message has no ledger time. Call it before HandleMessage.
  Duration EstimateMessageDelay(NodeIndex node, const pb::NodeMessage& message) const;
  // The round trip of the shard's recent commands, to whichever node.
  PathTiming GetShardTiming() const { return shard_round_trip_.timing(); }
  // False for a short time after a takeover, while connected nodes have not answered yet.
  bool IsTakeoverComplete() const;
  // Whether a node is unreachable but not yet down, as in a pause.
  bool HasSilentNode() const { return !silent_nodes_.empty(); }
  // The node's newest report, whose used rates the log does not follow. Empty if there is none.
  pb::NodeCapacity GetReportedCapacity(NodeIndex node) const { return sessions_[node].capacity; }
  size_t up_count() const { return up_count_; }

 private:
  // What depends on the execution of one command.
  struct CommandDependents {
    std::vector<AcknowledgementCallback> callbacks;
    std::vector<CapacityHold> holds;
  };

  struct SentCommand {
    uint64_t sequence = 0;
    Instant sent_at;
    Instant departure_time;  // No earlier than the end of a long turn that has sent it.
    bool queries_all_streams = false;
    CommandDependents dependents;
  };

  struct Session {
    ConnectionId connection = 0;
    pb::NodeCommand next_command;
    std::vector<PlanSource> next_plans;  // Its prepares.
    CommandDependents next_dependents;
    bool has_next_command = false;
    std::deque<SentCommand> unacknowledged;
    std::vector<CapacityHold> unconfirmed_holds;  // Their commands may have been lost.
    uint64_t last_sequence = 0;
    Instant last_sent;
    Instant last_acknowledged;          // When the last acknowledgement arrived.
    Instant acknowledged_command_time;  // When its command was sent.
    Instant report_time;
    int64_t egress_demand_bps = 0;
    int64_t ingress_demand_bps = 0;
    Duration cycle_offset{};
    Duration batch_spread{};
    UnreservedRates unreserved_rates;
    Instant demand_expiry = Instant::min();
    Instant last_seen;  // By this controller or by a data peer.
    pb::NodeCapacity capacity;
    std::vector<NodeIndex> peers;
    uint64_t peer_revision = 0;
    std::optional<int64_t> revocation_count;  // Of the revoked nodes that the session was sent.
    bool is_peer_list_delayed = false;
    uint64_t hello_revision = 0;  // The peer_revision_ at which the node's addresses changed.
  };

  void UpdateCapacity(NodeIndex node, const pb::NodeCapacity& capacity);
  void HandleForwardedCapacity(const pb::ForwardedCapacity& forwarded);
  void PutCapacity(pb::NodeRecord record, const pb::NodeCapacity& reported);
  void HandleAcknowledgement(NodeIndex node, const pb::NodeMessage& message);
  void RecordRoundTrip(NodeIndex node, const SentCommand& command, LedgerTime node_time);
  void AdoptLedgerTime(LedgerTime node_estimate);
  Duration GetAcknowledgementTimeout(NodeIndex node) const;
  // `input_time` is the time up to which this leader has read its nodes' messages.
  bool IsOverdue(NodeIndex node, Instant input_time) const;
  void UpdateCapacityAge(NodeIndex node);
  void MarkUnreachable(NodeIndex node);
  void SetReachability(NodeIndex node, NodeAvailability reachability);
  void InvalidatePeerSelection();
  void AddRevokedNodes(Session& session, bool is_relay) const;
  void AddPeerList(NodeIndex node);  // To its next command, if the list has changed.
  void SendNextCommand(NodeIndex node);

  LeaderContext& context_;
  LogWriter& log_;
  std::deque<Session> sessions_;  // By NodeIndex.
  boost::unordered_flat_map<ConnectionId, NodeIndex> node_by_connection_;
  std::vector<NodeIndex> nodes_with_commands_;
  std::vector<NodeIndex> silent_nodes_;  // Their peers are asked about them.
  std::optional<PeerSelection> peer_selection_;
  uint64_t peer_revision_ = 1;
  int peer_list_count_ = 0;  // Written since the last RunTimers.
  size_t up_count_ = 0;
  size_t existing_count_ = context_.nodes.existing_count();  // At the last RunTimers.
  Instant takeover_deadline_;
  Instant last_timer_time_ = context_.now;
  std::set<NodeIndex> nodes_with_unlogged_capacity_;
  RoundTripEstimator shard_round_trip_{kSlowestBackbonePath};
};

}  // namespace wavelength
