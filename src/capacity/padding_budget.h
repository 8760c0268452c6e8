#pragma once

#include "base/units.h"

namespace wavelength {

// Decides how much padding other nodes may pull from an egress. Not thread-safe.
class PaddingBudget {
 public:
  // `idle_rate` is what the recent media has left of `limit`.
  void SetRates(Rate limit, Rate idle_rate);

  // Counts bytes that this node has handed to the link: media, or padding of its own probes.
  void AddOwnTraffic(Bytes size, Instant now);

  Bytes GrantPadding(Bytes requested, Instant now);

 private:
  void DrainQueues(Instant now);

  Rate limit_;
  Rate idle_rate_;
  Bytes queued_padding_;  // Granted, and not yet covered by the idle rate.
  Bytes queued_total_;    // With the node's own traffic, and not yet covered by the limit.
  Instant drain_time_;
};

}  // namespace wavelength
