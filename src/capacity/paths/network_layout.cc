#include "capacity/paths/network_layout.h"

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

std::optional<size_t> FindByName(const auto& entries, std::string_view name) {
  const auto entry = std::ranges::find_if(entries, [&](auto& item) { return item.name == name; });
  if (entry == entries.end()) return std::nullopt;
  return entry - entries.begin();
}

template <typename Entry>
Entry& GetOrAddEntry(std::vector<Entry>& entries, const std::string& name) {
  if (const auto index = FindByName(entries, name)) return entries[*index];
  entries.emplace_back().name = name;
  return entries.back();
}

void AddOrigin(const pb::NodeHello& hello, ClusterConfig& config) {
  OriginConfig& origin = GetOrAddEntry(config.origins, hello.name());
  origin.egress = Rate(hello.configured_egress_bps());
  origin.site = hello.site();
  for (SharedLink& link : config.declared_links) {
    if (!link.ContainsOrigin(origin.name) &&
        std::ranges::count(hello.declared_links(), link.name) > 0) {
      link.origins.push_back(origin.name);
    }
  }
}

void AddRelay(const pb::NodeHello& hello, uint32_t shard, ClusterConfig& config) {
  if (!FindByName(config.regions, hello.region()))
    config.regions.push_back({hello.region(), shard});
  // The log keeps the relays of a region that has moved to another shard.
  if (config.GetShardOfRegion(hello.region()) != shard) return;
  RelayConfig& relay = GetOrAddEntry(config.relays, hello.name());
  relay.region = hello.region();
  relay.ingress = Rate(hello.configured_ingress_bps());
}

NetworkLayout BuildLayout(const ClusterConfig& config,
                          std::span<const NetworkLayout::Region> other_regions) {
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
    const std::optional<size_t> announced = FindByName(other_regions, region.name);
    if (announced && other_regions[*announced].shard == region.shard) {
      entry = other_regions[*announced];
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
  NetworkLayout layout = BuildLayout(config, {});
  layout.config = std::make_shared<ClusterConfig>(config);
  return layout;
}

void AddConfiguredLinks(const ClusterConfig& config, pb::NodeHello& hello) {
  if (hello.role() == pb::ROLE_RELAY) {
    const RelayConfig& relay = *FindConfigEntry(config.relays, "relay", hello.name()).value();
    hello.set_configured_egress_bps(relay.egress.count());
    hello.set_configured_ingress_bps(relay.ingress.count());
    hello.set_failure_domain(relay.GetFailureDomain());
    return;
  }
  const OriginConfig& origin = *FindConfigEntry(config.origins, "origin", hello.name()).value();
  hello.set_configured_egress_bps(origin.egress.count());
  hello.set_site(origin.site);
  hello.set_failure_domain(origin.GetFailureDomain());
  for (const SharedLink& link : config.declared_links) {
    if (std::ranges::count(link.origins, origin.name) > 0) hello.add_declared_links(link.name);
  }
}

NetworkLayout ExtendNetworkLayout(const NetworkLayout& configured, uint32_t shard,
                                  std::vector<const pb::NodeHello*> hellos,
                                  std::span<const NetworkLayout::Region> other_regions) {
  if (!configured.config) return configured;
  ClusterConfig config = *configured.config;
  // The name of an inferred link lists its origins in this order, and must be equal in all shards.
  std::ranges::sort(hellos, {}, &pb::NodeHello::name);
  for (const pb::NodeHello* hello : hellos) {
    if (hello->configured_egress_bps() == 0) continue;  // As in a log of release 0.2.0.
    if (hello->role() == pb::ROLE_RELAY) {
      AddRelay(*hello, shard, config);
    } else {
      AddOrigin(*hello, config);
    }
  }
  for (const NetworkLayout::Region& region : other_regions) {
    if (!FindByName(config.regions, region.name)) {
      config.regions.push_back({region.name, region.shard});
    }
  }
  NetworkLayout layout = BuildLayout(config, other_regions);
  layout.config = configured.config;
  return layout;
}

}  // namespace wavelength
