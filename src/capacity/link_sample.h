#pragma once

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
  bool has_opposite_drop = false;  // The limit of the node's other link has just fallen.
  // The node's other link, which carries this one's acknowledgements, has lost most of its rate.
  bool has_opposite_deep_drop = false;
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
