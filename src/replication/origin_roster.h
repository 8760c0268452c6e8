#pragma once

#include <map>
#include <set>
#include <string>

#include "base/cluster_config.h"
#include "protocol/title.pb.h"
#include "replication/placement.h"

namespace wavelength {

using OriginAddressMap = std::map<std::string, pb::OriginAddress>;  // By name.

pb::OriginAddress MakeOriginAddress(const ClusterConfig& config, const OriginConfig& origin);

// The origins of a cluster.
struct OriginRoster {
  bool operator==(const OriginRoster& other) const;

  // Adds those that have not registered, or whose registration has expired.
  OriginRoster WithConfiguredOrigins(const ClusterConfig& config) const;
  // An origin that has registered no site, or the default one, is in the site that `config` names.
  // Otherwise the first origin to restart with a new site would be assigned every title.
  const std::string& GetSite(const std::string& origin, const ClusterConfig& config) const;
  // Omits the drained origins, unless all are drained.
  ReplicaPlacement MakePlacement(const ClusterConfig& config) const;

  OriginAddressMap addresses;
  std::set<std::string> drained_names;  // They need not be in `addresses`.
};

}  // namespace wavelength
