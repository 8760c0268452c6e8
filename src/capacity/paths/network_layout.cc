#include "capacity/paths/network_layout.h"

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

std::optional<size_t> FindByName(const auto& entries, std::string_view name) {
  const auto entry = std::ranges::find_if(entries, [&](auto& item) { return item.name == name; });
  if (entry == entries.end()) return std::nullopt;
  return entry - entries.begin();
}

}  // namespace

std::optional<size_t> NetworkLayout::FindOrigin(std::string_view name) const {
  return FindByName(origins, name);
}

std::optional<size_t> NetworkLayout::FindRegion(std::string_view name) const {
  return FindByName(regions, name);
}

PathSet NetworkLayout::SelectPaths(const SharedLink& link) const {
  PathSet paths{ListIndexes(origins.size()), ListIndexes(regions.size())};
  std::erase_if(paths.origins,
                [&](size_t index) { return !link.ContainsOrigin(origins[index].name); });
  std::erase_if(paths.destinations,
                [&](size_t index) { return !link.ContainsRegion(regions[index].name); });
  return paths;
}

Rate NetworkLayout::ComputeMaxRate(const PathSet& paths) const {
  Rate egress;
  Rate ingress;
  for (const size_t index : paths.origins) egress += origins[index].egress;
  for (const size_t index : paths.destinations) ingress += regions[index].ingress;
  return std::min(egress, ingress);
}

bool NetworkLayout::MatchesNodeLink(const PathSet& paths) const {
  return (paths.origins.size() == 1 && paths.destinations.size() == regions.size()) ||
         (paths.origins.size() == origins.size() && paths.destinations.size() == 1 &&
          regions[paths.destinations.front()].relay_count == 1);
}

NetworkLayout DescribeNetworkLayout(const ClusterConfig& config) {
  NetworkLayout layout{.is_measured = config.measure_capacity, .byte_scale = config.byte_scale};
  for (const OriginConfig& origin : config.origins) {
    layout.origins.push_back({origin.name, ConvertWireRateToGoodput(origin.egress), origin.site});
  }
  for (const RegionConfig& region : config.regions) {
    NetworkLayout::Region entry{region.name, region.shard};
    for (const RelayConfig& relay : config.relays) {
      if (relay.region != region.name) continue;
      entry.ingress += ConvertWireRateToGoodput(relay.ingress);
      ++entry.relay_count;
    }
    if (entry.relay_count > 0) layout.regions.push_back(std::move(entry));
  }
  for (const SharedLink& link : config.ListSharedLinks()) {
    NetworkLayout::Link entry{link.name, layout.SelectPaths(link)};
    if (entry.paths.size() == 0) continue;
    if (link.rate) {
      entry.rate = ConvertWireRateToGoodput(*link.rate);
    } else {
      const bool has_all_paths =
          entry.paths.size() == layout.origins.size() * layout.regions.size();
      entry.is_distinct =
          !(has_all_paths && layout.MatchesNodeLink(entry.paths)) &&
          std::ranges::count(layout.links, entry.paths, &NetworkLayout::Link::paths) == 0;
    }
    layout.links.push_back(std::move(entry));
  }
  return layout;
}

}  // namespace wavelength
