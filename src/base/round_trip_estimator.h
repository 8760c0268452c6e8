#pragma once

#include <algorithm>

#include "base/units.h"

namespace wavelength {

// Linux waits at least this long, in addition to the round trip, before it retransmits a segment.
inline constexpr Duration kMinRetransmissionDelay = 200ms;

// The smoothed round trip of one path and its mean deviation, as in RFC 6298. Both are 0 until the
// first sample. Not thread-safe.
class RoundTripEstimator {
 public:
  void AddSample(Duration sample) {
    if (has_sample_) {
      deviation_ += (std::chrono::abs(sample - round_trip_) - deviation_) / 4;
      round_trip_ += (sample - round_trip_) / 8;
      min_round_trip_ = std::min(min_round_trip_, sample);
    } else {
      has_sample_ = true;
      round_trip_ = min_round_trip_ = sample;
      deviation_ = sample / 2;
    }
  }

  bool has_sample() const { return has_sample_; }
  Duration round_trip() const { return round_trip_; }
  Duration min_round_trip() const { return min_round_trip_; }

  // The time within which nearly every reply arrives if no packet is lost.
  Duration GetUpperBound() const { return round_trip_ + 4 * deviation_; }

  // The time after which TCP retransmits a lost segment.
  Duration GetRetransmissionTimeout() const {
    return round_trip_ + std::max(4 * deviation_, kMinRetransmissionDelay);
  }

  // The time within which a reply arrives if one segment is lost `retransmission_count` times. TCP
  // doubles its timeout after each retransmission.
  Duration GetReplyTimeout(int retransmission_count) const {
    return GetUpperBound() + GetRetransmissionTimeout() * ((1 << retransmission_count) - 1);
  }

 private:
  bool has_sample_ = false;
  Duration round_trip_{};
  Duration min_round_trip_{};
  Duration deviation_{};
};

}  // namespace wavelength
