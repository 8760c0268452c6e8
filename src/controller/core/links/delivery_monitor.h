#pragma once

#include <map>
#include <vector>

#include "capacity/paths/delivery_limit.h"
#include "controller/core/links/shared_link_monitor.h"

namespace wavelength {

// The measurement of last resort. When relays report paths that fall behind although no link on
// them is full, it limits the narrowest resource that they share to what they deliver.
class DeliveryMonitor {
 public:
  DeliveryMonitor(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& writer,
                  SharedLinkMonitor& links);

  void HandleMessage(NodeIndex relay, const pb::NodeMessage& message);
  void RunTimers();

 private:
  struct LatePath {
    Instant expiry;
    Duration duration{};
    Rate delivered;
    bool is_explained = false;
  };

  // The state of a link for all shards, in usable rates.
  struct LinkView {
    Rate limit;      // 0 if it has none.
    Rate own_limit;  // Without its delivery limit. 0 if it has none.
    Rate used;       // 0 if it is not known.
    uint32_t share_ppm = 0;
    std::optional<LedgerTime> drop_time;
    bool is_reachable = true;
    bool has_deep_drop = false;     // According to the probes of a node's link.
    bool is_media_waiting = false;  // See pb::LinkCapacity.
    bool is_path_probed = false;    // Its measured rate is proven on the media's own paths.
  };

  // The origins' egress links, then the relays' ingress links, then the shared links.
  std::vector<ResourceId> ListLinks() const;
  std::vector<ResourceId> ListLinksOfPath(NodeIndex origin, NodeIndex relay) const;
  LinkView ViewLink(ResourceId link) const;
  void SetLimit(ResourceId link, Rate limit);
  void LowerLimit(ResourceId link, Rate limit);
  // Until a limit explains a late path, the end of it with more late paths admits nobody.
  void CloseLatePaths();
  // The most that the nodes behind a link that was inferred for single relays let it carry.
  std::optional<Rate> SumNodeLimits(ResourceId link) const;
  void UpdateLimits();
  // Whether the origin's own probes, which need no shared link, carry less than its demand.
  bool FailsOwnProbes(NodeIndex origin) const;
  // Limits an origin to the rate of its failed probes, if its media shows that no peer caused that.
  void LimitQueuedOrigin();
  void ExplainLatePaths();
  void LimitBottlenecks();
  // Whether some path of `node` crosses `link`.
  bool IsBehindLink(ResourceId link, NodeIndex node) const;
  // `paths` holds indexes of `origins` and `relays`.
  std::optional<ResourceId> AddInferredLink(const PathSet& paths,
                                            std::span<const NodeIndex> origins,
                                            std::span<const NodeIndex> relays);

  LeaderContext& context_;
  NodeSessions& sessions_;
  SharedLinkWriter& writer_;
  SharedLinkMonitor& links_;
  std::map<std::pair<NodeIndex, NodeIndex>, LatePath> late_paths_;  // By origin and relay.
  // When a full link last explained each path, if that was recently.
  std::map<std::pair<NodeIndex, NodeIndex>, Instant> explanation_times_;
  std::map<ResourceId, DeliveryLimit> limits_;
  Instant next_check_time_;
};

}  // namespace wavelength
