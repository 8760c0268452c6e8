#include "simulation/simulated_faults.h"

#include "capacity/link_rates.h"
#include "simulation/process/store_process.h"
#include "simulation/simulated_cluster.h"
#include "testbed/bench/fault_history.h"

namespace wavelength {

void SimulatedFaults::ApplyFault(const Fault& fault) {
  const FaultTarget target = ParseFaultTarget(world_.physical_cluster, fault.target).value();
  if (fault.action == FaultAction::kSetCapacity) return SetCapacity(fault, target);
  for (const std::string& node : SelectNodes(fault, target)) {
    RecordFault(fault, {target.kind, {node}}, {fault.time, fault.time}, history_);
    world_.WriteTrace(fmt::format("FAULT {} {} ({}) peers: [{}] direction: {}",
                                  GetFaultActionName(fault.action), fault.target, node,
                                  fmt::join(fault.peers, " "), static_cast<int>(fault.direction)));
    if (const auto host = world_.hosts.find(node); host != world_.hosts.end()) {
      ApplyToHost(fault, host->second);
    } else if (fault.action != FaultAction::kJumpClock) {
      world_.FindProcess<StoreProcess>(kStoreHostName)
          ->SetMemberFailed(node, !IsRecoveryAction(fault.action));
    }
  }
}

void SimulatedFaults::ScheduleStarvation(const Starvation& starvation) {
  if (starvation.group == kViewersPeer) {
    history_.max_read_delay = std::max(history_.max_read_delay, starvation.stop_time);
  }
  const auto schedule_action = [&](Duration time, bool is_stop) {
    world_.clock.ScheduleAt(time, [this, group = starvation.group, is_stop] {
      world_.WriteTrace(fmt::format("FAULT starvation {} is_stopped: {}", group, is_stop));
      for (SimulatedHost* host : ListHosts(group)) is_stop ? host->Pause() : host->Resume();
    });
  };
  const auto [start_time, end_time] = starvation.period;
  for (Duration time = start_time; time < end_time;
       time += starvation.stop_time + starvation.run_time) {
    schedule_action(time, /*is_stop=*/true);
    schedule_action(std::min(time + starvation.stop_time, end_time), /*is_stop=*/false);
  }
}

void SimulatedFaults::StartSteal(const StealOptions& options) {
  hypervisor_.emplace(world_, options);
  for (const char* group : {"controllers", "origins", "relays"})
    hypervisor_->AddMachines(ListHosts(group), /*is_shared=*/group != std::string("controllers"));
}

std::vector<SimulatedHost*> SimulatedFaults::ListHosts(const std::string& group) {
  std::vector<SimulatedHost*> hosts;
  if (group == kViewersPeer) {
    for (const auto& [number, host] : world_.viewer_hosts) hosts.push_back(host);
    return hosts;
  }
  const std::vector<std::string> names = FindNodeGroup(world_.cluster, group).value();
  for (const std::string& name : names) hosts.push_back(&world_.hosts.at(name));
  return hosts;
}

void SimulatedFaults::RepairAll() {
  if (hypervisor_) hypervisor_->EndSteal();
  ResetLinkRates(world_);
  for (const StoreConfig& store : world_.cluster.stores) {
    world_.FindProcess<StoreProcess>(kStoreHostName)->SetMemberFailed(store.name, false);
  }
  for (auto& [name, host] : world_.hosts) {
    if (host.group() == kViewersPeer) continue;
    world_.network.UnblockTraffic(name);
    host.Resume();
    if (host.program() == nullptr) world_.StartHost(host);
  }
}

std::vector<std::string> SimulatedFaults::SelectNodes(const Fault& fault,
                                                      const FaultTarget& target) {
  const bool is_store = target.kind == FaultTargetKind::kStoreLeader;
  if (!is_store && target.kind != FaultTargetKind::kControllerLeader) return target.nodes;
  std::string& leader = selected_leaders_[fault.target];
  if (IsRecoveryAction(fault.action) && !leader.empty()) return {leader};
  if (is_store) {
    leader = world_.FindProcess<StoreProcess>(kStoreHostName)->leader_name();
  } else {
    const auto controller =
        FindConfigEntry(world_.cluster.controllers, "controller", target.nodes[0]);
    leader = GetLeaderName(world_, controller.value()->shard);
  }
  return {leader};
}

void SimulatedFaults::SetCapacity(const Fault& fault, const FaultTarget& target) {
  RecordFault(fault, target, {fault.time, fault.time}, history_);
  world_.WriteTrace(
      fmt::format("FAULT set_capacity {} capacity: {}", fault.target, fault.capacity->count()));
  const Rate wire_rate = fault.capacity->ScaleBy(world_.cluster.byte_scale);
  if (target.kind == FaultTargetKind::kAccessLinks) {
    return SetAccessGoodput(world_, ConvertWireRateToGoodput(wire_rate));
  }
  if (target.kind == FaultTargetKind::kDisk) {
    std::optional<SimulatedLink>& disk = world_.hosts.at(target.nodes.front()).disk;
    return (disk ? *disk : disk.emplace()).SetGoodput(wire_rate, world_.clock.now());
  }
  if (target.kind == FaultTargetKind::kSharedLink) {
    SimulatedSharedLink& link = world_.topology.GetSharedLink(fault.target);
    link.bucket.SetSize(world_.model.shaper_bucket_size);
    return link.SetGoodput(ConvertWireRateToGoodput(wire_rate), world_.clock.now());
  }
  SimulatedHost& host = world_.hosts.at(target.nodes.front());
  SimulatedLink& link = target.kind == FaultTargetKind::kIngress ? host.ingress : host.egress;
  link.SetGoodput(ConvertWireRateToGoodput(wire_rate), world_.clock.now());
  link.bucket.SetSize(world_.model.shaper_bucket_size);
  link.is_sender_limited =
      world_.model.are_origin_drops_cpu_limits &&
      std::ranges::any_of(world_.cluster.origins, [&](const OriginConfig& origin) {
        return fault.target == origin.name + "/egress" && wire_rate < origin.egress;
      });
}

void SimulatedFaults::ApplyToHost(const Fault& fault, SimulatedHost& host) {
  switch (fault.action) {
    case FaultAction::kPowerLoss:
      host.has_power = false;
      [[fallthrough]];
    case FaultAction::kKill:
      return world_.KillHost(host);
    case FaultAction::kRestart:
      world_.KillHost(host);
      return world_.StartHost(host);
    case FaultAction::kPause:
      return host.Pause();
    case FaultAction::kResume:
      return host.Resume();
    case FaultAction::kIsolate:
      return IsolateNode(fault, host.name());
    case FaultAction::kHeal:
      return world_.network.UnblockTraffic(host.name());
    default:
      return;
  }
}

void SimulatedFaults::IsolateNode(const Fault& fault, const std::string& node) {
  const std::vector<std::string> everything{"all", std::string(kViewersPeer)};
  for (const std::string& peer : fault.peers.empty() ? everything : fault.peers) {
    const std::vector<std::string> names =
        peer == kViewersPeer ? std::vector{peer} : FindNodeGroup(world_.cluster, peer).value();
    for (const std::string& name : names) {
      const bool is_store_member = name != kViewersPeer && !world_.hosts.contains(name);
      const std::string& group = is_store_member ? kStoreHostName : name;
      if (fault.direction != IsolationDirection::kInbound)
        world_.network.BlockTraffic(node, node, group);
      if (fault.direction != IsolationDirection::kOutbound)
        world_.network.BlockTraffic(node, group, node);
    }
  }
}

}  // namespace wavelength
