#include "node/driver/controller_link.h"

#include <spdlog/spdlog.h>

namespace wavelength {
namespace {

// TCP, TLS and the authentication each take round trips through a link that may be congested.
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReconnectDelay = 200ms;
// A revoked node connects only to learn of an undo.
constexpr Duration kRevokedReconnectDelay = 1s;
constexpr std::string_view kRevocationMessage = "an operator has revoked this node";

}  // namespace

ControllerLink::ControllerLink(pb::NodeHello hello, NodeCredentials credentials,
                               std::shared_ptr<EventLoop> loop)
    : hello_(std::move(hello)),
      credentials_(std::move(credentials)),
      session_(hello_, {},
               [this](ControllerConnectionId id, const pb::NodeMessage& message) {
                 if (const auto connection = connections_.at(id).lock()) {
                   connection->Send(message.SerializeAsString());
                 }
               }),
      loop_(std::move(loop)) {}

void ControllerLink::Connect(const ControllerConfig& controller, CommandHandler handler) {
  SpawnTask(executor(), MaintainConnection(controller, std::move(handler)));
}

void ControllerLink::SendReports(std::vector<pb::StreamReport> reports) {
  const std::lock_guard lock(mutex_);
  session_.SendReports(std::move(reports), ReadClock());
}

void ControllerLink::SetCapacity(const pb::NodeCapacity& capacity) {
  const std::lock_guard lock(mutex_);
  session_.SetCapacity(capacity);
}

void ControllerLink::SetDiskCapacity(const pb::LinkCapacity& disk) {
  const std::lock_guard lock(mutex_);
  session_.SetDiskCapacity(disk);
}

void ControllerLink::SendToLeaders(pb::NodeMessage message) {
  const std::lock_guard lock(mutex_);
  session_.SendToLeaders(std::move(message));
}

std::optional<pb::ForwardedCapacity> ControllerLink::GetUnreportedCapacity() {
  const std::lock_guard lock(mutex_);
  return session_.GetUnreportedCapacity(ReadClock());
}

bool ControllerLink::ForwardCapacity(const pb::ForwardedCapacity& capacity) {
  const std::lock_guard lock(mutex_);
  return session_.ForwardCapacity(capacity, ReadClock());
}

void ControllerLink::SetCpuLoad(double load) {
  const std::lock_guard lock(mutex_);
  session_.SetCpuLoad(load);
}

void ControllerLink::RecordPeerActivity(const std::string& peer, Instant time) {
  const std::lock_guard lock(mutex_);
  session_.RecordPeerActivity(peer, time);
}

std::optional<Duration> ControllerLink::GetLedgerTime(uint32_t shard, Instant now) {
  const std::lock_guard lock(mutex_);
  return session_.GetLedgerTime(shard, now);
}

Task<> ControllerLink::MaintainConnection(ControllerConfig controller, CommandHandler handler) {
  const std::string address = controller.FormatAddress(controller.control_port);
  const std::string key_path = FormatNodeKeyPath(controller.shard, hello_);
  std::string logged_message;
  while (true) {
    Result<StreamSocket> socket =
        co_await ConnectAuthenticated(address, credentials_, key_path, kConnectTimeout);
    if (socket) {
      if (logged_message != kRevocationMessage) {
        spdlog::info("connected to controller {}", controller.name);
        logged_message.clear();
      }
      socket = co_await RunConnection(std::move(*socket), controller.shard, handler);
    }
    if (socket.error().message != logged_message) {
      logged_message = socket.error().message;
      spdlog::warn("no connection to controller {}: {}", controller.name, logged_message);
    }
    co_await SleepFor(logged_message == kRevocationMessage ? kRevokedReconnectDelay
                                                           : kReconnectDelay);
  }
}

Task<Error> ControllerLink::RunConnection(StreamSocket socket, uint32_t shard,
                                          const CommandHandler& handler) {
  const auto connection = std::make_shared<RpcConnection>();
  std::unique_lock lock(mutex_);
  const ControllerConnectionId id = ++last_connection_id_;
  connections_[id] = connection;
  session_.HandleConnect(id, shard);
  lock.unlock();

  const RpcConnection::MessageHandler handle_message = [&](std::string_view message) -> Status {
    auto command = std::make_unique<pb::NodeCommand>();
    if (!command->ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      return MakeInvalidArgument("a message of {} bytes is not a NodeCommand", message.size());
    }
    const bool is_revoked = command->is_revoked();
    // Without an epoch, the sender's log may be out of date.
    if (!is_revoked || command->epoch() != 0) {
      if (const CommandHandle handle = AcceptCommand(id, std::move(command))) handler(handle);
    }
    if (!is_revoked) return {};
    return Error{ErrorCode::kPermissionDenied, std::string(kRevocationMessage)};
  };
  Error error = co_await connection->Run(std::move(socket), handle_message);

  lock.lock();
  session_.HandleDisconnect(id);
  connections_.erase(id);
  co_return error;
}

CommandHandle ControllerLink::AcceptCommand(ControllerConnectionId id,
                                            std::unique_ptr<pb::NodeCommand> command) {
  if (const std::lock_guard lock(mutex_); !session_.AcceptCommand(id, *command, ReadClock())) {
    return nullptr;
  }
  const auto acknowledge = [this, id](pb::NodeCommand* pointer) {
    const std::unique_ptr<pb::NodeCommand> executed_command(pointer);
    const std::lock_guard lock(mutex_);
    session_.AcknowledgeBatch(id, *executed_command, {}, ReadClock());
  };
  return {command.release(), acknowledge};
}

}  // namespace wavelength
