#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admission/planner.h"
#include "capacity/paths/network_layout.h"
#include "protocol/log.pb.h"
#include "protocol/path_timing.h"

namespace wavelength {

inline constexpr uint32_t kWholeSharePpm = 1'000'000;

// A shard's share of `capacity`, after an operator's `cap`. The other shards together may have
// reserved up to `other_shards_load`.
LinkBudget ComputeLinkBudget(const pb::LinkCapacity& capacity, std::optional<Rate> cap,
                             uint32_t share_ppm, Rate other_shards_load, Duration max_queue_delay);

// What operators and the configuration say about a node's name, whether or not it has registered.
struct NodeSettings {
  // Whether a node with these settings has left the shard.
  bool IsRemoved(NodeAvailability reachability) const;

  bool is_drained = false;
  bool is_revoked = false;
  bool is_in_other_shard = false;
  std::optional<Rate> egress_cap;
  std::optional<Rate> ingress_cap;
};

struct NodeEntry {
  pb::NodeRecord record;
  std::string site;  // Of an origin, from the configuration.
  NodeSettings settings;
  std::optional<LedgerTime>
      large_drop_time;  // When a link last had a drop for which IsLargeDrop holds.
  // What this controller observes; not in the log. Never kDraining.
  NodeAvailability reachability = NodeAvailability::kUnreachable;
  std::optional<LedgerTime> outage_time;  // When it last stopped being up.
  bool is_quarantined = false;            // See RelayQuarantine.
  Rate other_shards_load;                 // On the egress of an origin.
  bool is_capacity_outdated = false;      // It is up, but its last report is too old for P1.
  Instant connect_time;                   // Of its current connection to this leader.
  RoundTripEstimator round_trip{kSlowestBackbonePath};  // From a command to its acknowledgement.

  const std::string& name() const { return record.hello().name(); }
  bool is_relay() const { return record.hello().role() == pb::ROLE_RELAY; }
  bool is_draining() const { return settings.is_drained || settings.is_revoked; }
  // The record of a removed node remains, because reservations name nodes by index.
  bool IsRemoved() const { return settings.IsRemoved(reachability); }
  // For a node that is not up: the time by which it is down, if its last outage is a failure.
  LedgerTime GetMaxDownTime() const;

  // The node as the planner sees it: with the shard's share and the operator's settings applied.
  NodeDescription DescribeNode() const;
  NodeAvailability GetAvailability() const;
};

// The data nodes of a shard. Every change is passed on to the planner.
class NodeTable {
 public:
  // Both must outlive the table.
  NodeTable(Planner& planner, const NetworkLayout& layout) : planner_(planner), layout_(layout) {}

  // Replaces a node's record, or adds a node if record.index() is size().
  void PutRecord(const pb::NodeRecord& record, LedgerTime now);
  void SetReachability(NodeIndex index, NodeAvailability reachability, LedgerTime now);
  void SetConnectTime(NodeIndex index, Instant time) { nodes_[index].connect_time = time; }
  void RecordRoundTrip(NodeIndex index, Duration time) { nodes_[index].round_trip.AddSample(time); }
  // Also for a node that registers later.
  void ChangeSettings(const std::string& name, const std::function<void(NodeSettings&)>& change,
                      LedgerTime now);
  void SetQuarantined(NodeIndex index, bool is_quarantined, LedgerTime now);
  void SetOtherShardsLoad(NodeIndex origin, Rate load, LedgerTime now);
  void SetCapacityOutdated(NodeIndex origin, bool is_outdated, LedgerTime now);

  NodeIndex size() const { return nodes_.size(); }
  // Without the removed nodes.
  size_t existing_relay_count() const { return existing_relays_.size(); }
  size_t existing_origin_count() const { return existing_origins_.size(); }
  size_t existing_region_count() const { return existing_region_count_; }
  size_t existing_count() const { return existing_relay_count() + existing_origin_count(); }
  const NodeEntry& operator[](NodeIndex index) const { return nodes_[index]; }
  std::optional<NodeIndex> FindNode(std::string_view name) const;
  // `name` is "NODE/egress" or "RELAY/ingress".
  std::optional<ResourceId> FindLink(std::string_view name) const;
  std::string FormatResource(ResourceId resource) const;
  bool HasRegion(std::string_view region) const { return regions_.contains(region); }

 private:
  void UpdatePlanner(NodeIndex index, LedgerTime now);
  void CountExistingRegions();

  Planner& planner_;
  const NetworkLayout& layout_;
  std::vector<NodeEntry> nodes_;
  std::map<std::string, NodeIndex, std::less<>> index_by_name_;
  std::set<std::string, std::less<>> regions_;
  std::map<std::string, NodeSettings> settings_by_name_;
  std::set<NodeIndex> existing_relays_;
  std::set<NodeIndex> existing_origins_;
  size_t existing_region_count_ = 0;  // Of existing_relays_.
};

}  // namespace wavelength
