#include "simulation/process/simulated_capacity_driver.h"

#include "simulation/process/data_node_process.h"

namespace wavelength {
namespace {

// Padding beyond a shaper's queue waits in its socket, which then takes no more. A first-in,
// first-out model of all of it would delay media without a bound.
constexpr Duration kMaxPaddedBacklog = 3 * kShaperQueueDelay;

}  // namespace

SimulatedCapacityDriver::SimulatedCapacityDriver(SimulatedWorld& world, SimulatedHost& host,
                                                 const pb::NodeHello& hello, NodePacing pacing,
                                                 ControllerSession& session)
    : world_(world),
      host_(host),
      session_(session),
      is_origin_(hello.role() == pb::ROLE_ORIGIN),
      core_(hello, world.cluster.byte_scale, pacing, *this) {}

void SimulatedCapacityDriver::HandleCommand(const pb::NodeCommand& command) {
  const Instant now = host_.ReadLocalClock();
  core_.HandleCommand({command, now}, now);
  if (!command.has_peer_list()) return;
  peers_by_shard_[command.shard()] = command.peer_list();
  for (auto& [name, region] : regions_) region.relays.clear();
  pb::PeerList peers;
  std::set<std::string> names;
  for (const auto& [shard, list] : peers_by_shard_) {
    for (const pb::NodeHello& peer : list.peers()) {
      if (!names.insert(peer.name()).second) continue;
      *peers.add_peers() = peer;
      if (!is_origin_ || peer.role() != pb::ROLE_RELAY) continue;
      Region& region = regions_[peer.region()];
      region.relays.push_back(&world_.hosts.at(peer.name()));
      if (region.media != nullptr) continue;
      region.media = GetRoute(*region.relays.back()).media_meter;
      region.initial_media_size = region.media->ReadDeliveredSize(world_.clock.now());
      region.padding = GetRoute(*region.relays.back()).padding_meter;
      region.initial_padding_size = region.padding->ReadDeliveredSize(world_.clock.now());
    }
  }
  core_.SetPeers(peers);
}

SimulatedLink& SimulatedCapacityDriver::GetLink(LinkDirection direction) {
  return direction == LinkDirection::kEgress ? host_.egress : host_.ingress;
}

const Route& SimulatedCapacityDriver::GetRoute(SimulatedHost& peer) {
  const auto [entry, is_new] = routes_.try_emplace(&peer);
  if (is_new) entry->second = world_.topology.FindRoute(host_, peer);
  return entry->second;
}

LinkReading SimulatedCapacityDriver::ReadLink(LinkDirection direction) {
  const Duration time = world_.clock.now();
  LinkReading reading{host_.ReadLocalClock(), GetLink(direction).ReadTotals(time)};
  for (const auto& [name, region] : regions_) {
    reading.regions[name] = {region.media->ReadDeliveredSize(time) - region.initial_media_size,
                             region.padding->ReadDeliveredSize(time) - region.initial_padding_size};
  }
  return reading;
}

// Real padding beyond the shaper's queue waits in its own socket, and so delays no media.
void SimulatedCapacityDriver::TransferPadding(LinkDirection direction, Bytes size) {
  if (GetLink(direction).GetBacklogDelay(world_.clock.now()) > kShaperQueueDelay) return;
  GetLink(direction).TransmitBytes(size, world_.clock.now(), TrafficKind::kPadding);
}

// Like a ProbePool, this gives no padding to a relay that has a backlog, or is far behind the
// others.
void SimulatedCapacityDriver::SendPathPadding(const std::string& name, Bytes size) {
  const auto region = regions_.find(name);
  if (region == regions_.end()) return;
  const Duration time = world_.clock.now();
  std::vector<const Route*> routes;
  Duration min_delay = Duration::max();
  for (SimulatedHost* relay : region->second.relays) {
    if (relay->program() == nullptr || world_.network.IsBlocked(host_, *relay) ||
        world_.network.IsBlocked(*relay, host_) ||
        relay->ingress.GetBacklogDelay(time) > kMaxPaddingBacklog) {
      continue;
    }
    min_delay = std::min(min_delay, routes.emplace_back(&GetRoute(*relay))->GetBacklogDelay(time));
  }
  std::erase_if(routes, [&](const Route* route) {
    return route->GetBacklogDelay(time) > std::min(min_delay + kSlotTime, kMaxPaddedBacklog);
  });
  for (const Route* route : routes) route->TransmitPadding(size / routes.size(), time);
}

void SimulatedCapacityDriver::SendTimestamp(const pb::NodeHello& peer,
                                            const TimestampMessage& request) {
  SendDatagram(world_.hosts.at(peer.name()), request);
}

void SimulatedCapacityDriver::SendDatagram(SimulatedHost& peer, const TimestampMessage& message) {
  if (world_.network.IsBlocked(host_, peer)) return;
  const Route& route = GetRoute(peer);
  Duration delay = route.path.round_trip / 2 + world_.model.network_latency;
  for (const SimulatedLink* link : route.links) {
    if (!link->is_sender_limited)
      delay += std::min(link->GetBacklogDelay(world_.clock.now()), kShaperQueueDelay);
  }
  for (const SimulatedSharedLink* link : route.shared_links)
    delay += std::min(link->GetBacklogDelay(world_.clock.now()), kShaperQueueDelay);
  world_.clock.ScheduleAfter(
      delay, [&peer, &sender = host_, message] { DeliverDatagram(sender, peer, message); });
}

// A datagram needs no Flush of its receiver, which would double the cost of a simulation.
void SimulatedCapacityDriver::DeliverDatagram(SimulatedHost& sender, SimulatedHost& receiver,
                                              const TimestampMessage& message) {
  if (receiver.program() == nullptr) return;
  // The kernel of a paused process still notes the time.
  const std::optional<Instant> kernel_time =
      receiver.is_descheduled() ? std::nullopt : std::optional(receiver.ReadLocalClock());
  const auto handle_datagram = [&sender, &receiver, message, kernel_time] {
    SimulatedCapacityDriver& driver =
        dynamic_cast<DataNodeProcess&>(*receiver.program()).capacity_driver();
    const Instant now = receiver.ReadLocalClock();
    if (message.is_reply) return driver.core_.HandleReply(message, kernel_time.value_or(now));
    driver.SendDatagram(sender, driver.core_.MakeReply(message, kernel_time.value_or(now), now));
  };
  receiver.is_paused() ? receiver.Run(handle_datagram) : handle_datagram();
}

void SimulatedCapacityDriver::ReportPaths(const pb::PathReport& report) {
  pb::NodeMessage message;
  *message.mutable_path_report() = report;
  session_.SendToLeaders(std::move(message));
}

}  // namespace wavelength
