#include "capacity/paths/probe_evidence.h"

#include "capacity/backlog_detector.h"
#include "protocol/path_timing.h"

namespace wavelength {
namespace {

constexpr double kMinLateFraction = 0.75;  // Of the measurement window.
constexpr double kMaxOnTimeFraction = 0.4;
// Of the offered rate. In a short probe, no padding replaces the media that does not come.
constexpr double kMaxLongShortfallFraction = 0.93;
constexpr double kMaxShortShortfallFraction = 0.75;

PathState ClassifyPath(const pb::RegionDelivery& delivery) {
  if (!delivery.has_backlog_fraction()) return PathState::kIgnored;
  if (delivery.backlog_fraction() >= kMinLateFraction) return PathState::kLate;
  return delivery.backlog_fraction() <= kMaxOnTimeFraction ? PathState::kOnTime
                                                           : PathState::kUncertain;
}

PathState ClassifyQueue(const pb::RegionDelivery& delivery) {
  if (!delivery.has_min_queueing_delay_us()) return PathState::kIgnored;
  return Duration(delivery.min_queueing_delay_us()) > kMinQueueingDelay ? PathState::kLate
                                                                        : PathState::kOnTime;
}

}  // namespace

ProbeEvidence::ProbeEvidence(const PathGrid<Rate>& media, size_t origin_count,
                             const std::vector<Rate>& ingress)
    : ingress_limits(ingress),
      former_media(media),
      carried(origin_count, ingress.size()),
      proven(carried),
      offered(carried),
      unreported_media(carried),
      states(origin_count, ingress.size(), PathState::kIgnored),
      queue_states(states),
      full_resource_counts(origin_count, ingress.size()),
      full_egress_counts(full_resource_counts),
      queueing_delays(origin_count, ingress.size()),
      silent_interval_masks(origin_count, ingress.size()) {}

void ProbeEvidence::AddDelivery(PathIndex path, const pb::RegionDelivery& delivery) {
  carried[path] = Rate(delivery.carried_bps());
  proven[path] = Rate(delivery.proven_bps());
  offered[path] = Rate(delivery.offered_bps());
  silent_interval_masks[path] = delivery.silent_interval_mask();
  states[path] = ClassifyPath(delivery);
  queue_states[path] = ClassifyQueue(delivery);
  if (delivery.has_min_queueing_delay_us()) {
    queueing_delays[path] = Duration(delivery.min_queueing_delay_us());
  }
}

void ProbeEvidence::RaiseOffer(const PathSet& paths, Rate rate) {
  const Rate step = std::max(rate - offered.SumValues(paths), Rate()) / paths.size();
  paths.VisitPaths([&](PathIndex path) { offered[path] += step; });
}

bool ProbeEvidence::HasShortfall(const PathSet& paths) const {
  return carried.SumValues(paths) <
         offered.SumValues(paths).ScaleBy(is_long ? kMaxLongShortfallFraction
                                                  : kMaxShortShortfallFraction);
}

bool ProbeEvidence::HasPause(const PathSet& paths) const {
  uint32_t mask = UINT32_MAX;
  paths.VisitPaths([&](PathIndex path) {
    if (carried[path] > Rate()) mask &= silent_interval_masks[path];
  });
  return mask != 0;
}

bool ProbeEvidence::HasStandingQueue(const PathSet& paths) const {
  return ArePathsLate(queue_states, paths);
}

bool ProbeEvidence::HasIsolatedQueue(const PathSet& paths) const {
  const PathSet origin_paths{paths.origins, states.all_paths().destinations};
  return HasStandingQueue(paths) &&
         HasOwnQueue(queueing_delays, paths, origin_paths, kMinQueueingDelay);
}

bool ProbeEvidence::SharesQueue(const PathSet& inner, const PathSet& outer) const {
  return HasStandingQueue(outer) &&
         queue_states.CountValue(outer, PathState::kLate) >
             queue_states.CountValue(inner, PathState::kLate) &&
         !HasOwnQueue(queueing_delays, inner, outer, kMinQueueingDelay);
}

PathSet ProbeEvidence::SelectLeastDelayedPaths(size_t origin) const {
  const PathSet all_paths = queueing_delays.SelectOrigin(origin);
  PathSet paths = all_paths;
  std::erase_if(paths.destinations, [&](size_t region) {
    return HasOwnQueue(queueing_delays, {{origin}, {region}}, all_paths, kMinQueueingDelay);
  });
  return paths;
}

bool ProbeEvidence::IsDelayedByOrigins(const PathSet& paths) const {
  bool is_explained = true;
  paths.VisitPaths([&](PathIndex path) {
    is_explained &= states[path] != PathState::kLate || full_egress_counts[path] > 0;
  });
  return is_explained;
}

double ProbeEvidence::ComputeIngressLoad(const PathSet& paths) const {
  double load = 1;
  for (const size_t region : paths.destinations) {
    const Rate rate = carried.SumValues(carried.SelectDestination(region));
    load = std::min(load, rate / std::max(ingress_limits[region], 1_kbps));
  }
  return load;
}

std::optional<size_t> ProbeEvidence::FindQueuedOrigin() const {
  PathIndex slowest_path{0, 0};
  states.all_paths().VisitPaths([&](PathIndex path) {
    if (queueing_delays[path] > queueing_delays[slowest_path]) slowest_path = path;
  });
  const PathSet paths = states.SelectOrigin(slowest_path.origin);
  if (!HasOwnQueue(queueing_delays, paths, states.all_paths(), kMaxQueueDelay)) return std::nullopt;
  return slowest_path.origin;
}

}  // namespace wavelength
