#include "simulation/process/controller_process.h"

#include "scenario/fault.h"
#include "simulation/process/store_process.h"

namespace wavelength {
namespace {

constexpr Duration kFlushInterval = 10ms;
constexpr Duration kStoreTimeout = 2s;
constexpr Duration kForwardTimeout = 7s;

ControllerOptions DrawOptions(SimulatedWorld& world, const ControllerConfig& config) {
  return {.name = config.name,
          .shard = config.shard,
          .shard_count = world.cluster.GetShardCount(),
          .admission = world.cluster.admission,
          .layout = DescribeNetworkLayout(world.cluster),
          .seed = world.random.DrawBits(),
          .has_ledger_worker = world.model.has_ledger_worker,
          // Small, so that most recoveries start from a snapshot.
          .min_snapshot_interval = 50 + static_cast<int64_t>(world.random.DrawIndex(500))};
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
  if (const auto* node_message = std::get_if<pb::NodeMessage>(&message)) {
    core_.HandleNodeMessage(socket, *node_message, now());
  }
}

void ControllerProcess::SubmitOperatorCommand(const pb::OperatorRecord& command) {
  pending_calls_[++last_operator_call_] = 0;
  core_.HandleOperatorCommand(last_operator_call_, command, now());
}

void ControllerProcess::HandleClose(SocketId socket) {
  CompleteRequest(socket, nullptr);
  if (node_sockets_.RemoveSocket(socket)) core_.HandleDisconnect(socket, now());
}

Instant ControllerProcess::Flush() {
  core_.Flush(now(), world().clock.now());
  if (std::exchange(forward_target_, core_.leader_name()) != core_.leader_name()) {
    for (const SocketId socket : std::exchange(forward_sockets_, {}))
      CompleteRequest(socket, nullptr);
  }
  return now() + kFlushInterval;
}

void ControllerProcess::HandleCall(SocketId socket, StreamCall call) {
  const std::string& leader = core_.leader_name();
  const bool is_from_viewer = world().network.FindPeer(socket)->group() == kViewersPeer;
  if (is_from_viewer) {
    const NetworkProfile& profile = world().topology.profile();
    call.round_trip = profile.access_round_trip + profile.backbone_round_trip;
  }
  if (is_from_viewer && !leader.empty() && leader != host().name())
    return ForwardCall(socket, call);
  pending_calls_[socket] = call.stream_id;
  core_.HandleCall(socket, call, now());
}

void ControllerProcess::ForwardCall(SocketId socket, StreamCall call) {
  call.forwarding_delay = world().network.GetReceiveIdleTime(socket);
  forward_sockets_.push_back(SendRequest(core_.leader_name(), call, kForwardTimeout,
                                         [this, socket](const SimulatedMessage* reply) {
                                           if (reply != nullptr) Send(socket, *reply);
                                           Close(socket);
                                         }));
}

void ControllerProcess::SendReply(CallId call, StreamReply reply) {
  const auto pending = pending_calls_.extract(call);
  if (!pending) return world().ReportViolation(host().name() + " answered a call twice");
  if (reply.problem) {
    reply.stream_id = pending.mapped();  // For the trace.
  } else if (pending.mapped() != 0 && reply.state == pb::STREAM_ADMITTED) {
    CheckIsLogged("confirmed", reply.stream_id, reply.generation);
  }
  Send(call, std::move(reply));
  Close(call);
}

void ControllerProcess::SendCommand(ConnectionId connection, const pb::NodeCommand& command) {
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
