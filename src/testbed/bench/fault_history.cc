#include "testbed/bench/fault_history.h"

namespace wavelength {
namespace {

bool IsControlPlane(const ClusterConfig& cluster, std::string_view name) {
  return name == "stores" || name == "controllers" || cluster.IsControlPlaneNode(name);
}

bool CausesFailure(const ClusterConfig& cluster, const Fault& fault, std::string_view node) {
  if (fault.action != FaultAction::kIsolate) {
    return fault.action == FaultAction::kKill || fault.action == FaultAction::kRestart ||
           fault.action == FaultAction::kPause || fault.action == FaultAction::kPowerLoss;
  }
  const auto carries_media = [&](const std::string& peer) {
    if (FindConfigEntry(cluster.relays, "relay", node)) {
      return !IsControlPlane(cluster, peer) && peer != "relays";
    }
    return !IsControlPlane(cluster, peer) && peer != "origins" && peer != kViewersPeer;
  };
  return fault.peers.empty() || IsControlPlane(cluster, node) ||
         std::ranges::any_of(fault.peers, carries_media);
}

void RecordControllerPartition(const Fault& fault, const std::string& node,
                               ValueInterval<Duration> interval, History& history) {
  for (NodeFailure& partition : history.controller_partitions) {
    if (fault.action == FaultAction::kHeal && partition.node == node && !partition.end)
      partition.end = interval.high;
  }
  const auto has_peer = [&](const char* peer) { return std::ranges::count(fault.peers, peer) > 0; };
  const bool is_controller =
      FindConfigEntry(history.cluster.controllers, "controller", node).has_value();
  if (is_controller ? has_peer("relays") || has_peer("origins")
                    : has_peer("controllers") && !history.cluster.IsControlPlaneNode(node))
    history.controller_partitions.push_back({node, interval.low, std::nullopt, true});
}

}  // namespace

void RecordFault(const Fault& fault, const FaultTarget& target, ValueInterval<Duration> interval,
                 History& history) {
  if (target.kind == FaultTargetKind::kAccessLinks) return;  // No reservation names them.
  if (fault.action == FaultAction::kSetCapacity) {
    const Rate rate = fault.capacity->ScaleBy(history.cluster.byte_scale);
    history.shaper_changes.push_back(
        {fault.target, interval.low,
         target.kind == FaultTargetKind::kDisk ? ToWireRate(rate) : rate});
    return;
  }
  std::vector<NodeFailure>& failures = history.failures;
  const bool is_partition =
      fault.action == FaultAction::kIsolate || fault.action == FaultAction::kHeal;
  for (const std::string& node : target.nodes) {
    RecordControllerPartition(fault, node, interval, history);
    auto ongoing = std::ranges::find_if(failures, [&](const NodeFailure& failure) {
      return failure.node == node && failure.is_partition == is_partition && !failure.end;
    });
    if (CausesFailure(history.cluster, fault, node)) {
      const bool lacks_only_origins = fault.peers == std::vector<std::string>{"origins"};
      if (ongoing == failures.end()) {
        ongoing = failures.insert(
            ongoing, {node, interval.low, std::nullopt, is_partition, lacks_only_origins});
      }
      ongoing->lacks_only_origins &= lacks_only_origins;
    }
    if (ongoing != failures.end() && IsRecoveryAction(fault.action)) ongoing->end = interval.high;
  }
}

}  // namespace wavelength
