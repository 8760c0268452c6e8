#pragma once

#include <map>

#include "controller/core/shard_status.h"
#include "controller/driver/status/health_poller.h"
#include "controller/driver/status/log_statistics.h"
#include "replication/catalog_health.h"

namespace wavelength {

// Resources of one kind among which admission chooses. Amounts count only nodes that are up.
struct ResourcePool {
  std::string name;    // "REGION/KIND" or "origins/egress".
  std::string region;  // Empty for the origins.
  ResourceKind kind = ResourceKind::kEgress;
  int64_t limit = 0;
  int64_t demand = 0;
  int64_t reserved = 0;
  int64_t used = 0;
};

struct RegionStatus {
  int64_t relay_count = 0;
  int64_t existing_relay_count = 0;  // Without the removed ones.
  int64_t up_relay_count = 0;
  int64_t stream_count = 0;
  int64_t unprotected_count = 0;
  bool is_closed = false;
};

// The titles that an operator has pinned, and the relays whose caches can hold them all.
struct PinStatus {
  Bytes size;
  Bytes largest_cache_size;
  int64_t relay_count = 0;
  int64_t fitting_relay_count = 0;
};

// What one controller knows about its shard. Every operator view is derived from it.
struct ShardReport {
  ShardStatus status;  // Without the nodes that an operator has removed.
  std::vector<ControlNodeStatus> control_nodes;
  std::vector<std::string> unregistered_nodes;  // Configured, but never connected.
  std::vector<std::string> unavailable_regions;
  std::vector<std::string> regions_without_backup;
  CatalogHealth catalog;
  PinStatus pins;
  LogStatistics::Snapshot statistics;
  std::optional<Duration> shortened_audit_retention;  // See AuditArchive::FindShortenedRetention.
  // By the egress of a failing node: how many of its changed viewers still use it.
  std::map<std::string, int64_t> remaining_viewer_counts;
};

// Takes out the nodes that left after a drain, a revocation or a move to another shard: they have
// not failed.
void EraseRemovedNodes(ShardStatus& status);
std::vector<std::string> ListUnregisteredNodes(const ClusterConfig& config,
                                               const ShardStatus& status);
// The shard's regions that are not closed and have no relay that is up.
std::vector<std::string> ListUnavailableRegions(const ClusterConfig& config,
                                                const ShardStatus& status);
// Those that are not closed, and refuse plays because only one of several relays is up.
std::vector<std::string> ListRegionsWithoutBackup(const ShardStatus& status);
// For the pinned titles of `status`, and `added_title_id` if that is not empty.
PinStatus ComputePinStatus(const ShardStatus& status, const TitleRegistry& titles,
                           const AdmissionConfig& config, std::string_view added_title_id = {});

std::vector<ResourcePool> ListResourcePools(const ShardStatus& status);
std::map<std::string, RegionStatus> ListRegions(const ShardStatus& status);

// The fraction of the link's nominal rate that it does not carry; 0 if that rate is unknown.
double ComputeLossFraction(const ResourceStatus& link);
bool HasDropped(const ResourceStatus& link);
// False while a link without a configured rate has never been the bottleneck.
bool HasKnownLimit(const pb::SharedLinkRecord& link);

// Calls visit(resource, node) for each resource; `node` is null for a shared link.
void VisitResources(auto& status, auto visit) {
  for (auto& node : status.nodes) {
    for (auto& resource : node.resources) visit(resource, &node);
  }
  for (auto& link : status.shared_links) visit(link.resource, static_cast<NodeStatus*>(nullptr));
}

}  // namespace wavelength
