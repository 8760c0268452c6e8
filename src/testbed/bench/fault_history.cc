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

}  // namespace

void RecordFault(const Fault& fault, const FaultTarget& target, ValueInterval<Duration> interval,
                 History& history) {
  if (target.kind == FaultTargetKind::kAccessLinks) return;  // No reservation names them.
  if (fault.action == FaultAction::kSetCapacity) {
    history.shaper_changes.push_back(
        {fault.target, interval.low, fault.capacity->ScaleBy(history.cluster.byte_scale)});
    return;
  }
  std::vector<NodeFailure>& failures = history.failures;
  const bool is_partition =
      fault.action == FaultAction::kIsolate || fault.action == FaultAction::kHeal;
  for (const std::string& node : target.nodes) {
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
