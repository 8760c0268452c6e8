#pragma once

#include <optional>
#include <set>
#include <vector>

#include "capacity/media/shared_link_set.h"
#include "controller/core/links/shared_link_writer.h"
#include "controller/core/share_exchange.h"

namespace wavelength {

// Keeps the capacity in each shared link's record up to date from the origins' reports of their
// media, orders their padding, and spreads the relays' batches.
class SharedLinkMonitor {
 public:
  SharedLinkMonitor(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& writer,
                    const ShareExchange& shares);

  void HandleMessage(NodeIndex node, const pb::NodeMessage& message);
  void RunTimers();

 private:
  // The estimates continue from the log.
  void CreateLinks();
  // The paths from one site to one region become an inferred link once they are a bottleneck.
  void AddCandidateLinks();
  void AddLink(const PathSet& paths, std::optional<Rate> rate,
               std::optional<SharedLinkIndex> table_index);
  void AddInferredLink(SharedLinkIndex index);
  // Observes a link that only another shard's configuration has.
  void AdoptLink(const pb::ShareNotice& notice);
  bool IsMeasured(const SharedLinkEntry& link) const;
  // Returns whether passive_nodes_ has changed.
  bool UpdatePassiveNodes();
  // The link has its configured `rate`, or else constrains nothing.
  void PutUnmeasuredCapacity(SharedLinkIndex index, std::optional<Rate> rate);
  pb::SharedLinkRecord MakeInferredRecord(const PathSet& paths) const;
  // Whether the link has a demand and is offered it. A candidate is only observed.
  bool IsActive(size_t index) const { return index < configured_count_ || links_->HasLimit(index); }
  void UpdateDemands();
  void SendOffers();
  void SpreadBatches();
  void PublishCapacities();

  LeaderContext& context_;
  NodeSessions& sessions_;
  SharedLinkWriter& writer_;
  const ShareExchange& shares_;
  SharedLinkTable& table_;
  std::optional<SharedLinkSet> links_;
  size_t configured_count_ = 0;  // The first links of links_. The candidates follow.
  std::vector<std::optional<SharedLinkIndex>> table_indexes_;  // Of the links of links_.
  std::vector<std::optional<LinkOffer>> offers_;  // Likewise, as the origins last got them.
  Instant offer_end_time_;                        // When the origins end those offers.
  Instant next_demand_time_;
  int64_t cycle_ = -1;
  Duration cycle_offset_{};            // See pb::NodeCommand::cycle_offset_us.
  std::set<NodeIndex> passive_nodes_;  // They run without measure_capacity.
};

}  // namespace wavelength
