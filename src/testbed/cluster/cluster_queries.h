#pragma once

#include <string>

#include "testbed/cluster/local_cluster.h"

// What the launcher asks the nodes over HTTP. Each function repeats its requests until a timeout.
namespace wavelength {

// Returns once every node is healthy and every shard has measured capacity on all of its links.
// Fails at once if a node exits or the process is interrupted.
Status WaitUntilAdmitting(LocalCluster& cluster);

Result<std::string> FindStoreLeader(const LocalCluster& cluster);

// Returns the leader of the shard to which the controller `shard_member` belongs.
Result<std::string> FindControllerLeader(const LocalCluster& cluster,
                                         std::string_view shard_member);

}  // namespace wavelength
