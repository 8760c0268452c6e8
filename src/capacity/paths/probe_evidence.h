#pragma once

#include <vector>

#include "capacity/paths/bottleneck_finder.h"
#include "protocol/path.pb.h"

namespace wavelength {

// What one probe showed about each path from an origin to a region.
struct ProbeEvidence {
  // `media` is that of each path before the probe, and `ingress` the limit of each region's relays.
  ProbeEvidence(const PathGrid<Rate>& media, size_t origin_count, const std::vector<Rate>& ingress);

  void AddDelivery(PathIndex path, const pb::RegionDelivery& delivery);
  // Raises the sum of `offered` over `paths` to at least `rate`.
  void RaiseOffer(const PathSet& paths, Rate rate);

  // Bursts and the relays' own padding do not keep the links of all relays full for a whole probe.
  bool HasStandingQueue(const PathSet& paths) const;
  // Whether such a queue delayed `paths` more than all other paths of their origins.
  bool HasIsolatedQueue(const PathSet& paths) const;
  // Whether the origins' own links explain all late paths among `paths`.
  bool IsDelayedByOrigins(const PathSet& paths) const;
  // Whether a standing queue delays another path of `outer` about as much as those of `inner`.
  bool SharesQueue(const PathSet& inner, const PathSet& outer) const;
  // The paths of `origin` that show no queue beyond one that all of them share.
  PathSet SelectLeastDelayedPaths(size_t origin) const;
  // Whether `paths` carried clearly less than was offered. A burst also makes a path late.
  bool HasShortfall(const PathSet& paths) const;
  // Whether all of `paths` that carried anything were silent at the same time. A link that is only
  // slow serves one of them at any time.
  bool HasPause(const PathSet& paths) const;
  // The least fraction of its relays' links that any destination of `paths` has used.
  double ComputeIngressLoad(const PathSet& paths) const;
  // The origin whose media waited for over kMaxQueueDelay longer than that of all others.
  std::optional<size_t> FindQueuedOrigin() const;

  bool is_long = false;
  Instant start_time;
  std::vector<Rate> ingress_limits;
  PathGrid<Rate> former_media;
  PathGrid<Rate> carried;
  PathGrid<Rate> proven;
  PathGrid<Rate> offered;
  PathGrid<Rate> unreported_media;  // The last known media of origins that did not report.
  PathGrid<PathState> states;
  PathGrid<PathState> queue_states;  // kLate if a queue delayed every connection throughout.
  PathGrid<int> full_resource_counts;
  PathGrid<int> full_egress_counts;  // 1 if the origin's link was full, also of its own padding.
  QueueingDelays queueing_delays;
  PathGrid<uint32_t> silent_interval_masks;
};

}  // namespace wavelength
