#include "testbed/cluster/fault_injector.h"

#include "testbed/cluster/cluster_queries.h"

namespace wavelength {
namespace {

bool IsNetworkAction(FaultAction action) {
  return action == FaultAction::kSetCapacity || action == FaultAction::kIsolate ||
         action == FaultAction::kHeal || action == FaultAction::kPowerLoss;
}

std::vector<std::string> ExpandPeerGroups(const ClusterConfig& config, const Fault& fault) {
  std::vector<std::string> names;
  for (const std::string& peer : fault.peers) {
    if (peer == kViewersPeer) {
      names.push_back(peer);
    } else {
      std::ranges::copy(FindNodeGroup(config, peer).value(), std::back_inserter(names));
    }
  }
  return names;
}

}  // namespace

Result<FaultTarget> FaultInjector::ResolveTarget(const Fault& fault) {
  const ShapedNetwork* network = cluster_.network();
  const ClusterConfig& config =
      network != nullptr ? network->physical_cluster() : cluster_.config();
  WL_RETURN_IF_ERROR(ValidateFault(config, fault));
  WL_ASSIGN_OR_RETURN(FaultTarget target, ParseFaultTarget(config, fault.target));
  const bool is_store_leader = target.kind == FaultTargetKind::kStoreLeader;
  if (!is_store_leader && target.kind != FaultTargetKind::kControllerLeader) return target;

  std::string& leader = selected_leaders_[fault.target];
  if (leader.empty() || !IsRecoveryAction(fault.action)) {
    WL_ASSIGN_OR_RETURN(leader, is_store_leader
                                    ? FindStoreLeader(cluster_)
                                    : FindControllerLeader(cluster_, target.nodes.front()));
  }
  return FaultTarget{FaultTargetKind::kNodes, {leader}};
}

Status FaultInjector::ApplyFault(const Fault& fault, const FaultTarget& target) {
  if (target.kind == FaultTargetKind::kDisk) {
    return cluster_.GetNode(target.nodes.front())
        .SetDiskRate(fault.capacity->ScaleBy(cluster_.config().byte_scale));
  }
  if (IsNetworkAction(fault.action)) WL_RETURN_IF_ERROR(ApplyToNetwork(fault, target));
  if (fault.action == FaultAction::kRestart) {
    // The nodes of a group go down together.
    for (const std::string& name : target.nodes) cluster_.GetNode(name).KillProcess();
  }
  for (const std::string& name : target.nodes) {
    WL_RETURN_IF_ERROR(ApplyToProcess(fault, cluster_.GetNode(name)));
  }
  return {};
}

Status FaultInjector::ApplyToNetwork(const Fault& fault, const FaultTarget& target) {
  ShapedNetwork* network = cluster_.network();
  if (network == nullptr) {
    return MakeInvalidArgument(
        "action {} needs network namespaces, and this cluster runs on loopback",
        GetFaultActionName(fault.action));
  }
  if (fault.action == FaultAction::kHeal) return network->HealNodes(target.nodes);
  if (fault.action != FaultAction::kSetCapacity) {
    return network->IsolateNodes(target.nodes, ExpandPeerGroups(cluster_.config(), fault),
                                 fault.direction);
  }
  return network->SetLinkRate(fault.target, fault.capacity->ScaleBy(cluster_.config().byte_scale));
}

Status FaultInjector::ApplyToProcess(const Fault& fault, NodeProcess& node) {
  switch (fault.action) {
    case FaultAction::kPowerLoss:
      unpowered_nodes_.insert(node.name());
      [[fallthrough]];
    case FaultAction::kKill:
      node.KillProcess();
      return {};
    case FaultAction::kRestart:
      if (unpowered_nodes_.erase(node.name()) > 0) {
        WL_RETURN_IF_ERROR(cluster_.network()->HealNodes({node.name()}));
      }
      return node.StartProcess(fault.disk);
    case FaultAction::kPause:
    case FaultAction::kResume:
      node.SetPaused(fault.action == FaultAction::kPause);
      return {};
    case FaultAction::kFillDisk:
    case FaultAction::kFreeDisk:
      return node.SetDiskFull(fault.action == FaultAction::kFillDisk);
    case FaultAction::kJumpClock:
      return node.SetClockOffset(fault.clock_offset);
    default:
      return {};
  }
}

}  // namespace wavelength
