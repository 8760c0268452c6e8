#pragma once

#include "base/units.h"
#include "protocol/node.pb.h"

namespace wavelength {

// The fraction of a link's goodput that may be reserved. The rest lets streams catch up.
inline constexpr double kUsableGoodputFraction = 0.97;

// The TCP payload rate of Ethernet with an MTU of 1,500 bytes, IPv4 and TCP timestamps.
Rate ConvertWireRateToGoodput(Rate wire_rate);

// The payload that a link could have carried in addition, had `size` bytes been sent in full
// segments instead of `segment_count` shorter ones.
Bytes ComputeShortSegmentOverhead(Bytes size, int64_t segment_count);

// Subtracts the slack from the goodputs.
pb::LinkCapacity MakeLinkCapacity(Rate measured, Rate limit, Rate nominal);

// The inverse of that subtraction.
inline Rate AddSlack(Rate usable_rate) { return usable_rate.ScaleBy(1 / kUsableGoodputFraction); }

// The capacity of a node that does not measure. `ingress_wire_rate` is 0 for an origin.
pb::NodeCapacity MakeConfiguredCapacity(Rate egress_wire_rate, Rate ingress_wire_rate);

// Whether an origin's disk has a lower limit than its egress.
inline bool IsLimitedByDisk(const pb::NodeCapacity& capacity) {
  return capacity.has_disk() && capacity.disk().limit_bps() < capacity.egress().limit_bps();
}

// The node's egress with no rate above that of its disk. The ledger has one resource for both.
pb::LinkCapacity ComputeSendingCapacity(const pb::NodeCapacity& capacity);

// After a deep drop, a link's queue holds so much time that padding alone delays and drops media,
// and the acknowledgements of the opposite direction.
inline bool IsDeepDrop(Rate limit, Rate nominal) {
  constexpr double kMaxRemainingFraction = 0.3;
  return limit < nominal.ScaleBy(kMaxRemainingFraction);
}

}  // namespace wavelength
