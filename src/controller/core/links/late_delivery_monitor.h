#pragma once

#include <map>
#include <vector>

#include "capacity/media/starvation.h"
#include "capacity/paths/delivery_limit.h"
#include "controller/core/links/shared_link_writer.h"
#include "controller/core/share_exchange.h"

namespace wavelength {

// Sheds load from paths that fall behind although no link on them is full, and from an origin that
// cannot prove its reservations, as without CPU time. Those paths become an inferred link, whose
// limit is what they deliver. The limits of all other links stay as they were measured.
class LateDeliveryMonitor {
 public:
  LateDeliveryMonitor(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& writer,
                      const ShareExchange& shares);

  void HandleMessage(NodeIndex relay, const pb::NodeMessage& message);
  void RunTimers();

 private:
  using NodePair = std::pair<NodeIndex, NodeIndex>;  // An origin and a relay.

  struct LatePath {
    Instant start_time;  // Since then, it has been late and no link has explained that.
    Instant expiry;
    Rate delivered;
    Duration backlog_time{};
  };

  // Whether the link has proven less than its demand, which its node's own padding would supply.
  bool LacksProof(ResourceId link) const;
  // Both are the worst of the last seconds.
  double GetWithheldFraction(NodeIndex node) const;
  StarvationLevel GetStarvation(NodeIndex node) const;
  // Whether the node's own links, or a relay's lack of CPU time, can delay its paths.
  bool IsNodeCongested(NodeIndex node) const;
  bool IsSharedLinkCongested(SharedLinkIndex index) const;
  // Restarts the late paths that a congested link explains.
  void ExplainLatePaths();
  // Each path belongs to the one of its ends that has more late paths.
  std::map<NodeIndex, std::vector<NodePair>> GroupUnexplainedPaths() const;
  void LimitPaths(NodeIndex node, const std::vector<NodePair>& paths);
  // The origin's measured rate as a fraction of the reservations of all shards.
  double ComputeProvenFraction(NodeIndex origin) const;
  // Whether the origin cannot prove its reservations, although its link has room and no queue.
  bool HasProofShortfall(NodeIndex origin) const;
  void LimitUnprovenOrigins();
  // The nodes of the other role that are not down.
  std::vector<NodeIndex> ListPeers(NodeIndex node) const;
  std::optional<SharedLinkIndex> AddLink(NodeIndex node, std::vector<NodeIndex> peers, Rate limit);
  void RaiseLimits();
  // A `limit` of 0 removes the link.
  SharedLinkIndex PutLimit(pb::SharedLinkRecord record, Rate limit);

  LeaderContext& context_;
  NodeSessions& sessions_;
  SharedLinkWriter& writer_;
  const ShareExchange& shares_;
  const SharedLinkTable& table_;
  std::map<NodePair, LatePath> late_paths_;
  std::map<SharedLinkIndex, DeliveryLimit> limits_;
  std::map<NodeIndex, Instant> shortfall_times_;  // When each present shortfall began.
  // The links that a shortfall has added, by origin. A better proof ends them early.
  std::map<NodeIndex, SharedLinkIndex> unproven_links_;
  Instant next_check_time_;
};

}  // namespace wavelength
