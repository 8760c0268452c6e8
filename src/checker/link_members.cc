#include "checker/link_members.h"

#include <algorithm>

namespace wavelength {

bool LinkMembers::SharesPathWith(const LinkMembers& other) const {
  const auto intersect = [](const auto& names, const auto& other_names) {
    return std::ranges::find_first_of(names, other_names) != names.end();
  };
  return intersect(origins, other.origins) && intersect(relays, other.relays);
}

LinkMembers ListLinkMembers(const ClusterConfig& cluster, const SharedLink& link) {
  LinkMembers members{link.name};
  const SharedLinkNodes nodes = cluster.ListLinkNodes(link);
  for (const size_t index : nodes.origin_indexes)
    members.origins.insert(cluster.origins[index].name);
  for (const size_t index : nodes.relay_indexes) members.relays.insert(cluster.relays[index].name);
  return members;
}

LinkMembers ListLinkMembers(const ClusterConfig& cluster, const pb::SharedLinkRecord& record) {
  const auto link = std::ranges::find(cluster.declared_links, record.name(), &SharedLink::name);
  if (link != cluster.declared_links.end()) return ListLinkMembers(cluster, *link);
  LinkMembers members{record.name(),
                      {record.origins().begin(), record.origins().end()},
                      {record.relays().begin(), record.relays().end()}};
  for (const RelayConfig& relay : cluster.relays) {
    if (std::ranges::count(record.regions(), relay.region) > 0) members.relays.insert(relay.name);
  }
  return members;
}

std::vector<LinkMembers> ListCheckedLinks(const ClusterConfig& cluster,
                                          const std::vector<TimedBatch>& log) {
  std::vector<LinkMembers> links;
  links.reserve(cluster.declared_links.size());
  for (const SharedLink& link : cluster.declared_links)
    links.push_back(ListLinkMembers(cluster, link));
  for (const TimedBatch& entry : log) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      if (!record.shared_link().has_capacity()) continue;
      LinkMembers members = ListLinkMembers(cluster, record.shared_link());
      if (std::ranges::count(links, members) == 0) links.push_back(std::move(members));
    }
  }
  return links;
}

}  // namespace wavelength
