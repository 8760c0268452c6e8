#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace wavelength {

// Converts readings of a peer's monotonic clock to the local one, taking the fastest message to
// have had no delay. The age of a message then includes its time in the network and in the socket
// of a paused process. The clocks need not be synchronized.
class PeerClock {
 public:
  void AddReading(Duration peer_time, Instant receive_time) {
    const Instant origin = receive_time - peer_time;
    origin_ = std::min(
        origin, origin_ ? *origin_ + (receive_time - last_receive_time_) / kDriftDivisor : origin);
    last_receive_time_ = receive_time;
  }

  // Requires a reading.
  Instant ToLocalTime(Duration peer_time) const { return *origin_ + peer_time; }

 private:
  // NTP slews each of the two clocks by at most 1 part in 2,000.
  static constexpr int kDriftDivisor = 1000;

  std::optional<Instant> origin_;  // When the peer's clock was 0.
  Instant last_receive_time_;
};

}  // namespace wavelength
