#pragma once

#include <optional>
#include <vector>

#include "capacity/media/shared_link_set.h"
#include "controller/core/links/shared_link_writer.h"
#include "controller/core/share_exchange.h"

namespace wavelength {

// Keeps the capacity in each shared link's record up to date from the origins' reports of their
// media, orders their padding, and spreads the relays' batches. See
// ClusterConfig::measure_with_media.
class MediaLinkMonitor {
 public:
  MediaLinkMonitor(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& writer,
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
  // Removes the limits that only probes and late delivery would raise again.
  void RemoveUnmeasuredLimits();
  void RemoveCapacity(SharedLinkIndex index);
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
};

}  // namespace wavelength
