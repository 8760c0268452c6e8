#pragma once

#include <string>
#include <vector>

#include "admission/network_types.h"
#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

namespace wavelength {

struct ResourceStatus {
  std::string name;  // Such as "relay-3/egress".
  ResourceKind kind = ResourceKind::kEgress;
  // This shard's share, in the unit of `usage`. For a buffer, both are its size.
  int64_t measured = 0;
  int64_t limit = 0;
  ResourceUsage usage;
  int64_t used = 0;  // This shard's share of what the node last reported.
};

struct NodeStatus {
  pb::NodeRecord record;
  NodeAvailability availability = NodeAvailability::kUp;
  std::vector<ResourceStatus> resources;
};

struct StreamViewer {
  StreamId stream_id = 0;
  std::string viewer;
};

// Only a leader observes availability; a standby shows every node as unreachable.
struct ShardStatus {
  uint32_t shard = 0;
  bool is_leader = false;
  std::string leader_name;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  bool is_log_stalled = false;
  LedgerTime ledger_time{};
  size_t stream_count = 0;  // In any state.
  size_t queued_count = 0;
  size_t paused_count = 0;
  size_t suspended_count = 0;
  std::vector<NodeStatus> nodes;
  std::vector<pb::OperatorRecord> operator_settings;
};

}  // namespace wavelength
