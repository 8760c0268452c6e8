#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "scenario/fault.h"
#include "testbed/cluster/local_cluster.h"

namespace wavelength {

// Applies faults to a cluster, which must outlive it. Not thread-safe.
class FaultInjector {
 public:
  explicit FaultInjector(LocalCluster& cluster) : cluster_(cluster) {}

  // Validates the fault, and replaces a leader role by the one node that it stands for.
  Result<FaultTarget> ResolveTarget(const Fault& fault);

  // `target` comes from ResolveTarget. A restart does not wait for the node to become ready.
  Status ApplyFault(const Fault& fault, const FaultTarget& target);

 private:
  Status ApplyToNetwork(const Fault& fault, const FaultTarget& target);
  Status ApplyToProcess(const Fault& fault, NodeProcess& node);

  LocalCluster& cluster_;
  std::map<std::string, std::string> selected_leaders_;  // By the text of the role.
  std::set<std::string> unpowered_nodes_;
};

}  // namespace wavelength
