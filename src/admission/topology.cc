#include "admission/topology.h"

#include <algorithm>
#include <functional>

#include "catalog/title_registry.h"

namespace wavelength {

void Topology::SetNode(NodeIndex index, const NodeDescription& description) {
  if (index >= nodes_.size()) nodes_.resize(index + 1);
  Node& node = nodes_[index];
  if (node.availability != description.availability) ++availability_change_count_;
  node.availability = description.availability;
  node.name = description.name;
  node.site = description.site;
  node.is_removed = description.is_removed;
  node.is_limited_by_disk = description.is_limited_by_disk;
  node.max_down_time = description.max_down_time;
  // No configured domain contains a slash.
  const std::string domain =
      description.failure_domain.empty() ? "/" + std::to_string(index) : description.failure_domain;
  const auto [domain_index, first_node] =
      failure_domains_.try_emplace({description.role, domain}, failure_domains_.size(), index)
          .first->second;
  node.domain_index = domain_index;
  if (node.domain_representative == kNoNode) node.domain_representative = first_node;
  if (description.role == pb::ROLE_ORIGIN) {
    origins_by_name_[description.name] = index;
    return;
  }
  Region& region = GetOrAddRegion(description.region);
  Region* previous = std::exchange(node.region, &region);
  if (previous == &region) return SummarizeRelays(region);
  if (previous != nullptr) {
    std::erase(previous->relays, index);
    SummarizeRelays(*previous);
  } else {
    ++relay_count_;
  }
  region.relays.insert(std::ranges::lower_bound(region.relays, index), index);
  SummarizeRelays(region);
}

void Topology::SummarizeRelays(Region& region) const {
  region.up_relay_count =
      std::ranges::count_if(region.relays, [this](NodeIndex relay) { return IsUp(relay); });
  const auto first_up = std::ranges::find_if(region.relays, std::bind_front(&Topology::IsUp, this));
  region.spans_failure_domains = std::any_of(first_up, region.relays.end(), [&](NodeIndex relay) {
    return IsUp(relay) && !ShareFailureDomain(*first_up, relay);
  });
  region.active_relay_count =
      std::ranges::count_if(region.relays, [this](NodeIndex relay) { return KeepsStreams(relay); });
  region.existing_relay_count = std::ranges::count_if(
      region.relays, [this](NodeIndex relay) { return !nodes_[relay].is_removed; });
}

Region& Topology::GetOrAddRegion(const std::string& name) {
  const auto [entry, is_new] = regions_.try_emplace(name);
  if (is_new) entry->second = {name, static_cast<uint32_t>(regions_.size() - 1)};
  return entry->second;
}

void Topology::SetFallbackRegions(const std::string& region,
                                  const std::vector<std::string>& fallbacks) {
  std::vector<const Region*>& regions = GetOrAddRegion(region).fallbacks;
  regions.clear();
  for (const std::string& name : fallbacks) regions.push_back(&GetOrAddRegion(name));
}

const Region& Topology::GetServingRegion(const Region& home, NodeIndex relay) const {
  const auto fallback = std::ranges::find(home.fallbacks, FindRegionOfRelay(relay));
  return fallback == home.fallbacks.end() ? home : **fallback;
}

std::shared_ptr<const PlacedTitle> Topology::FindNewestPlacement(const PlacedTitle& title) const {
  auto newest = titles_ ? titles_->FindByVersion(title.title->version()) : nullptr;
  return newest && !newest->origins.empty() ? std::move(newest) : nullptr;
}

NodeList Topology::FindOrigins(const PlacedTitle& title) const {
  const auto newest = FindNewestPlacement(title);
  const PlacedTitle& placed = newest ? *newest : title;
  NodeList origins;
  origins.reserve(placed.origins.size());
  for (const std::string& name : placed.origins) {
    const auto entry = origins_by_name_.find(name);
    if (entry != origins_by_name_.end()) origins.push_back(entry->second);
  }
  return origins;
}

size_t Topology::CountReplicas(const PlacedTitle& title) const {
  const auto exists = [this](const std::string& name) {
    const auto entry = origins_by_name_.find(name);
    return entry == origins_by_name_.end() || !nodes_[entry->second].is_removed;
  };
  const auto newest = FindNewestPlacement(title);
  const PlacedTitle& placed = newest ? *newest : title;
  return std::min<size_t>(std::ranges::count_if(placed.origins, exists), placed.replica_count);
}

LinkScope::LinkScope(const SharedLinkDescription& link, const Topology& topology)
    : description(link) {
  if (!link.budget) return;
  for (const NodeList* nodes : {&link.origins, &link.relays}) {
    for (const NodeIndex node : *nodes) {
      if (node >= members.size()) members.resize(node + 1);
      members[node] = true;
    }
  }
  for (const auto& [name, region] : topology.regions()) {
    const auto count =
        std::ranges::count_if(region.relays, std::bind_front(&LinkScope::Contains, this));
    splits_region |= count > 0 && count < std::ssize(region.relays);
  }
}

}  // namespace wavelength
