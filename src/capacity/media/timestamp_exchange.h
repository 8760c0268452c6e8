#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "capacity/queue_delay_filter.h"
#include "protocol/node.pb.h"

namespace wavelength {

// One datagram. Each time is of the clock of the node that has set it.
struct TimestampMessage {
  uint32_t peer_id = 0;  // Chosen by the requester.
  Instant request_time;
  // The rest is set only in a reply.
  bool is_reply = false;
  Instant request_arrival_time;  // According to the kernel, so a busy process does not add to it.
  Instant reply_time;
  Duration ingress_delay{};         // The queue of the replying node's own ingress.
  uint32_t stolen_cpu_percent = 0;  // Of the replying node's host.
};

// Chooses the peers to which a node sends timestamps, and derives the queueing delay of each
// direction from their replies. A queue that delays the paths to peers of both roles is on the
// node's own link, because no shared link lies between two nodes of one role.
class TimestampExchange {
 public:
  using Sender = std::function<void(const pb::NodeHello& peer, const TimestampMessage& request)>;

  struct PathDelays {
    std::string region;  // Of the peer. Empty for an origin.
    Duration outbound{};
    Duration inbound{};
  };

  TimestampExchange(pb::NodeHello self, Sender send)
      : self_(std::move(self)), send_(std::move(send)) {}

  void SetPeers(const pb::PeerList& peers);
  // To one peer. The roles alternate, and the peers of each take turns.
  void SendToNextPeer(Instant now);
  // Call in each slot. To one relay of each region whose path has a queue. The other regions take
  // turns, so that each gets a timestamp every kQuietSlotCount slots, or more often if they are
  // few.
  void SendToRegions(Instant now);
  // Absent if the peer has been removed, or has answered that request or a later one before.
  std::optional<PathDelays> HandleReply(const TimestampMessage& reply, Instant arrival_time);

  bool has_peers() const { return !peers_.empty(); }

 private:
  struct Peer {
    pb::NodeHello hello;
    QueueDelayFilter outbound_filter;
    QueueDelayFilter inbound_filter;
    QueueDelayFilter round_trip_filter;
    Instant request_time = Instant::min();
    Instant answered_request_time = Instant::min();
    std::optional<Instant> unanswered_time;  // Of the first request since the last reply.
  };

  struct Rotation {
    std::vector<uint32_t> peer_ids;
    size_t next_index = 0;
    bool has_queue = false;  // In its last timestamp. Only for a region.
  };

  // Returns false if no peer of `rotation` answers.
  bool SendToRotation(Rotation& rotation, Instant now);

  const pb::NodeHello self_;
  const Sender send_;
  std::map<uint32_t, Peer> peers_;
  uint32_t last_peer_id_ = 0;
  std::array<Rotation, 2> role_rotations_;  // By pb::NodeRole.
  size_t next_role_ = 0;
  std::map<std::string, Rotation> region_rotations_;
  size_t next_region_index_ = 0;
};

}  // namespace wavelength
