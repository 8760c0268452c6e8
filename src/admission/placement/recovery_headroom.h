#pragma once

#include "admission/placement/placement.h"

namespace wavelength {

// What `draft`, which would replace the reservation of `stream`, must leave free on `resource` for
// the streams and the cache fills that a drop has stopped. Otherwise the first changes after a
// partial recovery would take all of it. See journal/bug-partial-recovery-keeps-suspensions.md.
LoadUnits ComputeRecoveryHeadroom(const Ledger& ledger, const StreamTable& streams,
                                  const PlannedStream& stream, const Reservation& draft,
                                  Priority priority, const LedgerResource& resource);

}  // namespace wavelength
