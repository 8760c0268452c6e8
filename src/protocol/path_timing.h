#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

// The physical parameters of the network, and the rules that derive timeouts from them. A timeout
// decides only when to try something else: a reply that arrives later is still valid.
namespace wavelength {

// Linux adds at least this much to the round trip before it retransmits a segment.
inline constexpr Duration kMinRetransmissionDelay = 200ms;

// TCP repeats a lost SYN or SYN-ACK after this long, whatever the round trip.
inline constexpr Duration kHandshakeRetransmissionTimeout = 1s;

// The round trips of a TCP handshake and a TLS 1.3 handshake, before a request can be sent.
inline constexpr int kHandshakeRoundTripCount = 2;

// How long the queue of a saturated link can delay a packet.
inline constexpr Duration kMaxQueueDelay = 75ms;

// The round trip of one path, as in RFC 6298.
struct PathTiming {
  Duration round_trip{};
  Duration variation{};  // The mean deviation of round_trip.

  // The time within which a reply arrives if no packet is lost.
  constexpr Duration GetMaxRoundTrip() const { return round_trip + 4 * variation; }

  // When TCP first retransmits a segment that has no acknowledgement. Each further timeout doubles.
  constexpr Duration GetRetransmissionTimeout() const {
    return round_trip + std::max(4 * variation, kMinRetransmissionDelay);
  }

  // How long `loss_count` consecutive retransmission timeouts delay a segment.
  constexpr Duration GetLossDelay(int loss_count) const {
    return GetRetransmissionTimeout() * ((1 << loss_count) - 1);
  }

  // The time within which a request on an open connection has its reply, despite `loss_count`
  // consecutive retransmission timeouts. The caller adds the peer's processing time.
  constexpr Duration GetReplyTimeout(int loss_count) const {
    return GetMaxRoundTrip() + GetLossDelay(loss_count);
  }

  // The timing of this path followed by `other`.
  constexpr PathTiming operator+(PathTiming other) const {
    return {round_trip + other.round_trip, variation + other.variation};
  }
  bool operator==(const PathTiming&) const = default;
};

// The slowest paths on which every promise holds. They apply where a path cannot be measured, or
// has not been measured yet. A viewer reaches a controller over both.
inline constexpr PathTiming kSlowestBackbonePath{.round_trip = 20ms, .variation = 5ms};
inline constexpr PathTiming kSlowestAccessPath{.round_trip = 60ms, .variation = 5ms};

// Smooths measured round trips as TCP does. Samples may include the peer's processing time.
class RoundTripEstimator {
 public:
  // `initial_timing` applies until the first sample.
  constexpr explicit RoundTripEstimator(PathTiming initial_timing) : timing_(initial_timing) {}

  constexpr void AddSample(Duration round_trip) {
    if (min_round_trip_) {
      timing_.variation +=
          (std::chrono::abs(round_trip - timing_.round_trip) - timing_.variation) / 4;
      timing_.round_trip += (round_trip - timing_.round_trip) / 8;
    } else {
      timing_ = {round_trip, round_trip / 4};
    }
    min_round_trip_ = std::min(round_trip, min_round_trip_.value_or(round_trip));
  }

  constexpr PathTiming timing() const { return timing_; }
  // The least sample: the path's delay without queues and retransmissions.
  constexpr Duration min_round_trip() const { return min_round_trip_.value_or(timing_.round_trip); }

 private:
  PathTiming timing_;
  std::optional<Duration> min_round_trip_;
};

}  // namespace wavelength
