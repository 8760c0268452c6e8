#include "sizing/planned_network.h"

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

LinkBudget MakeConfiguredBudget(Rate wire_rate) {
  const Rate limit(MakeConfiguredCapacity(wire_rate, Rate()).egress().limit_bps());
  return {limit, limit};
}

int64_t ComputeGoodputBps(Rate wire_rate) { return ConvertWireRateToGoodput(wire_rate).count(); }

}  // namespace

// Origins get the first node indices, in the order of `cluster`, and relays the rest.
PlannedNetwork::PlannedNetwork(const ClusterConfig& cluster, Planner& planner) : planner_(planner) {
  for (const OriginConfig& origin : cluster.origins) {
    const NodeIndex node = AddNode({.name = origin.name,
                                    .role = pb::ROLE_ORIGIN,
                                    .site = origin.site,
                                    .failure_domain = origin.GetFailureDomain()},
                                   origin.egress, Rate(), origin.emulated_disk_rate);
    AddResource(kOriginEgress, {node, ResourceKind::kEgress}, ComputeGoodputBps(origin.egress));
    if (origin.emulated_disk_rate) AddDisk(node, origin);
  }
  for (const RelayConfig& relay : cluster.relays) {
    const NodeIndex node = AddNode({.name = relay.name,
                                    .region = relay.region,
                                    .buffer_size = relay.buffer_size,
                                    .failure_domain = relay.GetFailureDomain()},
                                   relay.egress, relay.ingress);
    relays_by_region_[relay.region].push_back(node);
    AddResource(kRelayIngress, {node, ResourceKind::kIngress}, ComputeGoodputBps(relay.ingress));
    AddResource(kRelayBuffer, {node, ResourceKind::kBuffer}, relay.buffer_size.count());
    AddResource(kRelayEgress, {node, ResourceKind::kEgress}, ComputeGoodputBps(relay.egress));
  }
  for (const RegionConfig& region : cluster.regions) {
    if (region.fallback_regions.empty()) continue;
    planner.SetFallbackRegions(region.name, region.fallback_regions);
  }
  for (size_t index = 0; index < cluster.declared_links.size(); ++index) {
    AddSharedLink(cluster, index);
  }
}

NodeIndex PlannedNetwork::AddNode(NodeDescription node, Rate egress_wire_rate,
                                  Rate ingress_wire_rate, std::optional<Rate> disk_rate) {
  node.egress = MakeConfiguredBudget(egress_wire_rate);
  node.is_limited_by_disk = disk_rate && *disk_rate < ConvertWireRateToGoodput(egress_wire_rate);
  if (node.is_limited_by_disk)
    node.egress.measured = node.egress.limit = disk_rate->ScaleBy(kUsableGoodputFraction);
  node.ingress = MakeConfiguredBudget(ingress_wire_rate);
  planner_.SetNode(node_count_, node, LedgerTime());
  return node_count_++;
}

// The refusals of an origin count for its disk if that is slower than its egress.
void PlannedNetwork::AddDisk(NodeIndex node, const OriginConfig& origin) {
  if (classes_.size() == kOriginDisk) classes_.push_back({{"origin disk", 0}});
  const ResourceId resource{node, ResourceKind::kEgress};
  AddResource(kOriginDisk, resource, origin.emulated_disk_rate->count());
  if (origin.emulated_disk_rate->count() >= ComputeGoodputBps(origin.egress))
    class_indices_[resource] = kOriginEgress;
}

void PlannedNetwork::AddSharedLink(const ClusterConfig& cluster, SharedLinkIndex index) {
  const SharedLink& link = cluster.declared_links[index];
  SharedLinkDescription description{.name = link.name, .budget = MakeConfiguredBudget(*link.rate)};
  const SharedLinkNodes nodes = cluster.ListLinkNodes(link);
  description.origins.assign(nodes.origin_indexes.begin(), nodes.origin_indexes.end());
  for (const size_t relay_index : nodes.relay_indexes) {
    description.relays.push_back(cluster.origins.size() + relay_index);
  }
  planner_.SetSharedLink(index, description, LedgerTime());
  ResourceClassUsage& sums = classes_.emplace_back(ResourceClassUsage{link.name}).sums;
  // The played rate is known only for all streams together.
  if (description.origins.size() + description.relays.size() == node_count_)
    sums.played_fraction = 0;
  AddResource(classes_.size() - 1, ResourceId::ForSharedLink(index), ComputeGoodputBps(*link.rate));
}

void PlannedNetwork::AddResource(size_t class_index, ResourceId resource, int64_t capacity) {
  classes_[class_index].resources.push_back(resource);
  classes_[class_index].total_capacity += capacity;
  class_indices_[resource] = class_index;
}

std::optional<NodeIndex> PlannedNetwork::DrawRelay(const std::string& region,
                                                   Random& random) const {
  const auto relays = relays_by_region_.find(region);
  if (relays == relays_by_region_.end()) return std::nullopt;
  return relays->second[random.DrawIndex(relays->second.size())];
}

void PlannedNetwork::CountRefusal(ResourceId resource) {
  ++classes_[class_indices_.at(resource)].sums.refused_count;
}

void PlannedNetwork::SampleUsage(Rate played_rate, LedgerTime now) {
  ++sample_count_;
  for (auto& [sums, resources, total_capacity] : classes_) {
    const auto capacity = static_cast<double>(total_capacity);
    if (sums.played_fraction) {
      *sums.played_fraction += static_cast<double>(played_rate.count()) / capacity;
    }
    for (const ResourceId resource : resources) {
      const ResourceUsage usage = planner_.GetUsage(resource, now);
      sums.reserved_fraction += static_cast<double>(usage.reserved) / capacity;
      sums.spare_fraction += static_cast<double>(usage.backup_spare) / capacity;
    }
  }
}

std::vector<ResourceClassUsage> PlannedNetwork::ComputeMeanUsage() const {
  const double divisor = std::max(sample_count_, 1);
  std::vector<ResourceClassUsage> means;
  for (const ResourceClass& resources : classes_) {
    ResourceClassUsage& mean = means.emplace_back(resources.sums);
    if (mean.played_fraction) *mean.played_fraction /= divisor;
    mean.reserved_fraction /= divisor;
    mean.spare_fraction /= divisor;
  }
  return means;
}

}  // namespace wavelength
