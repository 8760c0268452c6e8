#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/random.h"
#include "base/units.h"
#include "testbed/network/connection_shaper.h"
#include "testbed/network/offload_packet.h"

namespace wavelength {

// One direction of a path with a constant delay, which loses each segment independently.
class DelayQueue {
 public:
  DelayQueue(Duration delay, double loss_fraction, uint64_t seed)
      : delay_(delay), loss_fraction_(loss_fraction), random_(seed) {}

  // `connection_rate` limits each TCP connection by itself, unless it is 0.
  void AddPacket(std::span<const uint8_t> packet, Instant now, Rate connection_rate = {});

  // Instant::max() if the queue is empty.
  Instant GetNextDueTime() const;
  std::optional<OffloadPacket> TakeDuePacket(Instant now);

 private:
  void EnqueuePacket(OffloadPacket packet, Instant now, Rate connection_rate);

  Duration delay_;
  double loss_fraction_;
  Random random_;
  ConnectionShaper shaper_;
  std::multimap<Instant, OffloadPacket> packets_;  // By their due times.
};

}  // namespace wavelength
