#pragma once

#include <deque>
#include <optional>
#include <span>

#include "base/random.h"
#include "base/units.h"
#include "testbed/network/offload_packet.h"

namespace wavelength {

// One direction of a path with a constant delay, which loses each segment independently.
class DelayQueue {
 public:
  DelayQueue(Duration delay, double loss_fraction, uint64_t seed)
      : delay_(delay), loss_fraction_(loss_fraction), random_(seed) {}

  void AddPacket(std::span<const uint8_t> packet, Instant now);

  // Instant::max() if the queue is empty.
  Instant GetNextDueTime() const;
  std::optional<OffloadPacket> TakeDuePacket(Instant now);

 private:
  struct Entry {
    Instant due_time;
    OffloadPacket packet;
  };

  Duration delay_;
  double loss_fraction_;
  Random random_;
  std::deque<Entry> entries_;
};

}  // namespace wavelength
