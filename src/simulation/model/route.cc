#include "simulation/model/route.h"

#include <algorithm>

#include "scenario/fault.h"

namespace wavelength {
namespace {

Duration TransmitOnLinks(const Route& route, Bytes size, Duration now, TrafficKind kind,
                         PathMeter* meter) {
  Duration end_time = now;
  Duration start_time = now;
  for (SimulatedLink* link : route.links) {
    const Duration time = link->TransmitBytes(size, now, kind);
    start_time = std::max(start_time, time - size / link->goodput());
    end_time = std::max(end_time, time);
  }
  if (meter != nullptr) {
    const Duration round_trip = route.path.round_trip;
    meter->AddTransfer(size, start_time + round_trip, end_time + round_trip, now);
  }
  return end_time;
}

}  // namespace

Duration Route::TransmitBytes(Bytes size, Duration now) const {
  return TransmitOnLinks(*this, size, now, TrafficKind::kMedia, media_meter);
}

void Route::TransmitPadding(Bytes size, Duration now, PathMeter& meter) const {
  TransmitOnLinks(*this, size, now, TrafficKind::kPadding, &meter);
}

Duration Route::GetBacklogDelay(Duration now) const {
  Duration delay{};
  for (const SimulatedLink* link : links) delay = std::max(delay, link->GetBacklogDelay(now));
  return delay;
}

Duration Route::GetQueueDelay(Duration now) const {
  Duration delay{};
  for (const SimulatedLink* link : links) {
    delay += std::min(link->GetBacklogDelay(now), max_queue_delay);
  }
  return delay;
}

NetworkTopology::NetworkTopology(const ClusterConfig& cluster, const NetworkProfile& profile)
    : cluster_(cluster), profile_(profile) {
  for (const RelayConfig& relay : cluster.relays) relay_regions_[relay.name] = relay.region;
}

Route NetworkTopology::FindRoute(SimulatedHost& from, SimulatedHost& to) {
  const auto [inner_tier, outer_tier] = std::minmax({GetTier(from), GetTier(to)});
  const bool is_from_origin =
      std::ranges::count(cluster_.origins, from.name(), &OriginConfig::name) > 0;
  Route route{.links = {&from.egress, &to.ingress}};
  if (inner_tier == Tier::kCore && outer_tier != Tier::kCore) {
    route.path.round_trip = profile_.backbone_round_trip;
  }
  if (outer_tier == Tier::kViewer) {
    route.path = {route.path.round_trip + profile_.access_round_trip, profile_.access_loss};
  }
  if (route.path.round_trip > 0s || route.path.loss > 0) {
    // BbrRestarter selects BBR for the sockets that send media, and OpenSocket CUBIC for the rest.
    const bool sends_media =
        is_from_origin || (GetTier(from) == Tier::kRelay && outer_tier == Tier::kViewer);
    route.congestion_control = sends_media ? CongestionControl::kBbr : CongestionControl::kCubic;
  }
  // A scaled link carries media alone, because control traffic does not scale with it.
  if (cluster_.byte_scale == 1) {
    route.max_queue_delay = kShaperQueueDelay;
  }
  const auto region = relay_regions_.find(to.name());
  if (region != relay_regions_.end() && is_from_origin) {
    route.media_meter = &media_meters_[{from.name(), region->second}];
    for (const SharedLink& link : cluster_.declared_links) {
      if (link.ContainsOrigin(from.name()) && link.ContainsRelay(to.name(), region->second)) {
        route.links.push_back(&GetSharedLink(link.name));
      }
    }
  }
  return route;
}

NetworkTopology::Tier NetworkTopology::GetTier(const SimulatedHost& host) const {
  if (host.group() == kViewersPeer) return Tier::kViewer;
  return relay_regions_.contains(host.name()) ? Tier::kRelay : Tier::kCore;
}

}  // namespace wavelength
