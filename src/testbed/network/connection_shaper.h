#pragma once

#include <optional>
#include <unordered_map>

#include "base/units.h"
#include "testbed/network/offload_packet.h"

namespace wavelength {

// Gives each TCP connection a link of its own, with a first-in, first-out queue that drops at its
// tail. Viewers share their addresses, so a connection stands for a viewer.
class ConnectionShaper {
 public:
  // As in a home router with queue management.
  static constexpr Duration kMaxQueueDelay = 100ms;

  // Returns when `size` bytes of `connection` have passed at `rate`, or nothing if they are
  // dropped.
  std::optional<Instant> TransmitBytes(ConnectionKey connection, Bytes size, Rate rate,
                                       Instant now);

 private:
  std::unordered_map<ConnectionKey, Instant> idle_times_;  // When each queue is empty.
  Instant next_cleanup_time_{};
};

}  // namespace wavelength
