#include "simulation/process/simulated_path_probe.h"

#include "capacity/backlog_detector.h"

namespace wavelength {

SimulatedPathProbe::SimulatedPathProbe(SimulatedWorld& world, SimulatedHost& origin,
                                       ReportSender send_report)
    : world_(world), origin_(origin), send_report_(std::move(send_report)) {}

Instant SimulatedPathProbe::Flush(Rate egress_rate, Instant now) {
  egress_rate_ = egress_rate;
  now_ = now;
  return probe_.Flush(now);
}

bool SimulatedPathProbe::IsConnected(const Peer& peer) const {
  const bool is_listed = std::ranges::any_of(peers_by_shard_, [&](const auto& entry) {
    return std::ranges::count(entry.second.peers(), peer.host->name(), &pb::NodeHello::name) > 0;
  });
  return is_listed && peer.host->program() != nullptr &&
         !world_.network.IsBlocked(origin_, *peer.host) &&
         !world_.network.IsBlocked(*peer.host, origin_);
}

PathSample SimulatedPathProbe::TakePathSample() {
  // The relays' hosts may not have existed when the origin started.
  if (regions_.empty()) {
    for (const RelayConfig& relay : world_.cluster.relays) {
      SimulatedHost& host = world_.hosts.at(relay.name);
      regions_[relay.region].peers.push_back({&host, world_.topology.FindRoute(origin_, host)});
    }
  }
  const Duration time = world_.clock.now();
  PathSample sample{.time = now_, .egress_rate = egress_rate_};
  // The link itself counts bytes that still wait in the queues of later links.
  origin_.egress.TakeSample(time);
  sample.egress_delivered = origin_.egress.own_padding_delivered();
  for (auto& [name, region] : regions_) {
    RegionSample& entry = sample.regions[name];
    entry.media_delivered = region.peers.front().route.media_meter->ReadDeliveredSize(time);
    entry.padding_delivered = region.padding.ReadDeliveredSize(time);
    sample.egress_delivered += entry.media_delivered + entry.padding_delivered;
    entry.padding.outstanding = region.padding.submitted() - entry.padding_delivered;
    entry.in_flight = entry.padding.outstanding +
                      region.peers.front().route.media_meter->submitted() - entry.media_delivered;
    int connected_count = 0;
    int backlogged_count = 0;
    for (const Peer& peer : region.peers) {
      if (!IsConnected(peer)) continue;
      ++connected_count;
      const Duration delay = peer.route.GetBacklogDelay(time);
      backlogged_count += delay > kMinQueueingDelay;
      entry.queueing_delay = std::min(delay, entry.queueing_delay.value_or(delay));
      entry.padding.round_trip = peer.route.path.round_trip;
    }
    if (connected_count == 0) continue;
    entry.has_unsent_media =
        entry.queueing_delay > kShaperQueueDelay &&
        region.peers.front().route.media_meter->submitted() > entry.media_delivered;
    entry.padding.state = backlogged_count * 3 > connected_count * 2 ? PaddingState::kBacklogged
                                                                     : PaddingState::kDraining;
  }
  return sample;
}

// Like a ProbePool, this gives no padding to a peer that is far behind the others.
void SimulatedPathProbe::OrderPadding(const std::string& name, const PaddingOrder& order) {
  Region& region = regions_.at(name);
  const Duration time = world_.clock.now();
  std::vector<const Route*> routes;
  Duration min_delay = Duration::max();
  for (const Peer& peer : region.peers) {
    if (!IsConnected(peer)) continue;
    routes.push_back(&peer.route);
    min_delay = std::min(min_delay, peer.route.GetBacklogDelay(time));
  }
  std::erase_if(routes, [&](const Route* route) {
    return route->GetBacklogDelay(time) > min_delay + kMinQueueingDelay;
  });
  for (const Route* route : routes) {
    route->TransmitPadding(order.size / routes.size(), time, region.padding);
  }
}

}  // namespace wavelength
