#pragma once

#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/cluster_config.h"
#include "base/toml_value.h"
#include "catalog/title.h"
#include "checker/viewer_event.h"
#include "protocol/log.pb.h"

// Everything that is recorded about one run. All times count from the start of the load.
namespace wavelength {

// The error with which two processes of one machine convert their clocks to the history's.
inline constexpr Duration kLocalClockTolerance = 1ms;

// An interval in which a node was down, paused or isolated. A relay or origin that is isolated only
// from nodes with which it exchanges no media has not failed, because its streams must continue.
struct NodeFailure {
  std::string node;
  Duration start{};
  std::optional<Duration> end;      // Absent if the node did not return.
  bool is_partition = false;        // It is repaired independently of the node's other failures.
  bool lacks_only_origins = false;  // A partition from the origins and from nobody else.
};

struct ShaperChange {
  std::string link;  // Such as "origin-1/egress" or "origin-1/disk", or the name of a shared link.
  Duration time{};
  Rate wire_rate;  // With byte_scale applied.
};

struct TimedBatch {
  Duration time{};  // When the leader began to append it. Negative before the load.
  std::shared_ptr<const pb::LogBatch> batch;
};

struct History {
  // Its link rates are the shapers' initial rates, and it declares every shared link that exists.
  ClusterConfig cluster;
  Duration duration{};
  ValueInterval<Duration> measurement_window;
  TitleList titles;  // Logged reservations refer to their stored schedules.

  std::vector<ViewerEvent> viewer_events;
  // Element i is the whole log of shard i, from sequence 1. Snapshot records may be left out.
  std::vector<std::vector<TimedBatch>> shard_logs;
  std::vector<NodeFailure> failures;
  std::vector<ShaperChange> shaper_changes;  // Ascending in time.
  // While a running relay was cut off from a controller, which then cannot see its viewers leave.
  // They do not overlap.
  std::vector<ValueInterval<Duration>> relay_partitions;
  // While a node was cut off from the controllers, or a controller from the relays or the origins.
  std::vector<NodeFailure> controller_partitions;
  // SurvivingCapacity then judges the stalls. It needs origins_by_title, and at most 12 origins.
  bool has_overlapping_faults = false;
  Duration failover_delay{};  // What a store or nodes that are always slow add to each failover.
  std::unordered_map<const Title*, std::vector<std::string>> origins_by_title;
  // A record may seem this much later than a viewer's event that it preceded.
  Duration clock_tolerance = kLocalClockTolerance;
  // For how long a viewer's program may have been stopped while its kernel held media.
  Duration max_read_delay{};
};

using TitlesByVersion = std::unordered_map<uint64_t, const Title*>;

inline TitlesByVersion IndexTitles(const History& history) {
  TitlesByVersion titles;
  for (const auto& title : history.titles) titles[title->version()] = title.get();
  return titles;
}

// The TCP payload that a link carries in 1,500-byte packets.
inline Rate ToGoodput(Rate wire_rate) { return wire_rate.ScaleBy(1448.0 / 1514); }
// The checker treats a disk as the link that has its read rate as goodput.
inline Rate ToWireRate(Rate goodput) { return goodput.ScaleBy(1514.0 / 1448); }

// A disk without a rate constrains no more than the origin's egress.
inline Rate GetDiskWireRate(const OriginConfig& origin) {
  return origin.emulated_disk_rate ? ToWireRate(*origin.emulated_disk_rate) : origin.egress;
}

}  // namespace wavelength
