#include "simulation/process/data_node_process.h"

#include "capacity/link_rates.h"
#include "capacity/paths/network_layout.h"

namespace wavelength {
namespace {

constexpr Duration kReconnectDelay = 200ms;

// That of a CapacityCore before its first slot.
pb::NodeCapacity MakeUnmeasuredCapacity(const pb::NodeHello& hello) {
  pb::NodeCapacity capacity = MakeConfiguredCapacity(Rate(hello.configured_egress_bps()),
                                                     Rate(hello.configured_ingress_bps()));
  capacity.mutable_egress()->clear_measured_bps();
  if (capacity.has_ingress()) capacity.mutable_ingress()->clear_measured_bps();
  return capacity;
}

pb::NodeHello CompleteHello(const ClusterConfig& cluster, pb::NodeHello hello) {
  AddConfiguredLinks(cluster, hello);
  hello.set_probes_paths(true);
  return hello;
}

}  // namespace

DataNodeProcess::DataNodeProcess(SimulatedWorld& world, SimulatedHost& host, pb::NodeHello hello,
                                 std::optional<uint32_t> shard)
    : SimulatedProcess(world, host),
      hello_(CompleteHello(world.cluster, std::move(hello))),
      session_(hello_, MakeUnmeasuredCapacity(hello_),
               [this](SocketId socket, const pb::NodeMessage& message) { Send(socket, message); }) {
  for (const ControllerConfig& controller : world.cluster.controllers) {
    if (controller.shard == shard.value_or(controller.shard)) ConnectToController(controller);
  }
}

void DataNodeProcess::StartMeasurement(NodePacing pacing) {
  capacity_driver_.emplace(world(), host(), hello_, pacing, session_);
}

void DataNodeProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (!controllers_.contains(socket)) {
    const auto* forwarding = std::get_if<pb::NodeMessage>(&message);
    if (forwarding != nullptr) return HandleForwardingMessage(socket, *forwarding);
    session_.RecordPeerActivity(world().network.FindPeer(socket)->group(), now());
    return HandleDataMessage(socket, message);
  }
  controller_sockets_.RecordActivity(socket);
  const auto* command = std::get_if<pb::NodeCommand>(&message);
  if (command != nullptr && session_.AcceptCommand(socket, *command, now())) {
    HandleLeaderCommand(controllers_.at(socket)->name, command->is_receiver_unreachable());
    capacity_driver_->HandleCommand(*command);
    session_.AcknowledgeBatch(socket, *command, ExecuteCommand(*command), now());
  }
}

void DataNodeProcess::HandleClose(SocketId socket) {
  if (std::erase_if(forwarding_sockets_, [&](auto& peer) { return peer.second == socket; })) return;
  const auto entry = controllers_.extract(socket);
  if (!entry) return HandleDataClose(socket);
  controller_sockets_.RemoveSocket(socket);
  session_.HandleDisconnect(socket);
  host().RunAfter(kReconnectDelay,
                  [this, controller = entry.mapped()] { ConnectToController(*controller); });
}

void DataNodeProcess::ConnectToController(const ControllerConfig& controller) {
  const SocketId socket = Connect(controller.name);
  controllers_[socket] = &controller;
  controller_sockets_.RecordActivity(socket);
  session_.HandleConnect(socket, controller.shard);
}

Instant DataNodeProcess::Flush() {
  return std::min({FlushData(), capacity_driver_->Flush(), SendPeriodicEvidence()});
}

Instant DataNodeProcess::SendPeriodicEvidence() {
  static_assert(DeliveryMeter::kSampleInterval == kForwardingInterval);
  if (now() < next_evidence_time_) return next_evidence_time_;
  next_evidence_time_ = now() + kForwardingInterval;
  if (DeliveryMeter* meter = GetDeliveryMeter()) {
    if (auto message = meter->SampleLatePaths(now())) session_.SendToLeaders(*message);
  }
  if (const auto capacity = session_.GetUnreportedCapacity(now())) ForwardCapacity(*capacity);
  return next_evidence_time_;
}

void DataNodeProcess::ForwardCapacity(const pb::ForwardedCapacity& capacity) {
  pb::NodeMessage message;
  *message.mutable_forwarded_capacity() = capacity;
  const auto send_to_peers = [&](const auto& nodes) {
    int count = 0;
    for (const NodeConfig& peer : nodes) {
      if (peer.name == host().name() || ++count > kForwardingPeersPerRole) continue;
      SocketId& socket = forwarding_sockets_[peer.name];
      if (socket == 0) socket = Connect(peer.name);
      Send(socket, message);
    }
  };
  send_to_peers(world().cluster.origins);
  send_to_peers(world().cluster.relays);
}

// An empty message answers that the peer has a leader.
void DataNodeProcess::HandleForwardingMessage(SocketId socket, const pb::NodeMessage& message) {
  if (!message.has_forwarded_capacity()) {
    if (session_.GetUnreportedCapacity(now())) HandleIsolation();
  } else if (session_.ForwardCapacity(message.forwarded_capacity(), now())) {
    Send(socket, pb::NodeMessage());
  }
}

}  // namespace wavelength
