#include "simulation/process/controller_process.h"

#include "controller/core/calls/problems.h"
#include "scenario/fault.h"
#include "simulation/process/store_process.h"

namespace wavelength {
namespace {

constexpr Duration kFlushInterval = 10ms;
constexpr Duration kStoreTimeout = 2s;
constexpr Duration kForwardTimeout = 7s;
// As in ShardRouter, LeaderDirectory and HttpClient.
constexpr Duration kCancellationPollInterval = 50ms;
constexpr Duration kTakeoverTimeout = 2500ms;
constexpr Duration kRoutingRetryDelay = 25ms;
constexpr Duration kLeaderReportLifetime = 1s;

ControllerOptions DrawOptions(SimulatedWorld& world, const ControllerConfig& config) {
  ControllerOptions options{
      .name = config.name,
      .shard = config.shard,
      .shard_count = world.cluster.GetShardCount(),
      .admission = world.cluster.admission,
      .layout = DescribeNetworkLayout(world.cluster),
      .seed = world.random.DrawBits(),
      .has_ledger_worker = world.model.has_ledger_worker,
      // Small, so that most recoveries start from a snapshot.
      .min_snapshot_interval = 50 + static_cast<int64_t>(world.random.DrawIndex(500))};
  if (const std::optional<Duration> retention = world.model.parked_stream_retention) {
    options.stock_player_retention = options.set_top_retention = *retention;
  }
  return options;
}

Result<LogPage> GetStoreResult(const SimulatedMessage* response) {
  if (response == nullptr) return Error{ErrorCode::kTimeout, "no reply from the store"};
  return std::get<Result<LogPage>>(*response);
}

}  // namespace

ControllerProcess::ControllerProcess(SimulatedWorld& world, SimulatedHost& host,
                                     const ControllerConfig& config)
    : RequestingProcess(world, host),
      shard_(config.shard),
      core_(DrawOptions(world, config), world.titles, *this, now()) {}

void ControllerProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (CompleteRequest(socket, &message)) return;
  if (const auto* call = std::get_if<StreamCall>(&message)) return HandleCall(socket, *call);
  node_sockets_.RecordActivity(socket);
  if (const auto* relayed = std::get_if<RelayedCallMessage>(&message)) {
    return HandleRelayedCall(socket, *relayed);
  }
  if (const auto* node_message = std::get_if<pb::NodeMessage>(&message)) {
    core_.HandleNodeMessage(socket, *node_message, now());
  }
}

void ControllerProcess::SubmitOperatorCommand(const pb::OperatorRecord& command) {
  pending_calls_[++last_call_id_] = {.handler = [](const StreamReply&) {}};
  core_.HandleOperatorCommand(last_call_id_, command, now());
}

void ControllerProcess::HandleClose(SocketId socket) {
  CompleteRequest(socket, nullptr);
  if (node_sockets_.RemoveSocket(socket)) core_.HandleDisconnect(socket, now());
}

Instant ControllerProcess::Flush() {
  core_.Flush(now(), world().clock.now());
  return now() + kFlushInterval;
}

void ControllerProcess::HandleCall(SocketId socket, StreamCall call) {
  if (world().network.FindPeer(socket)->group() != kViewersPeer) {
    return ExecuteCall(call, [this, socket](const auto& reply) { AnswerCaller({socket}, reply); });
  }
  const NetworkProfile& profile = world().topology.profile();
  call.round_trip = profile.access_round_trip + profile.backbone_round_trip;
  RouteCall({{socket},
             std::move(call),
             world().clock.now() - world().network.GetReceiveIdleTime(socket)});
}

void ControllerProcess::HandleRelayedCall(SocketId socket, const RelayedCallMessage& message) {
  if (message.id == 0) return Send(socket, KeepaliveMessage());
  const Caller caller{socket, message.id};
  if (!message.call) {
    relayed_callers_.erase(caller);
    return;
  }
  relayed_callers_.insert(caller);
  const Duration path_delay = world().topology.profile().backbone_round_trip / 2;
  RouteCall(
      {caller, *message.call, std::min(message.arrival_time + path_delay, world().clock.now())});
}

bool ControllerProcess::IsWaiting(Caller caller) const {
  return world().network.FindPeer(caller.socket) != nullptr &&
         (caller.relayed_call_id == 0 || relayed_callers_.contains(caller));
}

void ControllerProcess::ExecuteCall(const StreamCall& call, ReplyHandler handler) {
  pending_calls_[++last_call_id_] = {call.stream_id, std::move(handler)};
  core_.HandleCall(last_call_id_, call, now());
}

void ControllerProcess::RouteCall(const RoutedCall& routed) {
  if (!IsWaiting(routed.caller)) return;
  const std::string& leader = core_.leader_name();
  if (leader.empty()) return HandleLeaderReply(routed, nullptr);
  StreamCall call = routed.call;
  call.forwarding_delay = world().clock.now() - routed.arrival_time;
  if (leader == host().name()) {
    return ExecuteCall(call,
                       [this, routed](const auto& reply) { HandleLeaderReply(routed, &reply); });
  }
  const SocketId leader_socket =
      SendRequest(leader, call, kForwardTimeout, [this, routed](const SimulatedMessage* reply) {
        HandleLeaderReply(routed, std::get_if<StreamReply>(reply));
      });
  WatchForwardedCall(routed.caller, leader_socket, now());
}

void ControllerProcess::HandleLeaderReply(RoutedCall routed, const StreamReply* reply) {
  if (reply != nullptr &&
      (!reply->problem || reply->problem->reason != ProblemReason::kNotLeader)) {
    return AnswerCaller(routed.caller, *reply);
  }
  if (!routed.deadline) routed.deadline = now() + kTakeoverTimeout;
  if (now() < *routed.deadline) {
    return host().RunAfter(kRoutingRetryDelay, [this, routed] { RouteCall(routed); });
  }
  AnswerCaller(routed.caller,
               {.problem = MakeTransientProblem(ProblemReason::kNotLeader,
                                                "the shard has no reachable leader")});
}

void ControllerProcess::WatchForwardedCall(Caller caller, SocketId leader_socket,
                                           Instant contact_time) {
  const SimulatedNetwork& network = world().network;
  const SimulatedHost* leader = network.FindPeer(leader_socket);
  if (leader == nullptr) return;
  if (!leader->is_paused() && !network.IsBlocked(host(), *leader) &&
      !network.IsBlocked(*leader, host())) {
    contact_time = now();
  }
  if (leader->name() != core_.leader_name() || now() - contact_time > kLeaderReportLifetime ||
      !IsWaiting(caller)) {
    CompleteRequest(leader_socket, nullptr);
    return;
  }
  host().RunAfter(kCancellationPollInterval,
                  [=, this] { WatchForwardedCall(caller, leader_socket, contact_time); });
}

void ControllerProcess::AnswerCaller(Caller caller, StreamReply reply) {
  if (caller.relayed_call_id == 0) {
    Send(caller.socket, std::move(reply));
    Close(caller.socket);
  } else if (relayed_callers_.erase(caller) > 0) {
    Send(caller.socket, RelayedReplyMessage{caller.relayed_call_id, std::move(reply)});
  }
}

void ControllerProcess::SendReply(CallId call, StreamReply reply) {
  const auto pending = pending_calls_.extract(call);
  if (!pending) return world().ReportViolation(host().name() + " answered a call twice");
  if (reply.problem) {
    reply.stream_id = pending.mapped().stream_id;  // For the trace.
  } else if (pending.mapped().stream_id != 0 && reply.state == pb::STREAM_ADMITTED) {
    CheckIsLogged("confirmed", reply.stream_id, reply.generation);
  }
  pending.mapped().handler(reply);
}

void ControllerProcess::SendCommand(ConnectionId connection, pb::NodeCommand& command,
                                    std::span<PlanSource> plans) {
  plan_encoder_.AppendPlans(plans, command);
  for (const pb::StreamGeneration& commit : command.commits()) {
    CheckIsLogged("committed", commit.stream_id(), commit.generation());
  }
  Send(connection, command);
}

void ControllerProcess::CheckIsLogged(std::string_view action, StreamId id, uint64_t generation) {
  if (world().log.HasGeneration(id, generation)) return;
  world().ReportViolation(
      fmt::format("{} {} generation {} of stream {:016x}, which is not in the log", host().name(),
                  action, generation, id));
}

void ControllerProcess::AppendBatch(std::shared_ptr<const pb::LogBatch> batch) {
  SendRequest(kStoreHostName, LogAppendMessage{std::move(batch)}, kStoreTimeout,
              [this](const SimulatedMessage* response) {
                const Result<LogPage> result = GetStoreResult(response);
                core_.HandleAppendResult(result ? Status() : result.error(), now());
              });
}

void ControllerProcess::ReadBatches(uint64_t sequence) {
  SendRequest(kStoreHostName, LogReadMessage{shard_, sequence}, kStoreTimeout,
              [this](const SimulatedMessage* response) {
                core_.HandleReadResult(GetStoreResult(response), now());
              });
}

void ControllerProcess::PublishBatch(std::shared_ptr<const pb::LogBatch> batch) {
  if (std::exchange(published_sequence_, batch->sequence()) >= batch->sequence()) {
    world().ReportViolation(
        fmt::format("{} published batch {} out of order", host().name(), batch->sequence()));
  }
}

}  // namespace wavelength
