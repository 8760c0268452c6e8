#include "simulation/model/route.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "scenario/fault.h"

namespace wavelength {
namespace {

using Interval = SimulatedSharedLink::Interval;

// `passage` is when the nodes' links carry the bytes, which reach the first shared link `lead`
// sooner. Returns when the last byte has passed every link.
Duration TransmitOnSharedLinks(const Route& route, Bytes size, Interval passage, Duration lead,
                               Duration now, PathMeter& meter) {
  // The backlog of the slowest link waits in the senders' sockets, and so occupies no other link.
  boost::container::small_vector<SimulatedSharedLink*, 2> links(route.shared_links.begin(),
                                                                route.shared_links.end());
  std::ranges::sort(links, std::greater(),
                    [&](const SimulatedSharedLink* link) { return link->GetBacklogDelay(now); });
  const Duration duration = passage.end_time - passage.start_time;
  Duration max_duration = duration;
  for (const SimulatedSharedLink* link : links)
    max_duration = std::max(max_duration, size / link->goodput());
  const int64_t piece_count = max_duration / kMaxPieceTime + 1;
  Duration end_time = passage.end_time;
  for (int64_t index = 0; index < piece_count; ++index) {
    const Bytes piece_size = size * (index + 1) / piece_count - size * index / piece_count;
    Interval piece{passage.start_time + duration * index / piece_count,
                   passage.start_time + duration * (index + 1) / piece_count};
    Duration arrival_time = piece.start_time - lead;
    for (SimulatedSharedLink* link : links) {
      const Interval interval = link->TransmitBytes(piece_size, arrival_time, now);
      arrival_time = interval.start_time;
      piece = {std::max(piece.start_time, interval.start_time),
               std::max(piece.end_time, interval.end_time)};
    }
    meter.AddTransfer(piece_size, piece.start_time + route.path.round_trip,
                      piece.end_time + route.path.round_trip, now);
    end_time = std::max(end_time, piece.end_time);
  }
  return end_time;
}

Duration TransmitOnLinks(const Route& route, Bytes size, Duration now, TrafficKind kind,
                         PathMeter* meter) {
  const Duration departure_time = now + route.links.front()->GetBacklogDelay(now);
  Interval passage{now, now};
  for (SimulatedLink* link : route.links) {
    passage.start_time = std::max(passage.start_time, now + link->GetBacklogDelay(now));
    passage.end_time = std::max(passage.end_time, link->TransmitBytes(size, now, kind));
  }
  if (meter == nullptr) return passage.end_time;
  if (!route.shared_links.empty()) {
    // Only the queue of the relay's shaper lies behind the shared links.
    const Duration lead = std::min(passage.start_time - departure_time, kShaperQueueDelay);
    return TransmitOnSharedLinks(route, size, passage, lead, now, *meter);
  }
  const Duration round_trip = route.path.round_trip;
  meter->AddTransfer(size, passage.start_time + round_trip, passage.end_time + round_trip, now);
  return passage.end_time;
}

}  // namespace

Duration Route::TransmitBytes(Bytes size, Duration now) const {
  return TransmitOnLinks(*this, size, now, TrafficKind::kMedia, media_meter);
}

void Route::TransmitPadding(Bytes size, Duration now) const {
  TransmitOnLinks(*this, size, now, TrafficKind::kPadding, padding_meter);
}

Duration Route::GetBacklogDelay(Duration now) const {
  Duration delay{};
  for (const SimulatedLink* link : links) delay = std::max(delay, link->GetBacklogDelay(now));
  for (const SimulatedSharedLink* link : shared_links)
    delay = std::max(delay, link->GetBacklogDelay(now));
  return delay;
}

Duration Route::GetQueueDelay(Duration now) const {
  Duration delay{};
  for (const SimulatedLink* link : links) {
    delay += std::min(link->GetBacklogDelay(now), max_queue_delay);
  }
  for (const SimulatedSharedLink* link : shared_links) {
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
    route.padding_meter = &padding_meters_[{from.name(), region->second}];
    for (const SharedLink& link : cluster_.declared_links) {
      if (link.ContainsOrigin(from.name()) && link.ContainsRelay(to.name(), region->second)) {
        route.shared_links.push_back(&GetSharedLink(link.name));
        for (PathMeter* meter : {route.media_meter, route.padding_meter})
          route.shared_links.back()->AddMeter(*meter, route.path.round_trip);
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
