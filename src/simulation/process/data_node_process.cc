#include "simulation/process/data_node_process.h"

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

constexpr Duration kReconnectDelay = 200ms;
constexpr Duration kMeasurementInterval = 500ms;

pb::NodeCapacity DescribeCapacity(const SimulatedHost& host, Random& random) {
  pb::NodeCapacity capacity;
  capacity.set_version(random.DrawBits());
  *capacity.mutable_egress() = MakeLinkCapacity(host.egress.goodput, host.egress.goodput);
  *capacity.mutable_ingress() = MakeLinkCapacity(host.ingress.goodput, host.ingress.goodput);
  return capacity;
}

}  // namespace

DataNodeProcess::DataNodeProcess(SimulatedWorld& world, SimulatedHost& host, pb::NodeHello hello,
                                 std::optional<uint32_t> shard)
    : SimulatedProcess(world, host),
      egress_goodput_(host.egress.goodput),
      ingress_goodput_(host.ingress.goodput),
      session_(std::move(hello), DescribeCapacity(host, world.random),
               [this](SocketId socket, const pb::NodeMessage& message) { Send(socket, message); }) {
  for (const ControllerConfig& controller : world.cluster.controllers) {
    if (controller.shard == shard.value_or(controller.shard)) ConnectToController(controller);
  }
  host.RunAfter(kMeasurementInterval, [this] { MeasureCapacity(); });
}

void DataNodeProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (!controllers_.contains(socket)) {
    session_.RecordPeerActivity(world().network.FindPeer(socket)->group(), now());
    return HandleDataMessage(socket, message);
  }
  controller_sockets_.RecordActivity(socket);
  const auto* command = std::get_if<pb::NodeCommand>(&message);
  if (command != nullptr && session_.AcceptCommand(socket, *command, now())) {
    session_.Acknowledge(socket, *command, ExecuteCommand(*command), now());
  }
}

void DataNodeProcess::HandleClose(SocketId socket) {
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

void DataNodeProcess::MeasureCapacity() {
  host().RunAfter(kMeasurementInterval, [this] { MeasureCapacity(); });
  if (egress_goodput_ == host().egress.goodput && ingress_goodput_ == host().ingress.goodput)
    return;
  egress_goodput_ = host().egress.goodput;
  ingress_goodput_ = host().ingress.goodput;
  SetPacingRates(egress_goodput_, ingress_goodput_);
  session_.SetCapacity(DescribeCapacity(host(), world().random));
}

}  // namespace wavelength
