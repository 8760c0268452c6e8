#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "protocol/node.pb.h"

// The nodes and resources that a shard's planner reserves.
namespace wavelength {

using LedgerTime = Duration;  // The shard's own timeline. Never decreases; may jump forward.
using NodeIndex = uint32_t;   // Dense, assigned by the controller, stable in the shard's log.
using SharedLinkIndex =
    uint16_t;  // Dense and assigned by the controller. No reservation names one.
inline constexpr NodeIndex kNoNode = UINT32_MAX;

// The ledger has no resource of kind kDisk: an origin's kEgress has the lesser capacity of the two.
enum class ResourceKind : uint8_t { kEgress, kIngress, kBuffer, kSharedLink, kDisk };

// As in "relay-3/egress". `kind` is not kSharedLink.
inline std::string FormatResourceName(const std::string& node_name, ResourceKind kind) {
  constexpr std::array kSuffixes{"/egress", "/ingress", "/buffer", "", "/disk"};
  return node_name + kSuffixes[static_cast<size_t>(kind)];
}

struct ResourceId {
  static ResourceId ForSharedLink(SharedLinkIndex index) {
    return {kNoNode, ResourceKind::kSharedLink, index};
  }
  bool is_shared_link() const { return kind == ResourceKind::kSharedLink; }

  NodeIndex node = 0;
  ResourceKind kind = ResourceKind::kEgress;
  SharedLinkIndex shared_link = 0;

  auto operator<=>(const ResourceId&) const = default;
};

enum class NodeAvailability {
  kUp,
  kUnreachable,  // Keeps its streams and counts as a backup that they have; gets no new plans.
  kDraining,     // Gets no new streams; its streams and backups are moved away.
  kDown,         // Streams that have it as a backup need another.
};

// This shard's share of a link, after operator caps. See pb::LinkCapacity.
struct LinkBudget {
  Rate measured;
  Rate limit;
  Duration queue_delay{};
  bool is_saturated = false;  // Its capacity has fallen by an unknown amount, so no load may rise.
  // The part of `measured` that no change may take: other shards may still use it, or the
  // measurement is outdated.
  Rate withheld;
};

// Whether a link whose limit falls like this is congested, rather than measured anew.
constexpr bool IsLargeDrop(int64_t former_limit, int64_t limit) {
  return limit < former_limit * 5 / 6;
}

struct NodeDescription {
  std::string name;
  pb::NodeRole role = pb::ROLE_RELAY;
  std::string region;
  Bytes buffer_size;
  LinkBudget egress;
  LinkBudget ingress;
  NodeAvailability availability = NodeAvailability::kUp;
  std::string site;         // Of an origin.
  bool is_removed = false;  // It has left the shard, so no stream needs it as a backup.
  // By this time it is down if it has failed. If it is still unreachable, its peers hear it.
  LedgerTime max_down_time = LedgerTime::max();
  std::string failure_domain;       // Empty if the node shares a failure with no other.
  bool is_limited_by_disk = false;  // `egress` has the limit of the origin's disk, and so its name.
};

// A link that carries everything that any of `relays` fetches from any of `origins`.
struct SharedLinkDescription {
  std::string name;
  std::vector<NodeIndex> origins;
  std::vector<NodeIndex> relays;
  std::optional<LinkBudget> budget;  // Without one, the link constrains nothing.
};

// Why a resource takes no new streams, in order of precedence. The four from kReturningViewer on
// name its first waiters, which exclude new streams only from the capacity that they claim.
enum class ClosureReason : uint8_t {
  kCpuLoad,          // The node exceeds max_cpu_load.
  kLateDelivery,     // Its streams arrive behind their schedules.
  kUnloadedTitle,    // A stream of unknown rate has ended, and its relay may still serve it.
  kShareExchange,    // Another shard needs the capacity.
  kReturningViewer,  // An admitted viewer waits to continue.
  kReprotection,     // Its streams lack backups.
  kCacheFill,        // A cache fill waits for it.
  kUpgrade,          // Its streams wait for their rendition or guard time.
  kQueue,            // Earlier requests wait for it.
};

inline constexpr std::array kClosureReasonNames{
    "cpu_load",     "late_delivery", "unloaded_title", "share_exchange", "returning_viewer",
    "reprotection", "cache_fill",    "upgrade",        "queue"};

inline std::string_view FormatClosureReason(ClosureReason reason) {
  return kClosureReasonNames[static_cast<size_t>(reason)];
}

struct StreamPath {
  NodeIndex relay = 0;
  NodeIndex origin = 0;
  std::optional<NodeIndex> backup_relay;
  std::optional<NodeIndex> backup_origin;

  bool operator==(const StreamPath&) const = default;
};

// The most streams that one call replans, for all links together. The leader appends nothing
// meanwhile, so this takes a fifth of the 600 ms after which its standby would take over.
inline constexpr size_t kMaxReplanBatchSize = 1024;

// Amounts are bits per second for a link and bytes for a buffer.
struct ResourceUsage {
  int64_t reserved = 0;      // At the present time.
  int64_t backup_spare = 0;  // The most that one node's failure moves to this resource.
  // What admission compares with the limit: the future peak of both together, the holds and the
  // seek headroom.
  int64_t peak_demand = 0;
  std::optional<ClosureReason> closure;
  int64_t floor_sum = 0;
  int64_t floor_limit = 0;   // The highest floor_sum that admission permits.
  int64_t stream_count = 0;  // Of viewers.
  int64_t cache_fill_count = 0;
  int64_t unprotected_count = 0;
  // Element i is the peak of the reserved amount during the i-th future interval of this length.
  Duration forecast_interval{};
  std::vector<int64_t> forecast;
  std::vector<int64_t> demand_forecast;  // The same with the spare.
};

}  // namespace wavelength
