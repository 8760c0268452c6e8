#include "controller/core/controller_core.h"

#include <ranges>
#include <set>
#include <unordered_map>

#include "controller/core/calls/problems.h"
#include "controller/core/follower.h"
#include "controller/core/leader.h"

namespace wavelength {
namespace {

Problem MakeNotLeaderProblem() {
  return MakeTransientProblem(ProblemReason::kNotLeader, "this controller does not lead its shard");
}

}  // namespace

ControllerCore::ControllerCore(ControllerOptions options, const TitleRegistry& titles,
                               ControllerEffects& effects, Instant now)
    : options_(std::move(options)),
      titles_(titles),
      effects_(effects),
      follower_(std::make_unique<Follower>(options_, titles, effects, now)) {}

ControllerCore::~ControllerCore() = default;

void ControllerCore::PrefetchStreams(std::span<const StreamId> ids) const {
  if (leader_) leader_->context().state.PrefetchStreams(ids);
}

void ControllerCore::HandleCall(CallId id, StreamCall call, Instant now) {
  if (!leader_) return effects_.SendReply(id, {.problem = MakeNotLeaderProblem()});
  leader_->HandleCall(id, std::move(call), now);
}

void ControllerCore::HandleDroppedCalls() {
  if (leader_) leader_->HandleDroppedCalls();
}

bool ControllerCore::HasLateFailovers(Instant now) const {
  return leader_ && leader_->context().failover_delay.GetDelay(now) > 0s;
}

void ControllerCore::HandleOperatorCommand(CallId id, const pb::OperatorRecord& command,
                                           Instant now) {
  if (auto problem = CheckTarget(command)) return effects_.SendReply(id, {.problem = problem});
  ApplySetting(id, command, now);
}

void ControllerCore::ApplySetting(CallId id, const pb::OperatorRecord& command, Instant now) {
  if (!leader_) return effects_.SendReply(id, {.problem = MakeNotLeaderProblem()});
  leader_->ApplySetting(id, command, now);
}

void ControllerCore::AwaitNodes(CallId id, pb::NodeRole role, Instant now) {
  if (!leader_) return effects_.SendReply(id, {.problem = MakeNotLeaderProblem()});
  leader_->AwaitNodes(id, role, now);
}

std::optional<Problem> ControllerCore::CheckTarget(const pb::OperatorRecord& command) const {
  return leader_ ? leader_->CheckTarget(command) : MakeNotLeaderProblem();
}

std::vector<pb::OperatorRecord> ControllerCore::ListSettings() const {
  const auto settings = std::views::values(GetState().operator_settings());
  return {settings.begin(), settings.end()};
}

uint64_t ControllerCore::GetLeaderEpoch() const {
  return leader_ ? leader_->context().epoch : follower_->epoch();
}

ShardState& ControllerCore::GetState() const {
  return leader_ ? leader_->context().state : follower_->state();
}

void ControllerCore::CountConnections() {
  connectivity_.relay_count =
      std::ranges::count(std::views::values(connections_), pb::ROLE_RELAY, &pb::NodeHello::role);
  connectivity_.origin_count = connections_.size() - connectivity_.relay_count;
  std::set<std::string_view> regions;
  for (const pb::NodeHello& hello : std::views::values(connections_)) {
    if (hello.role() == pb::ROLE_RELAY) regions.insert(hello.region());
  }
  connectivity_.region_count = regions.size();
}

void ControllerCore::HandleEvents(CallId id, const pb::LogBatch& events, Instant now) {
  if (!leader_) return effects_.SendReply(id, {.problem = MakeNotLeaderProblem()});
  leader_->HandleEvents(id, events, now);
}

void ControllerCore::HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message,
                                       Instant now) {
  if (message.has_hello()) {
    connections_[connection] = message.hello();
    CountConnections();
  }
  // A leader that is cut off from the store learns of its successor only from the nodes.
  if (leader_ && message.epoch() > leader_->context().epoch) BecomeFollower(now);
  if (!leader_) return follower_->HandleNodeMessage(connection, message, now);
  if (message.has_hello()) leader_->HandleHello(connection, message.hello(), now);
  leader_->HandleNodeMessage(connection, message, now);
}

void ControllerCore::HandleDisconnect(ConnectionId connection, Instant now) {
  const auto closed = connections_.extract(connection);
  CountConnections();
  if (!closed || !leader_ || !leader_->HandleDisconnect(connection, now)) return;
  // The late hello of a process that has died can have replaced the session of its successor.
  for (const auto& [other, hello] : connections_) {
    if (hello.name() == closed.mapped().name()) leader_->HandleHello(other, hello, now);
  }
}

void ControllerCore::HandleAppendResult(const Status& status, Instant now) {
  if (std::exchange(is_former_append_pending_, false)) return;
  if (follower_) {
    const auto claim = follower_->HandleAppendResult(status, now);
    if (!claim) return;
    PublishNewBatch(claim);
    BecomeLeader(*claim, now);
  } else if (!status && status.error().code == ErrorCode::kConflict) {
    BecomeFollower(now);
    is_former_append_pending_ = false;
  } else if (const auto batch = leader_->HandleAppendResult(status, now)) {
    PublishNewBatch(batch);
  }
}

void ControllerCore::HandleReadResult(const Result<LogPage>& page, Instant now) {
  for (const auto& batch : follower_->HandleReadResult(page, now)) PublishNewBatch(batch);
}

void ControllerCore::Flush(Instant now, Duration unix_time) {
  if (leader_) {
    leader_->Flush(connectivity_, now, unix_time);
  } else if (!is_former_append_pending_) {
    follower_->Flush(connectivity_, now, unix_time);
  }
}

void ControllerCore::BecomeLeader(const pb::LogBatch& claim, Instant now) {
  leader_ = std::make_unique<Leader>(
      options_, effects_, follower_->ReleaseState(), LogPosition{claim.sequence(), claim.epoch()},
      follower_->EstimateLedgerTime(now), follower_->GetMaxLedgerTimeLag(), now);
  follower_.reset();
  for (const auto& [connection, hello] : connections_) leader_->HandleHello(connection, hello, now);
}

void ControllerCore::BecomeFollower(Instant now) {
  is_former_append_pending_ = leader_->is_append_pending();
  leader_->Resign(MakeNotLeaderProblem());
  leader_.reset();
  follower_ = std::make_unique<Follower>(options_, titles_, effects_, now);
}

// A former leader replays batches that it has already published.
void ControllerCore::PublishNewBatch(const std::shared_ptr<const pb::LogBatch>& batch) {
  if (batch->sequence() <= published_sequence_) return;
  published_sequence_ = batch->sequence();
  effects_.PublishBatch(batch);
}

Status ControllerCore::CheckConnectivity(Instant now) const {
  return follower_ ? follower_->CheckConnectivity(connectivity_, now) : Status();
}

Status ControllerCore::CheckReplay(Instant now) const {
  return follower_ ? follower_->CheckReplay(now) : Status();
}

const std::string& ControllerCore::leader_name() const {
  return leader_ ? options_.name : follower_->leader_name();
}

ShardStatus ControllerCore::GetStatus(Instant now, NodeIndex first_node, size_t max_node_count,
                                      const std::function<bool(ConnectionId)>& is_silent) {
  ShardState& state = GetState();
  ShardStatus status{
      .shard = options_.shard,
      .is_leader = is_leader(),
      .observes_nodes = leader_ && leader_->sessions().IsTakeoverComplete(),
      .leader_name = leader_name(),
      .epoch = GetLeaderEpoch(),
      .sequence = published_sequence_,
      .is_log_stalled = leader_ && leader_->is_log_stalled(),
      .ledger_time = leader_ ? now - leader_->context().ledger_origin : follower_->replayed_time(),
      .stream_count = state.streams().size() - state.cache_fill_count(),
      .cache_fill_count = state.cache_fill_count(),
      .queued_count = state.CountStreams(pb::STREAM_QUEUED),
      .paused_count = state.CountStreams(pb::STREAM_PAUSED),
      .parked_count = state.CountStreams(pb::STREAM_PARKED),
      .suspended_count = state.CountStreams(pb::STREAM_SUSPENDED)};
  std::unordered_multimap<std::string_view, ConnectionId> connections_by_name;
  if (!status.observes_nodes) {
    for (const auto& [connection, hello] : connections_)
      connections_by_name.emplace(hello.name(), connection);
  }
  for (NodeIndex index = first_node;
       index < state.nodes().size() && status.nodes.size() < max_node_count; ++index) {
    const NodeEntry& node = state.nodes()[index];
    NodeAvailability reachability = node.reachability;
    if (const auto [first, last] = connections_by_name.equal_range(node.name()); first != last) {
      const bool is_hung = is_silent && std::all_of(first, last, [&](const auto& entry) {
                             return is_silent(entry.second);
                           });
      reachability = is_hung ? NodeAvailability::kUnreachable : NodeAvailability::kUp;
    }
    const pb::NodeCapacity reported =
        leader_ ? leader_->sessions().GetReportedCapacity(index) : pb::NodeCapacity();
    status.nodes.push_back(GetNodeStatus(state, index, reachability, reported, status.ledger_time));
  }
  if (status.nodes.size() == max_node_count) return status;
  status.shared_links = ListSharedLinkStatuses(state, status.ledger_time);
  status.operator_settings = ListSettings();
  return status;
}

std::vector<StreamViewer> ControllerCore::ListStreamsOfResource(std::string_view name,
                                                                size_t limit) {
  return FindStreamsOfResource(GetState(), name, limit);
}

int64_t ControllerCore::CountStreamsOfResource(std::string_view name,
                                               std::span<const StreamId> ids) {
  return wavelength::CountStreamsOfResource(GetState(), name, ids);
}

}  // namespace wavelength
