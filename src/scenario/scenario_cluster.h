#pragma once

#include "base/cluster_config.h"
#include "scenario/scenario.h"

namespace wavelength {

// Returns the cluster of `scenario` with byte_scale applied: regions, three stores, two controllers
// for each shard, origins and relays. Addresses, ports, directories and secrets are left unset.
ClusterConfig DescribeScenarioCluster(const Scenario& scenario);

std::string FormatRegionName(size_t index);

// The same with the undeclared links too, for shapers, faults and checks. No node may be given it.
ClusterConfig DescribePhysicalCluster(Scenario scenario);

}  // namespace wavelength
