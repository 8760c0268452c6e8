#pragma once

#include <optional>
#include <set>
#include <vector>

#include "controller/core/links/path_probe_coordinator.h"
#include "controller/core/links/shared_link_writer.h"
#include "controller/core/share_exchange.h"

namespace wavelength {

// Keeps the capacity in each shared link's record up to date: from its configured rate, from the
// probes of all paths, and from its delivery limit.
class SharedLinkMonitor {
 public:
  SharedLinkMonitor(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& writer,
                    const ShareExchange& shares);

  void HandleMessage(NodeIndex node, const pb::NodeMessage& message);
  void RunTimers();
  // Call it before changes enter the log: a measured rate that follows the load must fall with it.
  void UpdateUnprovenRates();
  bool AreProbesInconclusive() const { return estimator_.IsInconclusive(); }
  std::optional<size_t> queued_origin() const { return estimator_.queued_origin(); }
  // 0 removes the limit, and an inferred link that has no other.
  void SetDeliveryLimit(SharedLinkIndex index, Rate limit);

 private:
  void AddLinks();
  // After a change of the layout, the estimates continue from the log, as after a takeover.
  void UpdateLayout();
  // Adds the link of another shard's notice, without a limit, if this shard lacks it.
  void AdoptLink(const pb::ShareNotice& notice);
  void AddLink(SharedLinkIndex index);
  void AddInferredLink(size_t estimator_index);
  std::optional<Rate> FindConfiguredRate(const std::string& name) const;
  // False while a node behind the link runs without measure_capacity.
  bool IsProbed(const SharedLinkEntry& link) const;
  // Raises the measured rate towards the link's logged load, at most to `carried`. That needs no
  // proof, because it lets no change raise the peak of the load.
  void CoverReservations(ResourceId link, Rate carried, pb::LinkCapacity& capacity);
  std::optional<SharedLinkEstimate> GetEstimate(SharedLinkIndex index);
  void PublishCapacity(SharedLinkIndex index, Rate delivery_limit);
  void PublishCapacities();

  LeaderContext& context_;
  SharedLinkWriter& writer_;
  const ShareExchange& shares_;
  SharedLinkTable& table_;
  BackboneEstimator estimator_;
  PathProbeCoordinator coordinator_;
  std::vector<SharedLinkIndex> table_indexes_;  // Of the estimator's links.
  std::set<SharedLinkIndex> unproven_links_;  // CoverReservations has raised their measured rates.
  Instant next_update_time_;
};

}  // namespace wavelength
