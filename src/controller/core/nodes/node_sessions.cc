#include "controller/core/nodes/node_sessions.h"

#include "base/check.h"
#include "capacity/link_rates.h"
#include "protocol/ledger_time.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kCommandInterval = 180ms;
// P1's second, less the 600 ms in which the probes of an idle link lower `measured` after a drop.
constexpr Duration kMaxCapacityReportAge = 400ms;
// A busy node gets hundreds of commands a second, and computing its demand reads its whole ledger.
constexpr Duration kDemandLifetime = 50ms;
// After a takeover, each relay's first answer reports all of its streams. Calls wait for as long as
// such answers arrive at most this far apart, plus the round trips that TCP's slow start adds to a
// long answer, and no longer than kMaxTakeoverTime.
constexpr Duration kMaxFirstAnswerGap = 150ms;
constexpr int kSlowStartRoundTripCount = 3;
constexpr Duration kMaxTakeoverTime = 1500ms;
constexpr size_t kMaxSilentNodesPerCommand = 64;
// With 400 origins, writing the peer lists of 750 relays at once takes half a second.
constexpr int kMaxPeerListsPerTimer = 16;
constexpr Duration kLedgerTimeAdoptionPeriod = 3s;
// Twice the longest interval between two RunTimers of a leader that is neither busy nor paused.
constexpr Duration kMaxTimerInterval = 50ms;

bool HaveSameRates(const pb::LinkCapacity& left, const pb::LinkCapacity& right) {
  return left.measured_bps() == right.measured_bps() && left.limit_bps() == right.limit_bps();
}

// The command and its acknowledgement may each need a retransmission.
Duration ComputeAcknowledgementTimeout(PathTiming timing) {
  return std::min(timing.GetMaxRoundTrip() + 2 * timing.GetRetransmissionTimeout(),
                  kNodeDownTimeout);
}

void SetStreamGeneration(StreamId id, uint64_t generation, pb::StreamGeneration& message) {
  message.set_stream_id(id);
  message.set_generation(generation);
}

}  // namespace

NodeSessions::NodeSessions(LeaderContext& context, LogWriter& log)
    : context_(context),
      log_(log),
      takeover_deadline_(context.start_time + ComputeAcknowledgementTimeout(kSlowestBackbonePath)) {
  while (sessions_.size() < context.nodes.size()) sessions_.emplace_back().last_seen = context.now;
}

void NodeSessions::Open(ConnectionId connection, const pb::NodeHello& hello) {
  const NodeIndex node = context_.nodes.FindNode(hello.name()).value_or(context_.nodes.size());
  pb::NodeRecord record;
  if (node < context_.nodes.size()) {
    record = context_.nodes[node].record;
    Close(sessions_[node].connection);
  } else {
    record.set_index(node);
    const bool owns_links = hello.role() == pb::ROLE_RELAY || context_.options.shard == 0;
    record.set_share_ppm(owns_links ? kWholeSharePpm : 0);
    sessions_.emplace_back();
  }

  Session& session = sessions_[node];
  if (record.hello().SerializeAsString() != hello.SerializeAsString()) {
    *record.mutable_hello() = hello;
    PutNodeRecord(std::move(record));
    InvalidatePeerSelection();
    session.hello_revision = peer_revision_;
  }
  node_by_connection_[connection] = node;
  session.connection = connection;
  session.last_seen = context_.now;
  session.peers.clear();
  session.peer_revision = 0;
  session.revocation_count.reset();
  GetNextCommand(node).set_query_all_streams(true);
}

void NodeSessions::Close(ConnectionId connection) {
  const auto node = FindNode(connection);
  if (!node) return;
  node_by_connection_.erase(connection);
  sessions_[*node].connection = 0;
  MarkUnreachable(*node);
  sessions_[*node].unacknowledged.clear();
}

std::optional<NodeIndex> NodeSessions::FindNode(ConnectionId connection) const {
  const auto found = node_by_connection_.find(connection);
  if (found == node_by_connection_.end()) return std::nullopt;
  return found->second;
}

void NodeSessions::HandleMessage(NodeIndex node, const pb::NodeMessage& message) {
  sessions_[node].last_seen = context_.now;
  for (const std::string& name : message.reachable_peers()) {
    if (context_.state.IsRevoked(name)) continue;  // It becomes down, and so loses its streams.
    if (const auto peer = context_.nodes.FindNode(name)) sessions_[*peer].last_seen = context_.now;
  }
  if (message.has_forwarded_capacity()) HandleForwardedCapacity(message.forwarded_capacity());
  if (message.has_capacity()) UpdateCapacity(node, message.capacity());
  if (message.acknowledged_sequence() == 0) return;
  AdoptLedgerTime(LedgerTime(message.ledger_time_us()));
  context_.planner.RecordCpuLoad(node, message.cpu_load(), context_.ledger_time());
  HandleAcknowledgement(node, message);
}

Duration NodeSessions::EstimateMessageDelay(NodeIndex node, const pb::NodeMessage& message) const {
  const NodeEntry& entry = context_.nodes[node];
  // The node's ledger time is too early after this leader has adopted a later one.
  const Instant write_time =
      std::max({context_.ledger_origin + LedgerTime(message.ledger_time_us()),
                GetAcknowledgedCommandTime(node), entry.connect_time});
  return std::max(context_.now - write_time - entry.round_trip.min_round_trip(), 0us);
}

void NodeSessions::PutNodeRecord(pb::NodeRecord record, LogWriter::Callback on_durable) {
  context_.nodes.PutRecord(record, context_.ledger_time());
  pb::LogRecord log_record;
  *log_record.mutable_node() = std::move(record);
  log_.Append(std::move(log_record), std::move(on_durable));
}

void NodeSessions::UpdateCapacity(NodeIndex node, const pb::NodeCapacity& capacity) {
  // Assigning the whole message would reallocate its links at every acknowledgement.
  pb::NodeCapacity& reported = sessions_[node].capacity;
  *reported.mutable_egress() = capacity.egress();
  *reported.mutable_ingress() = capacity.ingress();
  if (capacity.has_disk()) *reported.mutable_disk() = capacity.disk();
  reported.set_used_buffer_bytes(capacity.used_buffer_bytes());
  reported.set_redirected_player_count(capacity.redirected_player_count());
  // Versions restart with the node, so the rates are compared.
  const pb::NodeRecord& current = context_.nodes[node].record;
  if (!HaveSameRates(current.capacity().egress(), capacity.egress()) ||
      !HaveSameRates(current.capacity().disk(), capacity.disk()) ||
      current.capacity().disk().nominal_bps() != capacity.disk().nominal_bps() ||
      !HaveSameRates(current.capacity().ingress(), capacity.ingress())) {
    PutCapacity(current, capacity);
  }
}

// It may be older than a report that came directly, so it applies only if it shows a further drop.
void NodeSessions::HandleForwardedCapacity(const pb::ForwardedCapacity& forwarded) {
  const std::optional<NodeIndex> node = context_.nodes.FindNode(forwarded.node());
  if (!node) return;
  const pb::NodeCapacity& current = context_.nodes[*node].record.capacity();
  if (ComputeSendingCapacity(forwarded.capacity()).limit_bps() <
          ComputeSendingCapacity(current).limit_bps() ||
      forwarded.capacity().ingress().limit_bps() < current.ingress().limit_bps()) {
    UpdateCapacity(*node, forwarded.capacity());
  }
}

void NodeSessions::PutCapacity(pb::NodeRecord record, const pb::NodeCapacity& reported) {
  const NodeIndex node = record.index();
  *record.mutable_capacity() = reported;
  if (HasDeepDrop(record) != HasDeepDrop(context_.nodes[node].record)) InvalidatePeerSelection();
  context_.nodes.PutRecord(record, context_.ledger_time());
  nodes_with_unlogged_capacity_.insert(node);
}

void NodeSessions::LogCapacities() {
  for (const NodeIndex node : std::exchange(nodes_with_unlogged_capacity_, {})) {
    log_.AppendInPlace(
        [&](pb::LogRecord& record) { *record.mutable_node() = context_.nodes[node].record; });
  }
}

// Streams keep playing while no controller runs, and only their nodes know for how long.
void NodeSessions::AdoptLedgerTime(LedgerTime node_estimate) {
  if (context_.now - context_.start_time > kLedgerTimeAdoptionPeriod && up_count_ > 0) return;
  // This or the former leader has planned streams without that time, and a jump would shift them.
  // Until it plans a stream, a former standby corrects the delay with which it has read the log.
  const Duration jump = node_estimate - context_.ledger_time();
  if (jump > (context_.has_planned_streams ? kMaxLedgerTimeJump : context_.max_ledger_time_lag))
    return;
  context_.ledger_origin = std::min(context_.ledger_origin, context_.now - node_estimate);
}

void NodeSessions::HandleAcknowledgement(NodeIndex node, const pb::NodeMessage& message) {
  Session& session = sessions_[node];
  const uint64_t sequence = message.acknowledged_sequence();
  const auto command = std::ranges::find(session.unacknowledged, sequence, &SentCommand::sequence);
  if (command != session.unacknowledged.end()) {
    RecordRoundTrip(node, *command, LedgerTime(message.ledger_time_us()));
    UpdateCapacityAge(node);
  }
  while (!session.unacknowledged.empty() && session.unacknowledged.front().sequence <= sequence) {
    const CommandDependents dependents = std::move(session.unacknowledged.front().dependents);
    session.unacknowledged.pop_front();
    for (const CapacityHold& hold : dependents.holds) context_.planner.ReleaseHold(hold);
    for (const AcknowledgementCallback& callback : dependents.callbacks) callback(true);
  }
  if (IsUp(node) || IsOverdue(node, context_.now)) return;

  if (!IsTakeoverComplete()) {
    const Duration max_gap =
        kMaxFirstAnswerGap + kSlowStartRoundTripCount * shard_round_trip_.min_round_trip();
    takeover_deadline_ = std::clamp<Instant>(context_.now + max_gap, takeover_deadline_,
                                             context_.start_time + kMaxTakeoverTime);
  }
  SetReachability(node, NodeAvailability::kUp);
  // The next command releases whatever stale streams the node has just reported.
  for (const CapacityHold& hold : std::exchange(session.unconfirmed_holds, {})) {
    ReleaseHoldAfterNextCommand(node, hold);
  }
}

void NodeSessions::RecordRoundTrip(NodeIndex node, const SentCommand& command,
                                   LedgerTime node_time) {
  Session& session = sessions_[node];
  session.last_acknowledged = context_.now;
  session.acknowledged_command_time = command.sent_at;
  session.report_time =
      std::clamp(context_.ledger_origin + node_time, command.sent_at, context_.now);
  // Neither a report of every stream nor an outage measures the path.
  const Duration round_trip = context_.now - command.sent_at;
  if (command.queries_all_streams || round_trip > kNodeDownTimeout) return;
  context_.nodes.RecordRoundTrip(node, round_trip);
  shard_round_trip_.AddSample(round_trip);
}

pb::NodeCommand& NodeSessions::GetNextCommand(NodeIndex node) {
  Session& session = sessions_[node];
  if (!std::exchange(session.has_next_command, true)) nodes_with_commands_.push_back(node);
  return session.next_command;
}

void NodeSessions::SendPlan(NodeIndex relay, PlanSource&& plan) {
  GetNextCommand(relay);
  sessions_[relay].next_plans.push_back(std::move(plan));
}

void NodeSessions::SendCommit(NodeIndex node, StreamId id, uint64_t generation) {
  SetStreamGeneration(id, generation, *GetNextCommand(node).add_commits());
}

void NodeSessions::SendRelease(NodeIndex node, StreamId id, uint64_t generation) {
  SetStreamGeneration(id, generation, *GetNextCommand(node).add_releases());
}

void NodeSessions::AwaitAcknowledgement(NodeIndex node, AcknowledgementCallback callback) {
  WL_CHECK(IsUp(node));
  GetNextCommand(node);
  sessions_[node].next_dependents.callbacks.push_back(std::move(callback));
}

void NodeSessions::ReleaseHoldAfterNextCommand(NodeIndex relay, const CapacityHold& hold) {
  if (!IsUp(relay)) return sessions_[relay].unconfirmed_holds.push_back(hold);
  GetNextCommand(relay);
  sessions_[relay].next_dependents.holds.push_back(hold);
}

Duration NodeSessions::GetAcknowledgementTimeout(NodeIndex node) const {
  return ComputeAcknowledgementTimeout(context_.nodes[node].round_trip.timing());
}

// Each acknowledgement restarts the timeout of a node that is up, so a growing queue on its link
// does not make it unreachable. Any other node must first catch up with its commands.
bool NodeSessions::IsOverdue(NodeIndex node, Instant input_time) const {
  const Session& session = sessions_[node];
  if (session.unacknowledged.empty()) return false;
  const Duration command_age = input_time - session.unacknowledged.front().departure_time;
  const Duration timeout = GetAcknowledgementTimeout(node);
  if (command_age <= timeout) return false;
  return !IsUp(node) || command_age > kNodeDownTimeout ||
         input_time - session.last_acknowledged > timeout;
}

bool NodeSessions::HasCurrentCapacity(NodeIndex node) const {
  return IsUp(node) && context_.now - sessions_[node].acknowledged_command_time <=
                           kCommandInterval + GetAcknowledgementTimeout(node);
}

// A relay acknowledges each change, and so reports in time. An origin does so only for admissions.
// The acknowledgement timeout is no bound, because a pause of either process lengthens it.
void NodeSessions::UpdateCapacityAge(NodeIndex node) {
  const NodeEntry& entry = context_.nodes[node];
  if (entry.is_relay()) return;
  const Duration max_age =
      std::max(kMaxCapacityReportAge, kCommandInterval + 2 * entry.round_trip.min_round_trip());
  context_.nodes.SetCapacityOutdated(
      node, GetAcknowledgedCommandTime(node) < context_.now - max_age, context_.ledger_time());
}

bool NodeSessions::IsTakeoverComplete() const {
  return up_count_ >= context_.nodes.existing_count() ||
         std::min(context_.now, last_timer_time_ + kMaxTimerInterval) > takeover_deadline_;
}

void NodeSessions::MarkUnreachable(NodeIndex node) {
  if (!IsUp(node)) return;
  SetReachability(node, NodeAvailability::kUnreachable);
  Session& session = sessions_[node];
  const auto fail_dependents = [&](CommandDependents& slot) {
    const CommandDependents dependents = std::exchange(slot, {});
    std::ranges::copy(dependents.holds, std::back_inserter(session.unconfirmed_holds));
    for (const AcknowledgementCallback& callback : dependents.callbacks) callback(false);
  };
  for (SentCommand& command : session.unacknowledged) fail_dependents(command.dependents);
  fail_dependents(session.next_dependents);
}

void NodeSessions::SetReachability(NodeIndex node, NodeAvailability reachability) {
  const NodeAvailability previous = context_.nodes[node].reachability;
  if (previous == reachability) return;
  if (previous == NodeAvailability::kUp) --up_count_;
  if (reachability == NodeAvailability::kUp) ++up_count_;
  if (previous == NodeAvailability::kDown || reachability == NodeAvailability::kDown) {
    InvalidatePeerSelection();
  }
  // The viewers of a relay that is down count as disconnected. If it returns on the same
  // connection, it must report them again, or they would be released while they play.
  if (reachability == NodeAvailability::kDown) GetNextCommand(node).set_query_all_streams(true);
  context_.nodes.SetReachability(node, reachability, context_.ledger_time());
}

void NodeSessions::RunTimers() {
  silent_nodes_.clear();
  peer_list_count_ = 0;
  const size_t existing_count = context_.nodes.existing_count();
  if (std::exchange(existing_count_, existing_count) != existing_count) InvalidatePeerSelection();
  // A long turn delays its commands, and the answers that arrive meanwhile are still unread.
  // Blaming the nodes would abort their pending changes, and make their viewers fail over.
  const Instant input_time = std::min(context_.now, last_timer_time_ + kMaxTimerInterval);
  if (!IsTakeoverComplete()) {
    takeover_deadline_ = std::min(takeover_deadline_ + (context_.now - input_time),
                                  context_.start_time + kMaxTakeoverTime);
  }
  const Instant last_timer_time = std::exchange(last_timer_time_, context_.now);
  for (NodeIndex node = 0; node < sessions_.size(); ++node) {
    Session& session = sessions_[node];
    if (input_time < context_.now) {
      for (SentCommand& command : session.unacknowledged) {
        if (command.sent_at >= last_timer_time) command.departure_time = context_.now;
      }
    }
    if (IsOverdue(node, input_time)) {
      MarkUnreachable(node);
    } else if (session.connection != 0 && context_.now - session.last_sent >= kCommandInterval) {
      GetNextCommand(node);
    }
    if (session.connection != 0 && session.is_peer_list_delayed) AddPeerList(node);
    UpdateCapacityAge(node);
    if (IsUp(node)) continue;

    if (input_time - session.last_seen <= kNodeDownTimeout) {
      SetReachability(node, NodeAvailability::kUnreachable);
      if (IsTakeoverComplete()) silent_nodes_.push_back(node);
      continue;
    }
    SetReachability(node, NodeAvailability::kDown);
    for (const CapacityHold& hold : std::exchange(session.unconfirmed_holds, {})) {
      context_.planner.ReleaseHold(hold);
    }
  }
}

void NodeSessions::InvalidatePeerSelection() {
  peer_selection_.reset();
  ++peer_revision_;
}

void NodeSessions::AddPeerList(NodeIndex node) {
  Session& session = sessions_[node];
  if (session.peer_revision == peer_revision_) return;
  session.is_peer_list_delayed = peer_list_count_ == kMaxPeerListsPerTimer;
  if (session.is_peer_list_delayed) return;
  const uint64_t known_revision = std::exchange(session.peer_revision, peer_revision_);
  if (!peer_selection_) peer_selection_.emplace(context_.nodes);
  std::vector<NodeIndex> peers = peer_selection_->SelectPeers(node);
  const auto has_changed = [&](NodeIndex peer) {
    return sessions_[peer].hello_revision > known_revision;
  };
  if (peers == session.peers && std::ranges::none_of(peers, has_changed)) return;
  ++peer_list_count_;
  pb::PeerList& list = *GetNextCommand(node).mutable_peer_list();
  list.Clear();
  for (const NodeIndex peer : peers) *list.add_peers() = context_.nodes[peer].record.hello();
  session.peers = std::move(peers);
}

void NodeSessions::AddRevokedNodes(Session& session, bool is_relay) const {
  const int64_t count = context_.state.revocation_count();
  if (std::exchange(session.revocation_count, count) == count) return;
  const auto names = context_.state.ListSettingTargets(pb::OperatorRecord::REVOKE_NODE);
  session.next_command.mutable_revoked_nodes()->mutable_names()->Add(names.begin(), names.end());
  if (is_relay) return;
  for (const auto& title_id :
       context_.state.ListSettingTargets(pb::OperatorRecord::TAKE_DOWN_TITLE))
    session.next_command.add_taken_down_title_ids(title_id);
}

void NodeSessions::SendNextCommand(NodeIndex node) {
  Session& session = sessions_[node];
  pb::NodeCommand& command = session.next_command;
  const LedgerTime ledger_time = context_.ledger_time();
  const bool is_relay = context_.nodes[node].is_relay();
  const auto get_demand = [&](ResourceKind kind) {
    // An origin probes for all shards, whose demands are about proportional to their shares.
    const int64_t share_ppm = std::max(context_.nodes[node].record.share_ppm(), 1U);
    return MultiplyDivideCeil(context_.planner.GetDemand({node, kind}, ledger_time).count(),
                              kWholeSharePpm, share_ppm);
  };
  if (context_.now >= session.demand_expiry) {
    session.demand_expiry = context_.now + kDemandLifetime;
    session.egress_demand_bps = get_demand(ResourceKind::kEgress);
    if (is_relay) session.ingress_demand_bps = get_demand(ResourceKind::kIngress);
    session.unreserved_rates = context_.state.shared_links().ComputeUnreservedRates(node);
  }
  command.set_shard(context_.options.shard);
  command.set_epoch(context_.epoch);
  command.set_sequence(++session.last_sequence);
  command.set_ledger_time_us(ledger_time.count());
  command.set_is_receiver_unreachable(!IsUp(node));
  command.set_egress_demand_bps(session.egress_demand_bps);
  command.set_cycle_offset_us(session.cycle_offset.count());
  command.set_batch_spread_us(session.batch_spread.count());
  command.set_max_lead_bps(session.unreserved_rates.lead.count());
  command.set_max_origin_padding_bps(session.unreserved_rates.padding.count());
  command.set_ingress_demand_bps(session.ingress_demand_bps);
  // Successive commands take turns through a long list.
  for (size_t step = 0; step < std::min(silent_nodes_.size(), kMaxSilentNodesPerCommand); ++step) {
    const NodeIndex peer = silent_nodes_[(command.sequence() * kMaxSilentNodesPerCommand + step) %
                                         silent_nodes_.size()];
    if (context_.nodes[peer].is_relay() != is_relay) {
      command.add_unreachable_peers(context_.nodes[peer].name());
    }
  }
  AddPeerList(node);
  AddRevokedNodes(session, is_relay);

  context_.effects.SendCommand(session.connection, command, session.next_plans);
  session.last_sent = context_.now;
  session.unacknowledged.push_back({command.sequence(), context_.now, context_.now,
                                    command.query_all_streams(),
                                    std::exchange(session.next_dependents, {})});
}

void NodeSessions::Flush() {
  for (const NodeIndex node : nodes_with_commands_) {
    Session& session = sessions_[node];
    if (session.connection != 0) SendNextCommand(node);
    session.next_command.Clear();
    session.next_plans.clear();
    session.has_next_command = false;
  }
  nodes_with_commands_.clear();
}

}  // namespace wavelength
