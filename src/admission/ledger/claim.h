#pragma once

#include <boost/container/small_vector.hpp>

#include "admission/ledger/resource_ledger.h"
#include "admission/ledger/stream_load.h"

namespace wavelength {

class LedgerResource;

// The choices of a path, in the order in which they are made.
enum class PathPart : uint8_t { kLastHop, kRelay, kBackupRelay, kOrigin, kBackupOrigin };

// One of a stream's loads on one resource. A stream has at most one primary and one backup claim on
// each resource.
struct Claim {
  bool is_backup() const { return failed_node != kNoNode; }
  bool operator==(const Claim&) const = default;

  LedgerResource* resource;
  NodeIndex failed_node;  // The node whose failure causes the load, or kNoNode for a primary claim.
  LoadKind load;
  PathPart part;  // The last choice on which the claim depends.
};

using ClaimList = boost::container::small_vector<Claim, 12>;

// What a stream with `claims` and `load` has on `resource`. `load` may be null if it has no claims.
inline ClaimedLoad FindClaimedLoad(const ClaimList& claims, const StreamLoad* load,
                                   const LedgerResource& resource) {
  ClaimedLoad claimed;
  for (const Claim& claim : claims) {
    if (claim.resource != &resource) continue;
    if (claim.is_backup()) {
      claimed.failed_node = claim.failed_node;
      claimed.backup = &load->GetBackup(claim.load);
    } else {
      claimed.primary = &load->GetPrimary(claim.load);
    }
  }
  return claimed;
}

}  // namespace wavelength
