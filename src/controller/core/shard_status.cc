#include "controller/core/shard_status.h"

#include "controller/core/shard_state.h"

namespace wavelength {
namespace {

ResourceStatus GetLinkStatus(Planner& planner, ResourceId id, const LinkBudget& budget,
                             const pb::LinkCapacity& whole_link, LedgerTime now) {
  return {.name = planner.FormatResource(id),
          .kind = id.kind,
          .measured = budget.measured.count(),
          .limit = budget.limit.count(),
          .usage = planner.GetUsage(id, now),
          .whole_link = whole_link};
}

// A node reports its use for all shards together.
int64_t ComputeShare(int64_t amount, uint32_t share_ppm) {
  return MultiplyDivideFloor(amount, share_ppm, kWholeSharePpm);
}

std::optional<ResourceId> FindResource(ShardState& state, std::string_view name) {
  if (const auto node = state.nodes().FindNode(name)) return {{*node, ResourceKind::kEgress}};
  if (const auto link = state.shared_links().FindLink(name))
    return ResourceId::ForSharedLink(*link);
  const auto node = state.nodes().FindNode(name.substr(0, name.rfind('/')));
  if (node && name == FormatResourceName(state.nodes()[*node].name(), ResourceKind::kDisk))
    return {{*node, ResourceKind::kEgress}};
  return state.nodes().FindLink(name);
}

// Replaces the ledger's resource of an origin by its egress and its disk, with their own capacity.
void SeparateDisk(const NodeEntry& node, const pb::NodeCapacity& reported, NodeStatus& status) {
  const ResourceStatus combined = status.egress();
  const auto describe_part = [&](ResourceKind kind, const pb::LinkCapacity& capacity,
                                 std::optional<Rate> cap) {
    const LinkBudget budget = ComputeLinkBudget(capacity, cap, node.record.share_ppm(), {}, {});
    ResourceStatus part = combined;
    part.name = FormatResourceName(node.name(), kind);
    part.kind = kind;
    part.measured = budget.measured.count();
    part.limit = budget.limit.count();
    part.whole_link = capacity;
    if (combined.limit > 0) {
      part.usage.floor_limit =
          MultiplyDivideFloor(combined.usage.floor_limit, part.limit, combined.limit);
    }
    return part;
  };
  status.resources = {
      describe_part(ResourceKind::kEgress, combined.whole_link, node.settings.egress_cap),
      describe_part(ResourceKind::kDisk, node.record.capacity().disk(), std::nullopt)};
  ResourceStatus& disk = status.resources.back();
  disk.used = ComputeShare(reported.disk().used_bps(), node.record.share_ppm());
  if (disk.limit >= status.egress().limit) disk.usage.closure.reset();
}

// Each connection that the log names counts until the relay has reported to this controller.
int64_t CountParkedConnections(ShardState& state, NodeIndex relay, NodeAvailability reachability) {
  if (reachability == NodeAvailability::kDown) return 0;
  return std::ranges::count_if(state.ListStreamsParkedOn(relay), [&](StreamId id) {
    return state.FindStream(id)->is_connected ||
           state.nodes()[relay].reachability != NodeAvailability::kUp;
  });
}

}  // namespace

int64_t ResourceStatus::GetDemand() const {
  if (kind == ResourceKind::kBuffer || usage.floor_limit <= 0) return usage.peak_demand;
  return std::max(usage.peak_demand, MultiplyDivideCeil(usage.floor_sum, limit, usage.floor_limit));
}

NodeStatus GetNodeStatus(ShardState& state, NodeIndex index, NodeAvailability reachability,
                         const pb::NodeCapacity& reported, LedgerTime now) {
  const NodeEntry& node = state.nodes()[index];
  const NodeDescription description = node.DescribeNode();
  const bool is_up = reachability == NodeAvailability::kUp;
  const bool is_draining = is_up && (node.is_draining() || node.is_quarantined);
  NodeStatus status{.record = node.record,
                    .availability = is_draining ? NodeAvailability::kDraining : reachability,
                    .is_quarantined = is_up && node.is_quarantined && !node.is_draining(),
                    .is_removed = node.settings.IsRemoved(reachability)};
  const auto add_link = [&](ResourceKind kind, const LinkBudget& budget,
                            const pb::LinkCapacity& logged, int64_t used) {
    ResourceStatus& link = status.resources.emplace_back(
        GetLinkStatus(state.planner(), {index, kind}, budget, logged, now));
    link.used = ComputeShare(used, node.record.share_ppm());
  };
  add_link(ResourceKind::kEgress, description.egress, node.record.capacity().egress(),
           reported.egress().used_bps());
  status.resources.front().whole_link.set_lacks_timestamps(reported.egress().lacks_timestamps());
  // An origin that has read only from its page cache, or only generated titles, knows no rate.
  if (node.record.capacity().disk().nominal_bps() > 0) SeparateDisk(node, reported, status);
  if (node.is_relay()) {
    status.parked_connection_count = CountParkedConnections(state, index, reachability);
    if (is_up) status.redirected_player_count = reported.redirected_player_count();
    add_link(ResourceKind::kIngress, description.ingress, node.record.capacity().ingress(),
             reported.ingress().used_bps());
    const ResourceId buffer{index, ResourceKind::kBuffer};
    status.resources.push_back({.name = state.planner().FormatResource(buffer),
                                .kind = buffer.kind,
                                .measured = description.buffer_size.count(),
                                .limit = description.buffer_size.count(),
                                .usage = state.planner().GetUsage(buffer, now),
                                .used = reported.used_buffer_bytes()});
  }
  for (ResourceStatus& resource : status.resources) {
    if (!is_up) resource.measured = resource.used = 0;
    if (reachability == NodeAvailability::kDown) resource.limit = 0;
  }
  return status;
}

std::vector<SharedLinkStatus> ListSharedLinkStatuses(ShardState& state, LedgerTime now) {
  std::vector<SharedLinkStatus> links;
  for (SharedLinkIndex index = 0; index < state.shared_links().size(); ++index) {
    const SharedLinkEntry& link = state.shared_links()[index];
    const std::optional<LinkBudget> budget = link.ComputeBudget();
    if (!budget || link.is_removed()) continue;
    ResourceStatus resource = GetLinkStatus(state.planner(), ResourceId::ForSharedLink(index),
                                            *budget, link.record.capacity(), now);
    resource.used = ComputeShare(link.used.count(), link.record.share_ppm());
    resource.is_late = link.record.delivery_limit_bps() != 0;
    links.push_back({link.record, link.cap.has_value(), std::move(resource)});
  }
  return links;
}

std::vector<StreamViewer> FindStreamsOfResource(ShardState& state, std::string_view name,
                                                size_t limit) {
  const std::optional<ResourceId> resource = FindResource(state, name);
  if (!resource) return {};
  std::vector<StreamViewer> streams;
  for (const auto& [id, entry] : state.streams()) {
    if (streams.size() == limit) break;
    if (!entry->is_cache_fill && state.planner().UsesResource(id, *resource)) {
      streams.push_back({id, entry->viewer});
    }
  }
  return streams;
}

int64_t CountStreamsOfResource(ShardState& state, std::string_view name,
                               std::span<const StreamId> ids) {
  const std::optional<ResourceId> resource = FindResource(state, name);
  return std::ranges::count_if(ids, [&](StreamId id) {
    return resource && state.FindStream(id) && state.planner().UsesResource(id, *resource);
  });
}

}  // namespace wavelength
