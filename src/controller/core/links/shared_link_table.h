#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/core/links/recent_proofs.h"
#include "controller/core/nodes/node_table.h"

namespace wavelength {

struct SharedLinkEntry {
  pb::SharedLinkRecord record;
  std::optional<Rate> cap;
  // The known nodes behind the link, sorted.
  std::vector<NodeIndex> origins;
  std::vector<NodeIndex> relays;
  std::optional<LedgerTime> drop_time;  // When its limit last fell.
  Rate other_shards_load;               // See ComputeLinkBudget.
  Rate other_shards_peak_load;          // What their streams have reserved.
  Rate proof_margin;                    // By which the best recent proof exceeds `measured`.
  RecentProofs recent_proofs;
  Rate recent_rate;          // Their highest rate.
  bool is_enforced = false;  // The planner has its budget.
  Rate demand;               // Of this shard. Only a leader that measures the link knows it.
  Rate used;  // The media goodput of all shards. Only a leader that measures the link knows it.

  const std::string& name() const { return record.name(); }
  bool is_removed() const { return record.kind() == pb::SharedLinkRecord::REMOVED; }
  bool CarriesPath(NodeIndex origin, NodeIndex relay) const;
  // Of all shards, after the operator's cap. Absent if the link constrains nothing.
  std::optional<Rate> GetLimit() const;
  // The share that this shard's streams may keep; see pb::SharedLinkRecord::awaits_share.
  uint32_t ComputeUsableShare() const;
  // This shard's share, after the operator's cap. Absent if the link constrains nothing.
  std::optional<LinkBudget> ComputeBudget() const;
};

// What a relay may take from its shared links without a reservation. 0 is no limit.
struct UnreservedRates {
  Rate lead;
  Rate padding;
};

// The shared links of a shard. Every change is passed on to the planner.
class SharedLinkTable {
 public:
  // `planner` and `nodes` must outlive the table.
  SharedLinkTable(Planner& planner, const NodeTable& nodes);

  // Replaces the record of the same name, or adds a link, which may take a removed link's index.
  SharedLinkIndex PutRecord(const pb::SharedLinkRecord& record, LedgerTime now);
  // Call after a node has been added, or its hello has changed.
  void UpdateMembers(LedgerTime now);
  // Also applies to a link that gets `name` later.
  void SetCap(const std::string& name, std::optional<Rate> cap, LedgerTime now);
  void SetOtherShardsLoad(SharedLinkIndex index, Rate load, Rate peak_load, LedgerTime now);
  void SetProvenRate(SharedLinkIndex index, Rate rate, Rate measured, LedgerTime now);
  void SetDemand(SharedLinkIndex index, Rate rate) { links_[index].demand = rate; }
  void SetUsedRate(SharedLinkIndex index, Rate rate) { links_[index].used = rate; }

  SharedLinkIndex size() const { return static_cast<SharedLinkIndex>(links_.size()); }
  const SharedLinkEntry& operator[](SharedLinkIndex index) const { return links_[index]; }
  UnreservedRates ComputeUnreservedRates(NodeIndex relay) const;
  // Ignores removed links.
  std::optional<SharedLinkIndex> FindLink(std::string_view name) const;

 private:
  // Returns whether they have changed.
  bool ResolveMembers(SharedLinkEntry& link) const;
  void UpdatePlanner(SharedLinkIndex index, LedgerTime now);

  Planner& planner_;
  const NodeTable& nodes_;
  std::vector<SharedLinkEntry> links_;
  std::map<std::string, std::optional<Rate>> caps_;
};

}  // namespace wavelength
