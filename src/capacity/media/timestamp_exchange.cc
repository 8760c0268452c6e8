#include "capacity/media/timestamp_exchange.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// With one failed peer and one whose own link has a queue, a third still shows an empty path.
constexpr size_t kPeersPerRotation = 3;
// A peer that has not answered for this long loses its turns, and gets one request in this time.
constexpr Duration kReplyTimeout = 500ms;

}  // namespace

void TimestampExchange::SetPeers(const pb::PeerList& peers) {
  std::vector<const pb::NodeHello*> hellos;
  for (const pb::NodeHello& hello : peers.peers()) hellos.push_back(&hello);
  // The paths to another site cross this origin's uplink.
  std::ranges::sort(hellos, {}, [&](const pb::NodeHello* hello) {
    const std::hash<std::string> hash;
    return std::pair(hello->site() != self_.site(),
                     DeriveSeed(hash(self_.name()), hash(hello->name())));
  });
  std::map<uint32_t, Peer> former_peers = std::exchange(peers_, {});
  role_rotations_ = {};
  region_rotations_.clear();
  for (const pb::NodeHello* hello : hellos) {
    const bool is_relay = hello->role() == pb::ROLE_RELAY;
    std::vector<Rotation*> rotations{&role_rotations_.at(is_relay ? 0 : 1)};
    if (is_relay && self_.role() == pb::ROLE_ORIGIN)
      rotations.push_back(&region_rotations_[hello->region()]);
    std::erase_if(rotations,
                  [](auto* entry) { return entry->peer_ids.size() == kPeersPerRotation; });
    if (rotations.empty() || hello->name() == self_.name()) continue;
    const auto former = std::ranges::find_if(former_peers, [&](const auto& entry) {
      return entry.second.hello.name() == hello->name();
    });
    const uint32_t id = former == former_peers.end() ? ++last_peer_id_ : former->first;
    peers_.insert(former_peers.extract(id));
    peers_[id].hello = *hello;
    for (Rotation* rotation : rotations) rotation->peer_ids.push_back(id);
  }
}

bool TimestampExchange::SendToRotation(Rotation& rotation, Instant now) {
  for (size_t count = 0; count < rotation.peer_ids.size(); ++count) {
    const uint32_t id = rotation.peer_ids[rotation.next_index++ % rotation.peer_ids.size()];
    Peer& peer = peers_.at(id);
    peer.unanswered_time = peer.unanswered_time.value_or(now);
    const bool is_silent = now - *peer.unanswered_time > kReplyTimeout;
    if (is_silent && peer.request_time > now - kReplyTimeout) continue;
    peer.request_time = now;
    send_(peer.hello, {.peer_id = id, .request_time = now});
    if (!is_silent) return true;
  }
  return false;
}

void TimestampExchange::SendToNextPeer(Instant now) {
  for (size_t count = 0; count < role_rotations_.size(); ++count) {
    if (SendToRotation(role_rotations_.at(next_role_++ % role_rotations_.size()), now)) return;
  }
}

void TimestampExchange::SendToRegions(Instant now) {
  const size_t region_count = region_rotations_.size();
  if (region_count == 0) return;
  const size_t turn_count = (region_count + kQuietSlotCount - 1) / kQuietSlotCount;
  next_region_index_ = (next_region_index_ + turn_count) % region_count;
  size_t index = region_count - next_region_index_;
  for (auto& [region, rotation] : region_rotations_) {
    if (index++ % region_count < turn_count || rotation.has_queue) SendToRotation(rotation, now);
  }
}

std::optional<TimestampExchange::PathDelays> TimestampExchange::HandleReply(
    const TimestampMessage& reply, Instant arrival_time) {
  const auto entry = peers_.find(reply.peer_id);
  if (entry == peers_.end()) return std::nullopt;
  Peer& peer = entry->second;
  if (reply.request_time <= peer.answered_request_time) return std::nullopt;
  peer.answered_request_time = reply.request_time;
  peer.unanswered_time.reset();
  const Duration outbound = reply.request_arrival_time - reply.request_time;
  const Duration inbound = arrival_time - reply.reply_time;
  // The round trip does not depend on the offset of the clocks, which a restart of the peer
  // changes.
  const Duration total = peer.round_trip_filter.AddSample(outbound + inbound, arrival_time);
  PathDelays delays{peer.hello.region(),
                    std::min(peer.outbound_filter.AddSample(outbound, arrival_time), total),
                    std::min(peer.inbound_filter.AddSample(inbound, arrival_time), total)};
  if (const auto region = region_rotations_.find(delays.region); region != region_rotations_.end())
    region->second.has_queue = delays.outbound >= kMinQueueDelay;
  return delays;
}

}  // namespace wavelength
