#pragma once

#include "admission/placement/placement.h"

// What a stream claims while it waits for a resource, and which claims a change must respect.
namespace wavelength {

// Enters the stream into the wait list of `resource`, for a plan in `rendition`.
void AwaitRendition(Ledger& ledger, const PlannedStream& stream, uint32_t rendition,
                    ResourceId resource, WaiterKind kind);

// The position of a change to `draft` in the order of the waiters.
WaiterKind ClassifyChange(const PlannedStream& stream, const Reservation& draft, Priority priority);

// What a change of `kind` to the reservation of `stream` must leave free on `resource`. Each amount
// is at most the resource's limit.
WaiterClaim SumClaimsAhead(const Ledger& ledger, const StreamTable& streams,
                           const PlannedStream& stream, WaiterKind kind,
                           const LedgerResource& resource);

}  // namespace wavelength
