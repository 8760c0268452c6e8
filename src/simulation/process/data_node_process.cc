#include "simulation/process/data_node_process.h"

#include "capacity/link_rates.h"
#include "capacity/paths/network_layout.h"

namespace wavelength {
namespace {

constexpr Duration kReconnectDelay = 200ms;

std::vector<LinkEstimator> CreateEstimators(const std::vector<Rate>& wire_rates,
                                            double byte_scale) {
  std::vector<LinkEstimator> estimators;
  estimators.reserve(wire_rates.size());
  for (const Rate rate : wire_rates) estimators.emplace_back(rate, byte_scale);
  return estimators;
}

pb::NodeCapacity DescribeCapacity(const std::vector<LinkEstimator>& estimators, uint64_t version) {
  pb::NodeCapacity capacity;
  capacity.set_version(version);
  *capacity.mutable_egress() = estimators.front().GetCapacity();
  if (estimators.size() > 1) *capacity.mutable_ingress() = estimators.back().GetCapacity();
  return capacity;
}

pb::NodeHello CompleteHello(const ClusterConfig& cluster, pb::NodeHello hello) {
  AddConfiguredLinks(cluster, hello);
  hello.set_probes_paths(true);
  return hello;
}

}  // namespace

DataNodeProcess::DataNodeProcess(SimulatedWorld& world, SimulatedHost& host, pb::NodeHello hello,
                                 std::optional<uint32_t> shard, const std::vector<Rate>& wire_rates)
    : SimulatedProcess(world, host),
      hello_(CompleteHello(world.cluster, std::move(hello))),
      estimators_(CreateEstimators(wire_rates, world.cluster.byte_scale)),
      capacity_(DescribeCapacity(estimators_, 1)),
      session_(hello_, capacity_,
               [this](SocketId socket, const pb::NodeMessage& message) { Send(socket, message); }),
      path_probe_(world, host, [this](const pb::PathProbeReport& report) {
        pb::NodeMessage message;
        *message.mutable_path_probe() = report;
        session_.BroadcastMessage(std::move(message));
      }) {
  for (const ControllerConfig& controller : world.cluster.controllers) {
    if (controller.shard == shard.value_or(controller.shard)) ConnectToController(controller);
  }
}

void DataNodeProcess::StartMeasurement(NodePacing pacing) {
  if (world().cluster.measure_with_media)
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
    if (capacity_driver_) capacity_driver_->HandleCommand(*command);
    UpdateDemand(*command);
    if (command->has_peer_list()) path_probe_.SetPeers(command->shard(), command->peer_list());
    if (command->has_path_probe())
      path_probe_.StartProbe(command->shard(), command->path_probe(), now());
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
  Instant next_time = FlushData();
  if (capacity_driver_)
    return std::min({next_time, capacity_driver_->Flush(), SendPeriodicEvidence()});
  for (LinkEstimator& estimator : estimators_) {
    if (now() >= estimator.GetNextSampleTime()) {
      SimulatedLink& link = &estimator == &estimators_.front() ? host().egress : host().ingress;
      LinkSample sample = link.TakeSample(world().clock.now());
      sample.time = now();
      sample.is_counted_on_arrival = &link == &host().ingress;
      link.TransmitBytes(estimator.HandleSample(sample).size, world().clock.now(),
                         TrafficKind::kOwnPadding);
      SetPacingRates(estimators_.front().GetPacingRate(), estimators_.back().GetPacingRate());
      ReportCapacity();
    }
    next_time = std::min(next_time, estimator.GetNextSampleTime());
  }
  return std::min({next_time, path_probe_.Flush(estimators_.front().GetPacingRate(), now()),
                   SendPeriodicEvidence()});
}

Instant DataNodeProcess::SendPeriodicEvidence() {
  static_assert(DeliveryMeter::kSampleInterval == kForwardingInterval);
  if (now() < next_evidence_time_) return next_evidence_time_;
  next_evidence_time_ = now() + kForwardingInterval;
  if (DeliveryMeter* meter = GetDeliveryMeter()) {
    if (auto message = meter->SampleLatePaths(now())) session_.BroadcastMessage(*message);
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

void DataNodeProcess::UpdateDemand(const pb::NodeCommand& command) {
  demands_by_shard_[command.shard()] = {Rate(command.egress_demand_bps()),
                                        Rate(command.ingress_demand_bps())};
  for (size_t index = 0; index < estimators_.size(); ++index) {
    Rate sum;
    for (const auto& [shard, demands] : demands_by_shard_) sum += demands.at(index);
    estimators_[index].SetDemand(sum);
  }
}

void DataNodeProcess::ReportCapacity() {
  const auto list_rates = [](const pb::NodeCapacity& capacity) {
    return std::array{capacity.egress().measured_bps(), capacity.egress().limit_bps(),
                      capacity.ingress().measured_bps(), capacity.ingress().limit_bps()};
  };
  const pb::NodeCapacity capacity = DescribeCapacity(estimators_, capacity_.version() + 1);
  const bool has_changed = list_rates(capacity) != list_rates(capacity_);
  capacity_ = DescribeCapacity(estimators_, capacity_.version() + (has_changed ? 1 : 0));
  session_.SetCapacity(capacity_);
}

}  // namespace wavelength
