#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admission/network_types.h"
#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

namespace wavelength {

class ShardState;

struct ResourceStatus {
  // What admission compares with `limit`: the future peak of the reservations and the spare, or the
  // capacity that the floors need if that is more.
  int64_t GetDemand() const;

  std::string name;  // Such as "relay-3/egress".
  ResourceKind kind = ResourceKind::kEgress;
  // This shard's share, in the unit of `usage`. For a buffer, both are its size.
  int64_t measured = 0;
  int64_t limit = 0;
  ResourceUsage usage;
  int64_t used = 0;  // This shard's share of what the nodes last reported.
  // For all shards together, and without an operator's cap. Empty for a buffer.
  pb::LinkCapacity whole_link;
  bool is_late = false;  // Late delivery has lowered the limit.
};

// A node that does not answer has no measured capacity and no use; one that is down has no limit.
struct NodeStatus {
  const std::string& name() const { return record.hello().name(); }
  bool is_relay() const { return record.hello().role() == pb::ROLE_RELAY; }
  bool is_responsive() const {
    return availability == NodeAvailability::kUp || availability == NodeAvailability::kDraining;
  }
  const ResourceStatus& egress() const { return resources.front(); }
  // The viewers whose playback a restart of the node would affect.
  int64_t CountStreams() const { return egress().usage.stream_count + parked_connection_count; }

  pb::NodeRecord record;
  NodeAvailability availability = NodeAvailability::kUp;
  bool is_quarantined = false;  // The only reason why `availability` is kDraining.
  bool is_removed = false;      // See NodeSettings::IsRemoved.
  std::vector<ResourceStatus> resources;
  // Of parked and suspended players that cannot reconnect. They have no reservation.
  int64_t parked_connection_count = 0;
  int64_t redirected_player_count = 0;  // As in pb::NodeCapacity; 0 unless the relay is up.
};

struct SharedLinkStatus {
  pb::SharedLinkRecord record;
  bool is_capped = false;
  ResourceStatus resource;
};

struct StreamViewer {
  StreamId stream_id = 0;
  std::string viewer;
};

struct ShardStatus {
  uint32_t shard = 0;
  bool is_leader = false;
  // False on a standby, and on a new leader until the nodes have answered. A node then counts as up
  // if its connection to this controller is not silent, and `used` is unknown.
  bool observes_nodes = false;
  std::string leader_name;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  bool is_log_stalled = false;
  LedgerTime ledger_time{};
  size_t stream_count = 0;  // Of viewers, in any state.
  size_t cache_fill_count = 0;
  size_t queued_count = 0;
  size_t paused_count = 0;
  size_t parked_count = 0;
  size_t suspended_count = 0;
  std::vector<NodeStatus> nodes;
  std::vector<SharedLinkStatus> shared_links;  // Those that have a capacity.
  std::vector<pb::OperatorRecord> operator_settings;
};

// `reachability` is never kDraining, and `reported` is the node's newest report.
NodeStatus GetNodeStatus(ShardState& state, NodeIndex index, NodeAvailability reachability,
                         const pb::NodeCapacity& reported, LedgerTime now);
std::vector<SharedLinkStatus> ListSharedLinkStatuses(ShardState& state, LedgerTime now);

// Up to `limit` streams whose path includes the node or the shared link `name`. It may visit every
// stream.
std::vector<StreamViewer> FindStreamsOfResource(ShardState& state, std::string_view name,
                                                size_t limit);
// How many of `ids` that function would list.
int64_t CountStreamsOfResource(ShardState& state, std::string_view name,
                               std::span<const StreamId> ids);

}  // namespace wavelength
