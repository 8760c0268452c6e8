#pragma once

#include <optional>

#include "base/units.h"

// What a LinkEstimator and its driver exchange.
namespace wavelength {

// The connections that carry the estimator's padding, since the previous sample.
enum class PaddingState {
  kUnconnected,
  kDraining,    // Enough of them delivered all their padding, or were limited by their peer.
  kBacklogged,  // Most were limited by the network.
  kStalled,     // None that could show a backlog delivered anything.
};

struct PaddingStatus {
  PaddingState state = PaddingState::kUnconnected;
  Bytes outstanding;      // Ordered and still expected to be delivered.
  Duration round_trip{};  // To a typical peer, without queueing.
  // To an origin, if one is connected. Origins get an egress's padding first.
  std::optional<Duration> origin_round_trip;
};

// One-way delays beyond the least recent ones. Both are 0 if they are unknown.
struct QueueDelays {
  Duration forward{};  // In the direction of the link's media.
  Duration reverse{};  // In that of its acknowledgements.
  // Of an ingress, whose `forward` is from origins: the same from other relays, if any reply.
  std::optional<Duration> local_forward;
};

struct LinkSample {
  Instant time;
  // Totals of the bytes that the link has delivered. Padding includes that of other nodes' probes.
  Bytes media_delivered;
  Bytes padding_delivered;
  // The total that the node has sent or requested. It drifts from `media_delivered`, by headers and
  // by cancelled transfers.
  Bytes media_submitted;
  bool is_media_backlogged = false;
  bool is_media_waiting = false;  // Of an origin; see UnsentMediaDetector.
  // Of an ingress. An egress counts acknowledgements, whose delay varies.
  bool is_counted_on_arrival = false;
  // The mean time from a media byte's transmission until it counts as delivered. 0 on an ingress.
  Duration media_round_trip{};
  QueueDelays queue_delays;
  PaddingStatus padding;

  Bytes GetTotalDelivered() const { return media_delivered + padding_delivered; }
};

struct PaddingOrder {
  Bytes size;  // To transfer now, in addition to what is outstanding.
  // Each connection then carries some padding, even if `size` is 0, so that a single slow peer is
  // told apart from a slow link. Otherwise a few peers suffice, which costs less.
  bool uses_all_peers = false;
};

}  // namespace wavelength
