#pragma once

#include <algorithm>
#include <deque>

#include "admission/network_types.h"
#include "protocol/node.pb.h"

namespace wavelength {

// What a proof's lifetime of 720 ms leaves of P1's second.
inline constexpr Duration kProofGraceTime = 280ms;

// The highest rate that a link has proven within P1's second, which `measured` may have left.
//
// Each shard announces that it may use its share of `measured`. When a proof expires, those
// announcements exceed the new rate until the next exchange, although no shard uses them. With five
// shards, a fall of 20% would then withhold a shard's whole share.
class RecentProofs {
 public:
  // The expiries must not decrease.
  void AddProof(Rate rate, LedgerTime expiry) {
    while (!proofs_.empty() && proofs_.back().rate <= rate) proofs_.pop_back();
    proofs_.push_back({rate, expiry});
  }

  Rate FindMaxRate(LedgerTime now) {
    while (!proofs_.empty() && proofs_.front().expiry <= now) proofs_.pop_front();
    return proofs_.empty() ? Rate() : proofs_.front().rate;
  }

 private:
  struct Proof {
    Rate rate;
    LedgerTime expiry;
  };

  std::deque<Proof> proofs_;  // Descending in rate.
};

// What the other shards may use of the measured rate of `capacity`. Their `peak_load` counts in
// full. The rest of their `max_load` counts only where it exceeds `recent_rate` too.
inline Rate DiscountUnusedLoad(Rate max_load, Rate peak_load, Rate recent_rate,
                               const pb::LinkCapacity& capacity) {
  const Rate margin =
      std::min(recent_rate, Rate(capacity.limit_bps())) - Rate(capacity.measured_bps());
  return std::min(std::max(max_load - margin, peak_load), max_load);
}

}  // namespace wavelength
