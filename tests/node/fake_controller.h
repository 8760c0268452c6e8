#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>

#include "base/check.h"
#include "net/node_settings.h"
#include "net/rpc_connection.h"
#include "protocol/node.pb.h"

namespace wavelength {

// Plays the first controller of a configuration that has one relay.
// Thread-safe.
class FakeController {
 public:
  explicit FakeController(const ClusterConfig& config) {
    for (const OriginConfig& origin : config.origins) {
      pb::NodeHello& peer = *origin_list_.add_peers();
      peer.set_name(origin.name);
      peer.set_role(pb::ROLE_ORIGIN);
      peer.set_data_address(origin.FormatAddress(origin.data_port));
      peer.set_probe_address(origin.FormatAddress(origin.probe_port));
    }
    const NodeCredentials credentials = LoadNodeCredentials(config).value();
    const ControllerConfig& controller = config.controllers.front();
    server_ = StartAuthenticatedServer(
                  MakeListenOptions(controller, controller.control_port, credentials),
                  credentials.cluster_secret, kNodeKeyPath,
                  std::bind_front(&FakeController::ServeConnection, this))
                  .value();
  }

  // Returns once the relay has acknowledged `command`.
  void ExecuteCommand(pb::NodeCommand command) {
    std::unique_lock lock(mutex_);
    if (sequence_ == 0) *command.mutable_peer_list() = origin_list_;
    SendAndWait(relay_, std::move(command), lock);
  }

  // Has the relay and the origin that connected last probe their links for `demand`, with padding
  // to each other. Call it after ExecuteCommand, as often as a leader sends commands.
  void SendDemand(Rate demand) {
    const std::lock_guard lock(mutex_);
    pb::NodeCommand command;
    command.set_epoch(1);
    command.set_sequence(++sequence_);
    command.set_egress_demand_bps(demand.count());
    command.set_ingress_demand_bps(demand.count());
    if (const auto relay = relay_.lock()) relay->Send(command.SerializeAsString());
    if (const auto origin = origin_.lock()) {
      if (relay_hello_)
        *command.mutable_peer_list()->add_peers() = *std::exchange(relay_hello_, {});
      origin->Send(command.SerializeAsString());
    }
  }

  // Returns once the origin that connected last has acknowledged `command`.
  void ExecuteOriginCommand(pb::NodeCommand command) {
    std::unique_lock lock(mutex_);
    SendAndWait(origin_, std::move(command), lock);
  }

  bool WaitForReport(pb::ReportKind kind) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, kTimeout, [&] { return reported_kinds_.contains(kind); });
  }

 private:
  static constexpr Duration kTimeout = 30s;

  void SendAndWait(const std::weak_ptr<RpcConnection>& node, pb::NodeCommand command,
                   std::unique_lock<std::mutex>& lock) {
    WL_CHECK(changed_.wait_for(lock, kTimeout, [&] { return !node.expired(); }));
    command.set_epoch(1);
    command.set_sequence(++sequence_);
    node.lock()->Send(command.SerializeAsString());
    WL_CHECK(changed_.wait_for(lock, kTimeout,
                               [&] { return acknowledged_sequence_ >= command.sequence(); }));
  }

  Task<> ServeConnection(StreamSocket socket, AuthenticatedPeer /*peer*/) {
    const auto connection = std::make_shared<RpcConnection>();
    const RpcConnection::MessageHandler handler = [&](std::string_view bytes) -> Status {
      pb::NodeMessage message;
      WL_CHECK(message.ParseFromString(std::string(bytes)));
      if (message.opens_call_connection()) return MakeInvalidArgument("calls are not served");
      const std::lock_guard lock(mutex_);
      if (message.has_hello() && message.hello().role() == pb::ROLE_RELAY) {
        relay_ = connection;
        relay_hello_ = message.hello();
      } else if (message.has_hello()) {
        origin_ = connection;
      }
      acknowledged_sequence_ = std::max(acknowledged_sequence_, message.acknowledged_sequence());
      for (const pb::StreamReport& report : message.reports())
        reported_kinds_.insert(report.kind());
      changed_.notify_all();
      return Status();
    };
    co_await connection->Run(std::move(socket), handler);
  }

  pb::PeerList origin_list_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::weak_ptr<RpcConnection> relay_;
  std::weak_ptr<RpcConnection> origin_;
  std::optional<pb::NodeHello> relay_hello_;  // Until the origin has been sent it.
  uint64_t sequence_ = 0;
  uint64_t acknowledged_sequence_ = 0;
  std::set<pb::ReportKind> reported_kinds_;
  std::unique_ptr<TcpServer> server_;
};

}  // namespace wavelength
