#pragma once

#include <optional>

#include "base/units.h"

// The state of the connections that carry padding.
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

struct PaddingOrder {
  Bytes size;  // To transfer now, in addition to what is outstanding.
  // Each connection then carries some padding, even if `size` is 0, so that a single slow peer is
  // told apart from a slow link. Otherwise a few peers suffice, which costs less.
  bool uses_all_peers = false;
};

}  // namespace wavelength
