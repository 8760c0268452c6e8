#include "controller/core/nodes/node_table.h"

#include <fmt/format.h>

#include "base/check.h"
#include "capacity/link_rates.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// A longer queue of an ingress link consists of reads that still wait at the origins in deadline
// order.
constexpr Duration kMaxIngressQueueDelay = 1500ms;
// Bounds the time for which one report closes a link. A drop of 99% can leave a queue of 8 s.
constexpr Duration kMaxEgressQueueDelay = 10s;

// A configured region whose relays are all revoked can get others.
std::set<std::string, std::less<>> ListRelayRegions(const std::vector<NodeEntry>& nodes,
                                                    const NetworkLayout& layout) {
  std::set<std::string, std::less<>> regions;
  for (const NodeEntry& node : nodes) {
    const std::string& region = node.record.hello().region();
    if (node.is_relay() && (!node.settings.is_revoked || layout.FindRegion(region)))
      regions.insert(region);
  }
  return regions;
}

}  // namespace

LinkBudget ComputeLinkBudget(const pb::LinkCapacity& capacity, std::optional<Rate> cap,
                             uint32_t share_ppm, Rate other_shards_load, Duration max_queue_delay) {
  const auto compute_share = [&](int64_t rate_bps) {
    if (cap) rate_bps = std::min(rate_bps, cap->count());
    return Rate(MultiplyDivideFloor(rate_bps, share_ppm, kWholeSharePpm));
  };
  const Rate measured = compute_share(capacity.measured_bps());
  return {.measured = measured,
          .limit = compute_share(capacity.limit_bps()),
          .queue_delay = std::clamp(Duration(capacity.queue_delay_us()), 0us, max_queue_delay),
          .withheld = std::clamp(measured + other_shards_load - Rate(capacity.measured_bps()),
                                 Rate(), std::max(measured, Rate()))};
}

bool NodeSettings::IsRemoved(NodeAvailability reachability) const {
  return is_revoked || (is_in_other_shard && reachability != NodeAvailability::kUp) ||
         (is_drained && reachability == NodeAvailability::kDown);
}

LedgerTime NodeEntry::GetMaxDownTime() const {
  return outage_time ? *outage_time + kPeerActivityWindow + kNodeDownTimeout : LedgerTime();
}

NodeDescription NodeEntry::DescribeNode() const {
  NodeDescription description{
      .name = name(),
      .role = record.hello().role(),
      .region = record.hello().region(),
      .buffer_size = Bytes(record.hello().buffer_bytes()),
      .egress = ComputeLinkBudget(ComputeSendingCapacity(record.capacity()), settings.egress_cap,
                                  record.share_ppm(), other_shards_load, kMaxEgressQueueDelay),
      .ingress =
          ComputeLinkBudget(record.capacity().ingress(), settings.ingress_cap, record.share_ppm(),
                            /*other_shards_load=*/Rate(), kMaxIngressQueueDelay),
      .availability = GetAvailability(),
      .site = record.hello().site().empty() ? site : record.hello().site(),
      .is_removed = IsRemoved(),
      .max_down_time = GetMaxDownTime(),
      .failure_domain = record.hello().failure_domain(),
      // The changes that a node's failure forces name its egress.
      .is_limited_by_disk =
          reachability == NodeAvailability::kUp && IsLimitedByDisk(record.capacity())};
  // A node that does not answer cannot report a drop.
  if (reachability != NodeAvailability::kUp || is_capacity_outdated)
    description.egress.withheld = description.egress.measured;
  return description;
}

NodeAvailability NodeEntry::GetAvailability() const {
  const bool is_up = reachability == NodeAvailability::kUp;
  return is_up && (is_draining() || is_quarantined) ? NodeAvailability::kDraining : reachability;
}

void NodeTable::PutRecord(const pb::NodeRecord& record, LedgerTime now) {
  WL_CHECK(record.index() <= size());
  if (record.index() == size()) {
    nodes_.emplace_back().settings = settings_by_name_[record.hello().name()];
    if (const auto origin = layout_.FindOrigin(record.hello().name()))
      nodes_.back().site = layout_.origins[*origin].site;
    index_by_name_[record.hello().name()] = record.index();
  }
  NodeEntry& node = nodes_[record.index()];
  const pb::NodeCapacity& former = node.record.capacity();
  if (IsLargeDrop(ComputeSendingCapacity(former).limit_bps(),
                  ComputeSendingCapacity(record.capacity()).limit_bps()) ||
      IsLargeDrop(former.ingress().limit_bps(), record.capacity().ingress().limit_bps())) {
    node.large_drop_time = now;
  }
  const bool has_new_region =
      !node.record.has_hello() || node.record.hello().region() != record.hello().region();
  node.record = record;
  if (has_new_region) regions_ = ListRelayRegions(nodes_, layout_);
  UpdatePlanner(record.index(), now);
  if (has_new_region) CountExistingRegions();
}

void NodeTable::SetReachability(NodeIndex index, NodeAvailability reachability, LedgerTime now) {
  if (nodes_[index].reachability == NodeAvailability::kUp) nodes_[index].outage_time = now;
  nodes_[index].reachability = reachability;
  UpdatePlanner(index, now);
}

void NodeTable::ChangeSettings(const std::string& name,
                               const std::function<void(NodeSettings&)>& change, LedgerTime now) {
  NodeSettings& settings = settings_by_name_[name];
  change(settings);
  const std::optional<NodeIndex> index = FindNode(name);
  if (!index) return;
  nodes_[*index].settings = settings;
  regions_ = ListRelayRegions(nodes_, layout_);
  UpdatePlanner(*index, now);
}

void NodeTable::SetQuarantined(NodeIndex index, bool is_quarantined, LedgerTime now) {
  nodes_[index].is_quarantined = is_quarantined;
  UpdatePlanner(index, now);
}

void NodeTable::SetOtherShardsLoad(NodeIndex origin, Rate load, LedgerTime now) {
  if (std::exchange(nodes_[origin].other_shards_load, load) != load) UpdatePlanner(origin, now);
}

void NodeTable::SetCapacityOutdated(NodeIndex origin, bool is_outdated, LedgerTime now) {
  if (std::exchange(nodes_[origin].is_capacity_outdated, is_outdated) != is_outdated) {
    UpdatePlanner(origin, now);
  }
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
  if (name == FormatResourceName(nodes_[*node].name(), egress.kind)) return egress;
  if (name == FormatResource(ingress) && nodes_[*node].is_relay()) return ingress;
  return std::nullopt;
}

std::string NodeTable::FormatResource(ResourceId resource) const {
  return planner_.FormatResource(resource);
}

void NodeTable::UpdatePlanner(NodeIndex index, LedgerTime now) {
  const NodeEntry& node = nodes_[index];
  const size_t former_relay_count = existing_relays_.size();
  (node.is_relay() ? existing_origins_ : existing_relays_).erase(index);
  std::set<NodeIndex>& existing_nodes = node.is_relay() ? existing_relays_ : existing_origins_;
  if (node.IsRemoved()) {
    existing_nodes.erase(index);
  } else {
    existing_nodes.insert(index);
  }
  if (existing_relays_.size() != former_relay_count) CountExistingRegions();
  planner_.SetNode(index, node.DescribeNode(), now);
}

void NodeTable::CountExistingRegions() {
  std::set<std::string_view> regions;
  for (const NodeIndex index : existing_relays_)
    regions.insert(nodes_[index].record.hello().region());
  existing_region_count_ = regions.size();
}

}  // namespace wavelength
