#include "controller/core/leader.h"

#include "controller/core/calls/problems.h"
#include "controller/core/moved_region.h"
#include "protocol/ledger_time.h"

namespace wavelength {
namespace {

constexpr Duration kTimerInterval = 15ms;
// New plays are shed first, so that admitted streams can always fail over.
constexpr size_t kMaxOpenCallsForPlay = 50'000;
constexpr size_t kMaxOpenCalls = 200'000;
// After a longer time without an event, the controller was not running and has unread input.
constexpr Duration kMaxEventInterval = 1s;
// Without an event for this long, the controller can have missed the batch of a proof.
constexpr Duration kMinPauseTime = 100ms;

Problem MakeStoreProblem() {
  return MakeTransientProblem(ProblemReason::kStoreUnavailable,
                              "the store has not confirmed a write in time");
}

bool HasTarget(ShardState& state, const pb::OperatorRecord& command) {
  // A setting can be undone even if its target no longer exists.
  if (state.operator_settings().contains({command.kind(), command.target()})) return true;
  switch (command.kind()) {
    case pb::OperatorRecord::DRAIN_NODE:
    case pb::OperatorRecord::REVOKE_NODE:
      return state.nodes().FindNode(command.target()).has_value();
    case pb::OperatorRecord::CAP_LINK:
      return state.nodes().FindLink(command.target()) ||
             state.shared_links().FindLink(command.target());
    case pb::OperatorRecord::CLOSE_REGION:
      return state.nodes().HasRegion(command.target());
    case pb::OperatorRecord::PIN_TITLE:
      return state.titles().HasCurrentVersion(command.target()) &&
             !state.IsTakenDown(command.target());
    case pb::OperatorRecord::TAKE_DOWN_TITLE:
      return state.titles().HasTitle(command.target());
    default:
      return false;
  }
}

std::string_view DescribeTargetKind(pb::OperatorRecord::Kind kind) {
  switch (kind) {
    case pb::OperatorRecord::DRAIN_NODE:
    case pb::OperatorRecord::REVOKE_NODE:
      return "a known relay or origin";
    case pb::OperatorRecord::CAP_LINK:
      return "a known link (NODE/egress, RELAY/ingress or a shared link)";
    case pb::OperatorRecord::CLOSE_REGION:
      return "a known region";
    default:
      return "a known title";
  }
}

}  // namespace

Leader::Leader(const ControllerOptions& options, ControllerEffects& effects,
               std::unique_ptr<ShardState> state, LogPosition position, LedgerTime ledger_time,
               Duration max_ledger_time_lag, Instant now)
    : state_(std::move(state)),
      context_{.options = options,
               .effects = effects,
               .state = *state_,
               .planner = state_->planner(),
               .nodes = state_->nodes(),
               .epoch = position.epoch,
               .start_time = now,
               .now = now,
               .ledger_origin = now - ledger_time,
               .max_ledger_time_lag = max_ledger_time_lag},
      log_(context_, position.sequence) {}

// Runs before each event, so that a leader that was paused fails its old calls before the result
// of an old append can confirm them.
void Leader::AdvanceClock(Instant now) {
  context_.batch_sizer.AdvanceClock(now);
  const Duration event_interval = now - std::exchange(context_.now, now);
  if (event_interval >= kMinPauseTime) context_.resume_time = now;
  if (event_interval > kMaxEventInterval) viewers_.PostponeVanishing();
  if (!log_.IsStalled()) return;
  viewers_.PostponeVanishing();
  if (calls_.size() > 0) calls_.FailAll(MakeStoreProblem());
}

bool Leader::AcceptCall(CallId id, StreamCall call) {
  const size_t limit = call.kind == StreamCallKind::kPlay ? kMaxOpenCallsForPlay : kMaxOpenCalls;
  calls_.Add(id, std::move(call));
  if (log_.IsStalled()) {
    calls_.FailCall(id, MakeStoreProblem());
  } else if (calls_.size() > limit) {
    if (limit == kMaxOpenCalls) viewers_.PostponeVanishing();
    calls_.FailCall(id, MakeTransientProblem(ProblemReason::kOverloaded,
                                             fmt::format("{} calls are already waiting", limit)));
  }
  return calls_.Find(id) != nullptr;
}

void Leader::HandleCall(CallId id, StreamCall call, Instant now) {
  AdvanceClock(now);
  if (call.kind == StreamCallKind::kLocate && !call.client_position) call.client_position.emplace();
  call.title = context_.state.titles().ResolveId(std::move(call.title));
  call_handler_.ResolveStreamId(call);
  if (!AcceptCall(id, std::move(call))) return;
  if (sessions_.IsTakeoverComplete())
    EndStreamOfMovedRegion(calls_.Find(id)->call, context_, changes_);
  call_handler_.StartCall(id);
}

std::optional<Problem> Leader::CheckTarget(const pb::OperatorRecord& command) const {
  if (HasTarget(*state_, command)) return std::nullopt;
  return Problem{.reason = ProblemReason::kUnknownResource,
                 .detail = fmt::format("\"{}\" is not {}", command.target(),
                                       DescribeTargetKind(command.kind())),
                 .resource = command.target()};
}

void Leader::AwaitNodes(CallId id, pb::NodeRole role, Instant now) {
  AdvanceClock(now);
  if (AcceptCall(id, {})) barrier_.AddCall(id, role);
}

void Leader::ApplySetting(CallId id, const pb::OperatorRecord& command, Instant now) {
  AdvanceClock(now);
  if (!AcceptCall(id, {})) return;
  state_->ApplyOperatorCommand(command, context_.ledger_time());
  pb::LogRecord record;
  *record.mutable_operator_command() = command;
  const auto send_reply = [this, id] { calls_.SendReply(id, {}); };
  if (command.kind() != pb::OperatorRecord::TAKE_DOWN_TITLE || !command.is_enabled()) {
    return log_.Append(std::move(record), send_reply);
  }
  log_.Append(std::move(record));
  title_enforcer_.StartSweep(send_reply);
}

void Leader::HandleEvents(CallId id, const pb::LogBatch& events, Instant now) {
  AdvanceClock(now);
  if (!AcceptCall(id, {})) return;
  for (const pb::LogRecord& event : events.records()) log_.Append(event);
  log_.AppendBarrier([this, id] { calls_.SendReply(id, {}); });
}

void Leader::HandleHello(ConnectionId connection, const pb::NodeHello& hello, Instant now) {
  AdvanceClock(now);
  // A takeover greets every node, and resolving the links' members for each would take 50 ms.
  const std::optional<NodeIndex> known_node = context_.nodes.FindNode(hello.name());
  const bool has_same_region =
      known_node && context_.nodes[*known_node].record.hello().region() == hello.region();
  sessions_.Open(connection, hello);
  const NodeIndex node = *sessions_.FindNode(connection);
  if (!has_same_region) state_->shared_links().UpdateMembers(context_.ledger_time());
  context_.nodes.SetConnectTime(node, context_.now);
  viewers_.DisconnectRelay(node);
  quarantine_.ResetNode(node);
}

void Leader::HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message,
                               Instant now) {
  AdvanceClock(now);
  const auto node = sessions_.FindNode(connection);
  if (!node) return;
  // After a takeover a message reports thousands of streams. This pass overlaps their cache misses.
  for (const pb::StreamReport& report : message.reports()) {
    if (const StreamEntry* entry = state_->FindStream(report.stream_id())) {
      __builtin_prefetch(&entry->revision);
      __builtin_prefetch(&entry->relay);
      __builtin_prefetch(&entry->is_connected);
      __builtin_prefetch(&entry->connection_hook);
    }
  }
  const Duration delay = sessions_.EstimateMessageDelay(*node, message);
  for (const pb::StreamReport& report : message.reports()) {
    report_handler_.HandleReport(*node, report, delay);
  }
  quarantine_.RecordMessage(*node);
  if (message.has_forwarded_capacity())
    report_handler_.HandleViewerlessStreams(message.forwarded_capacity());
  const bool was_up = sessions_.IsUp(*node);
  sessions_.HandleMessage(*node, message);
  if (!was_up && message.acknowledged_sequence() != 0 &&
      LedgerTime(message.ledger_time_us()) > context_.ledger_time() + kMaxLedgerTimeJump) {
    ReplanStreamsOfRelay(*node);
  }
  shares_.HandleMessage(*node, message);
  shared_links_.HandleMessage(*node, message);
  late_delivery_.HandleMessage(*node, message);
}

// They have played through an outage that the ledger time omits, so they are ahead of their
// reservations.
void Leader::ReplanStreamsOfRelay(NodeIndex relay) {
  if (!context_.nodes[relay].is_relay()) return;
  for (const auto& [id, entry] : state_->streams()) {
    if (entry->relay == relay && entry->state == pb::STREAM_ADMITTED && entry->is_connected &&
        !entry->is_cache_fill) {
      replanner_.RequestReplan(id, ReplanReason::kOffPlan);
    }
  }
}

bool Leader::HandleDisconnect(ConnectionId connection, Instant now) {
  AdvanceClock(now);
  const bool has_session = sessions_.FindNode(connection).has_value();
  sessions_.Close(connection);
  return has_session;
}

std::shared_ptr<const pb::LogBatch> Leader::HandleAppendResult(const Status& status, Instant now) {
  AdvanceClock(now);
  return log_.HandleAppendResult(status);
}

void Leader::Flush(Connectivity connectivity, Instant now, Duration unix_time) {
  AdvanceClock(now);
  context_.unix_origin = now - unix_time;
  if (now >= next_timer_time_) {
    next_timer_time_ = now + kTimerInterval;
    RunTimers();
  }
  if (replanner_.is_round_due() && !log_.IsStalled()) replanner_.StartRound();
  if (log_.CanSealBatch()) {
    // In this order, a change is checked against exactly the capacity records that precede it.
    sessions_.LogCapacities();
    link_writer_.LogRecords();
    changes_.LogChanges();
  }
  log_.Flush(sessions_.up_count(), connectivity, unix_time);
  sessions_.Flush();
}

void Leader::RunTimers() {
  sessions_.RunTimers();
  barrier_.RunTimers();
  shares_.RunTimers();
  shared_links_.RunTimers();
  late_delivery_.RunTimers();
  queries_.RunTimers();
  quarantine_.RunTimers();
  unloaded_streams_.RunTimers();
  changes_.RunTimers();
  if (sessions_.IsTakeoverComplete() && !log_.IsStalled()) RunMaintenance();
  call_handler_.RunTimers();
  snapshots_.RunTimers();
}

void Leader::RunMaintenance() {
  Planner& planner = context_.planner;
  const LedgerTime ledger_time = context_.ledger_time();
  for (const auto& [id, cause, is_parked] : viewers_.CollectExpiredStreams()) {
    if (changes_.IsPending(id)) continue;
    if (cause == pb::CAUSE_PAUSE) {
      call_handler_.PauseSegmentPlayer(*context_.state.FindStream(id));
      continue;
    }
    changes_.SubmitChange(is_parked ? planner.ParkStream(id, ledger_time, cause)
                                    : planner.EndStream(id, cause, ledger_time));
  }
  title_enforcer_.RunTimers();
  replanner_.StartRound();
  for (const StreamChange& change :
       planner.RunMaintenance(ledger_time, context_.batch_sizer.size())) {
    if (change.cause == pb::CAUSE_DEQUEUE || change.cause == pb::CAUSE_QUEUE_TIMEOUT) {
      call_handler_.SubmitQueueDecision(title_enforcer_.ReviseQueueDecision(change));
    } else {
      changes_.SubmitChange(change);
    }
    if (change.cause == pb::CAUSE_CACHE_FILL) title_enforcer_.CheckNewStream(change.stream_id);
  }
}

}  // namespace wavelength
