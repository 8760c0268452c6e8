#include "controller/core/nodes/node_table.h"

#include <fmt/format.h>

#include "base/check.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// A longer queue of an ingress link consists of reads that still wait at the origins in deadline
// order.
constexpr Duration kMaxIngressQueueDelay = 1500ms;
// No guard time outlasts a longer queue.
constexpr Duration kMaxEgressQueueDelay = kFullGuardTime;

}  // namespace

LinkBudget ComputeLinkBudget(const pb::LinkCapacity& capacity, std::optional<Rate> cap,
                             uint32_t share_ppm, Duration max_queue_delay) {
  const auto compute_share = [&](int64_t rate_bps) {
    if (cap) rate_bps = std::min(rate_bps, cap->count());
    return Rate(MultiplyDivideFloor(rate_bps, share_ppm, kWholeSharePpm));
  };
  return {compute_share(capacity.measured_bps()), compute_share(capacity.limit_bps()),
          std::clamp(Duration(capacity.queue_delay_us()), 0us, max_queue_delay)};
}

NodeDescription NodeEntry::DescribeNode() const {
  return {.name = name(),
          .role = record.hello().role(),
          .region = record.hello().region(),
          .buffer_size = Bytes(record.hello().buffer_bytes()),
          .egress = ComputeLinkBudget(record.capacity().egress(), egress_cap, record.share_ppm(),
                                      kMaxEgressQueueDelay),
          .ingress = ComputeLinkBudget(record.capacity().ingress(), ingress_cap, record.share_ppm(),
                                       kMaxIngressQueueDelay),
          .availability = GetAvailability(),
          .site = site};
}

NodeAvailability NodeEntry::GetAvailability() const {
  const bool is_up = reachability == NodeAvailability::kUp;
  return is_up && (is_draining || is_quarantined) ? NodeAvailability::kDraining : reachability;
}

void NodeTable::PutRecord(const pb::NodeRecord& record, LedgerTime now) {
  WL_CHECK(record.index() <= size());
  if (record.index() == size()) {
    nodes_.emplace_back();
    if (const auto origin = layout_.FindOrigin(record.hello().name()))
      nodes_.back().site = layout_.origins[*origin].site;
    index_by_name_[record.hello().name()] = record.index();
  }
  NodeEntry& node = nodes_[record.index()];
  const pb::NodeCapacity& former = node.record.capacity();
  if (IsLargeDrop(former.egress().limit_bps(), record.capacity().egress().limit_bps()) ||
      IsLargeDrop(former.ingress().limit_bps(), record.capacity().ingress().limit_bps())) {
    node.severe_drop_time = now;
  }
  node.record = record;
  if (node.is_relay()) regions_.insert(record.hello().region());
  UpdatePlanner(record.index(), now);
}

void NodeTable::SetReachability(NodeIndex index, NodeAvailability reachability, LedgerTime now) {
  if (nodes_[index].reachability == NodeAvailability::kUp) nodes_[index].outage_time = now;
  nodes_[index].reachability = reachability;
  UpdatePlanner(index, now);
}

void NodeTable::SetDraining(NodeIndex index, bool is_draining, LedgerTime now) {
  nodes_[index].is_draining = is_draining;
  UpdatePlanner(index, now);
}

void NodeTable::SetQuarantined(NodeIndex index, bool is_quarantined, LedgerTime now) {
  nodes_[index].is_quarantined = is_quarantined;
  UpdatePlanner(index, now);
}

void NodeTable::SetLinkCap(ResourceId link, std::optional<Rate> cap, LedgerTime now) {
  NodeEntry& node = nodes_[link.node];
  (link.kind == ResourceKind::kEgress ? node.egress_cap : node.ingress_cap) = cap;
  UpdatePlanner(link.node, now);
}

std::optional<NodeIndex> NodeTable::FindNode(std::string_view name) const {
  const auto found = index_by_name_.find(name);
  if (found == index_by_name_.end()) return std::nullopt;
  return found->second;
}

std::optional<ResourceId> NodeTable::FindLink(std::string_view name) const {
  const auto node = FindNode(name.substr(0, name.rfind('/')));
  if (!node) return std::nullopt;
  const ResourceId egress{*node, ResourceKind::kEgress};
  const ResourceId ingress{*node, ResourceKind::kIngress};
  if (name == FormatResource(egress)) return egress;
  if (name == FormatResource(ingress) && nodes_[*node].is_relay()) return ingress;
  return std::nullopt;
}

std::string NodeTable::FormatResource(ResourceId resource) const {
  return planner_.FormatResource(resource);
}

void NodeTable::UpdatePlanner(NodeIndex index, LedgerTime now) {
  planner_.SetNode(index, nodes_[index].DescribeNode(), now);
}

}  // namespace wavelength
