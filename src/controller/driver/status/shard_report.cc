#include "controller/driver/status/shard_report.h"

#include <set>

#include "admission/cache/copy_size.h"

namespace wavelength {
namespace {

std::set<std::string_view> ListTargets(const ShardStatus& status, pb::OperatorRecord::Kind kind) {
  std::set<std::string_view> targets;
  for (const pb::OperatorRecord& setting : status.operator_settings) {
    if (setting.kind() == kind) targets.insert(setting.target());
  }
  return targets;
}

}  // namespace

void EraseRemovedNodes(ShardStatus& status) {
  const std::set<std::string_view> names = ListTargets(status, pb::OperatorRecord::DRAIN_NODE);
  std::erase_if(status.nodes, [&](const NodeStatus& node) {
    return !node.is_responsive() && node.CountStreams() == 0 &&
           (node.is_removed || names.contains(node.name()));
  });
}

std::vector<std::string> ListUnregisteredNodes(const ClusterConfig& config,
                                               const ShardStatus& status) {
  std::set<std::string_view> names;
  for (const OriginConfig& origin : config.origins) names.insert(origin.name);
  for (const RelayConfig& relay : config.relays) {
    if (config.GetShardOfRegion(relay.region) == status.shard) names.insert(relay.name);
  }
  for (const NodeStatus& node : status.nodes) names.erase(node.name());
  for (const auto name : ListTargets(status, pb::OperatorRecord::REVOKE_NODE)) names.erase(name);
  return {names.begin(), names.end()};
}

std::vector<std::string> ListRegionsWithoutBackup(const ShardStatus& status) {
  std::vector<std::string> names;
  for (const auto& [name, region] : ListRegions(status)) {
    if (region.up_relay_count == 1 && region.existing_relay_count > 1 && !region.is_closed) {
      names.push_back(name);
    }
  }
  return names;
}

std::vector<std::string> ListUnavailableRegions(const ClusterConfig& config,
                                                const ShardStatus& status) {
  const auto closed_regions = ListTargets(status, pb::OperatorRecord::CLOSE_REGION);
  std::map<std::string, RegionStatus> regions = ListRegions(status);
  std::vector<std::string> names;
  for (const RegionConfig& region : config.regions) {
    if (region.shard == status.shard && regions[region.name].up_relay_count == 0 &&
        !closed_regions.contains(region.name)) {
      names.push_back(region.name);
    }
  }
  return names;
}

PinStatus ComputePinStatus(const ShardStatus& status, const TitleRegistry& titles,
                           const AdmissionConfig& config, std::string_view added_title_id) {
  std::set<std::string_view> title_ids = ListTargets(status, pb::OperatorRecord::PIN_TITLE);
  if (!added_title_id.empty()) title_ids.insert(added_title_id);
  PinStatus pins;
  for (const std::string_view id : title_ids) {
    if (const auto title = titles.FindById(id)) pins.size += ComputeCopySize(*title);
  }
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_relay()) continue;
    const Bytes cache_size = ComputeCacheSize(config, Bytes(node.record.hello().buffer_bytes()));
    pins.largest_cache_size = std::max(pins.largest_cache_size, cache_size);
    ++pins.relay_count;
    pins.fitting_relay_count += pins.size <= cache_size;
  }
  return pins;
}

std::vector<ResourcePool> ListResourcePools(const ShardStatus& status) {
  std::map<std::pair<std::string, ResourceKind>, ResourcePool> pools;
  VisitResources(status, [&](const ResourceStatus& resource, const NodeStatus* node) {
    if (!node) return;
    ResourcePool& pool = pools[{node->record.hello().region(), resource.kind}];
    if (node->availability != NodeAvailability::kUp) return;
    pool.limit += resource.limit;
    pool.demand += resource.GetDemand();
    pool.reserved += resource.usage.reserved;
    pool.used += resource.used;
  });
  std::vector<ResourcePool> list;
  for (auto& [key, pool] : pools) {
    std::tie(pool.region, pool.kind) = key;
    pool.name = FormatResourceName(pool.region.empty() ? "origins" : pool.region, pool.kind);
    list.push_back(std::move(pool));
  }
  return list;
}

std::map<std::string, RegionStatus> ListRegions(const ShardStatus& status) {
  const auto closed_regions = ListTargets(status, pb::OperatorRecord::CLOSE_REGION);
  std::map<std::string, RegionStatus> regions;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_relay()) continue;
    RegionStatus& region = regions[node.record.hello().region()];
    ++region.relay_count;
    region.existing_relay_count += !node.is_removed;
    region.up_relay_count += node.availability == NodeAvailability::kUp;
    region.stream_count += node.egress().usage.stream_count;
    region.unprotected_count += node.egress().usage.unprotected_count;
    region.is_closed = closed_regions.contains(node.record.hello().region());
  }
  return regions;
}

double ComputeLossFraction(const ResourceStatus& link) {
  const Rate nominal(link.whole_link.nominal_bps());
  return nominal > Rate() ? std::max(0.0, 1 - Rate(link.whole_link.limit_bps()) / nominal) : 0;
}

bool HasDropped(const ResourceStatus& link) {
  constexpr double kMinReportedLoss = 0.1;  // Above the error of an estimate.
  return link.is_late || ComputeLossFraction(link) >= kMinReportedLoss;
}

bool HasKnownLimit(const pb::SharedLinkRecord& link) {
  return link.probed_limit_bps() != 0 || link.delivery_limit_bps() != 0;
}

}  // namespace wavelength
