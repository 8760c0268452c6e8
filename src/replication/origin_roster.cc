#include "replication/origin_roster.h"

#include <algorithm>
#include <ranges>

namespace wavelength {

pb::OriginAddress MakeOriginAddress(const ClusterConfig& config, const OriginConfig& origin) {
  pb::OriginAddress address;
  address.set_name(origin.name);
  address.set_internal_url(config.GetInternalUrl(origin));
  address.set_public_url(config.GetPublicUrl(origin));
  address.set_site(origin.site);
  return address;
}

bool OriginRoster::operator==(const OriginRoster& other) const {
  const auto serialize = [](const auto& entry) { return entry.second.SerializeAsString(); };
  return drained_names == other.drained_names &&
         std::ranges::equal(addresses, other.addresses, {}, serialize, serialize);
}

OriginRoster OriginRoster::WithConfiguredOrigins(const ClusterConfig& config) const {
  OriginRoster roster = *this;
  for (const OriginConfig& origin : config.origins) {
    if (!addresses.contains(origin.name))
      roster.addresses[origin.name] = MakeOriginAddress(config, origin);
  }
  return roster;
}

const std::string& OriginRoster::GetSite(const std::string& origin,
                                         const ClusterConfig& config) const {
  static const std::string kDefaultSite = OriginConfig().site;
  if (const auto entry = addresses.find(origin); entry != addresses.end()) {
    const std::string& site = entry->second.site();
    if (!site.empty() && site != kDefaultSite) return site;
  }
  const auto configured = std::ranges::find(config.origins, origin, &OriginConfig::name);
  return configured != config.origins.end() ? configured->site : kDefaultSite;
}

ReplicaPlacement OriginRoster::MakePlacement(const ClusterConfig& config) const {
  const bool are_all_drained = std::ranges::includes(drained_names, std::views::keys(addresses));
  ReplicaPlacement placement;
  for (const auto& [name, address] : addresses) {
    if (are_all_drained || !drained_names.contains(name))
      placement.AddOrigin(name, GetSite(name, config));
  }
  return placement;
}

}  // namespace wavelength
