#include "simulation/model/world.h"

#include "base/standard_streams.h"
#include "scenario/scenario_cluster.h"

namespace wavelength {
namespace {

constexpr size_t kMaxViolationCount = 20;

}  // namespace

SimulatedWorld::SimulatedWorld(const Scenario& scenario, const TitleRegistry& title_registry,
                               const ModelOptions& model_options, std::FILE* trace_file)
    : cluster(DescribeScenarioCluster(scenario)),
      physical_cluster(DescribePhysicalCluster(scenario)),
      measurement_window(scenario.measurement_window),
      model(model_options),
      titles(title_registry),
      trace(trace_file),
      random(scenario.seed),
      topology(physical_cluster, scenario.network),
      network(clock, topology, model.network_latency, random.DrawBits()) {}

SimulatedHost& SimulatedWorld::AddHost(const std::string& name, const std::string& group,
                                       SimulatedHost::ProgramFactory make_program) {
  return hosts.try_emplace(name, name, group, std::move(make_program), clock).first->second;
}

void SimulatedWorld::StartHost(SimulatedHost& host) {
  host.Start(FromSeconds(random.DrawUniform(10, 1e7)));
}

void SimulatedWorld::KillHost(SimulatedHost& host) {
  host.Kill();
  network.ResetAll(host);
}

std::vector<std::string> SimulatedWorld::ListControllers(uint32_t shard) const {
  std::vector<std::string> names;
  for (const ControllerConfig& controller : cluster.controllers) {
    if (controller.shard == shard) names.push_back(controller.name);
  }
  return names;
}

void SimulatedWorld::WriteTrace(std::string_view text) const {
  if (trace != nullptr) PrintText(trace, "{:10.6f} {}\n", ToSeconds(clock.now()), text);
}

void SimulatedWorld::ReportViolation(std::string_view text) {
  WriteTrace(fmt::format("VIOLATION {}", text));
  if (violations.size() < kMaxViolationCount) {
    violations.push_back(fmt::format("{} (at {:.3f} s)", text, ToSeconds(clock.now())));
  }
}

SocketId SimulatedProcess::Connect(const std::string& host_name, ConnectionSetup setup,
                                   std::optional<Duration> syn_timeout) {
  return world_.network.Connect(host_, world_.hosts.at(host_name), setup, syn_timeout);
}

void SimulatedProcess::Send(SocketId socket, SimulatedMessage message) {
  const Duration delay = world_.model.node_answer_delay;
  if (delay == 0s || !std::holds_alternative<pb::NodeMessage>(message)) {
    return SendNow(socket, std::move(message));
  }
  host_.RunAfter(delay, [this, socket, message = std::move(message)] { SendNow(socket, message); });
}

void SimulatedProcess::SendNow(SocketId socket, SimulatedMessage message) {
  if (const SimulatedHost* peer = world_.trace ? world_.network.FindPeer(socket) : nullptr) {
    for (const std::string& line : DescribeMessage(message)) {
      world_.WriteTrace(fmt::format("{} > {} {}", host_.name(), peer->name(), line));
    }
  }
  world_.network.Send(socket, std::move(message));
}

}  // namespace wavelength
