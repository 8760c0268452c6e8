#pragma once

#include "admission/placement/placement.h"

// Which regions may serve a stream. A *guest* is a stream that a relay of one of its region's
// fallbacks serves. See journal/fallback-regions.md.
namespace wavelength {

using RegionList = boost::container::small_vector<const Region*, 4>;

// The region of the stream's relay, or its own if it has no path.
const Region& GetPresentRegion(const Topology& topology, const PlannedStream& stream);

// Whether a relay of `region` or of one of its fallbacks is up.
bool CanServeRegion(const Region& region);

// The regions whose relays a placement under `rules` tries, in order. The result is never empty.
RegionList ListSearchRegions(const Topology& topology, const PlannedStream& stream,
                             const Reservation& draft, const PlacementRules& rules);

// Whether `relay` could take `stream` and then start another like it. A stream needs that to enter
// another region, unless it is interrupted, so the plays of that region get its last capacity.
bool HasCapacityForEntry(Ledger& ledger, const PlannedStream& stream, NodeIndex relay);

// Whether the stream is a guest that should try to move to a relay of its own region.
bool ShouldReturnToRegion(Ledger& ledger, const PlannedStream& stream);

}  // namespace wavelength
