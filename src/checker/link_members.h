#pragma once

#include <set>
#include <string>
#include <vector>

#include "checker/history.h"

namespace wavelength {

// The paths that cross one shared link.
struct LinkMembers {
  bool operator==(const LinkMembers&) const = default;

  bool CarriesPath(const std::string& origin, const std::string& relay) const {
    return origins.contains(origin) && relays.contains(relay);
  }
  bool SharesPathWith(const LinkMembers& other) const;

  std::string name;
  std::set<std::string> origins;
  std::set<std::string> relays;
};

LinkMembers ListLinkMembers(const ClusterConfig& cluster, const SharedLink& link);
// A record with the name of a link of `cluster` has that link's members.
LinkMembers ListLinkMembers(const ClusterConfig& cluster, const pb::SharedLinkRecord& record);

// The declared links of `cluster`, and then each other link to which `log` ever gives a capacity.
std::vector<LinkMembers> ListCheckedLinks(const ClusterConfig& cluster,
                                          const std::vector<TimedBatch>& log);

}  // namespace wavelength
