#include "sizing/planned_network.h"

#include "capacity/link_rates.h"

namespace wavelength {

PlannedNetwork::PlannedNetwork(const ClusterConfig& cluster, Planner& planner) : planner_(planner) {
  for (const OriginConfig& origin : cluster.origins) {
    AddNode({origin.name, pb::ROLE_ORIGIN}, origin.egress, Rate());
  }
  for (const RelayConfig& relay : cluster.relays) {
    AddNode({relay.name, pb::ROLE_RELAY, relay.region, relay.buffer_size}, relay.egress,
            relay.ingress);
  }
}

void PlannedNetwork::AddNode(NodeDescription node, Rate egress_wire_rate, Rate ingress_wire_rate) {
  const pb::NodeCapacity capacity = MakeConfiguredCapacity(egress_wire_rate, ingress_wire_rate);
  node.egress.measured = node.egress.limit = Rate(capacity.egress().limit_bps());
  node.ingress.measured = node.ingress.limit = Rate(capacity.ingress().limit_bps());
  planner_.SetNode(nodes_.size(), node, LedgerTime());

  const std::array capacities_by_kind{ConvertWireRateToGoodput(egress_wire_rate).count(),
                                      ConvertWireRateToGoodput(ingress_wire_rate).count(),
                                      node.buffer_size.count()};
  for (ResourceClass& resources : classes_) {
    if (resources.role != node.role) continue;
    resources.total_capacity += capacities_by_kind[static_cast<size_t>(resources.kind)];
  }
  nodes_.push_back(std::move(node));
}

std::string PlannedNetwork::FormatResource(ResourceId resource) const {
  return FormatResourceName(nodes_[resource.node].name, resource.kind);
}

void PlannedNetwork::CountRefusal(ResourceId resource) {
  for (auto& [role, kind, sums, total_capacity] : classes_) {
    if (role == nodes_[resource.node].role && kind == resource.kind) ++sums.refused_count;
  }
}

void PlannedNetwork::SampleUsage(Rate played_rate, LedgerTime now) {
  ++sample_count_;
  for (auto& [role, kind, sums, total_capacity] : classes_) {
    const auto capacity = static_cast<double>(total_capacity);
    if (sums.played_fraction) {
      *sums.played_fraction += static_cast<double>(played_rate.count()) / capacity;
    }
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].role != role) continue;
      const ResourceUsage usage = planner_.GetUsage({node, kind}, now);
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
