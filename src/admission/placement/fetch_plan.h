#pragma once

#include "admission/ledger/ledger.h"
#include "admission/ledger/shedding_target.h"
#include "smoothing/join.h"

// The origin hop of a reservation: the trade between relay buffer and origin rate.
namespace wavelength {

// The relay buffer that a stream needs at its floor rate. No reservation has less.
Bytes ComputeFloorBufferSize(Rate floor);
// The same for the peak of a reservation's floor.
Bytes ComputeFloorBufferSize(const Reservation& reservation);

// The curve point at which the scarcest resource of draft.path lasts for the most such streams.
const StoredSchedule& ChooseBalancedCurvePoint(Ledger& ledger, const PlannedStream& stream,
                                               const Reservation& draft, Bytes fetched_offset);

// Of the points above the stream's whose buffer is free on draft.path.relay, the one that lowers
// the excess of `link` most. Null if none is better than `former_load`, the stream's load on it.
const StoredSchedule* ChooseRelievingCurvePoint(Ledger& ledger, const PlannedStream& stream,
                                                Reservation draft, Bytes fetched_offset,
                                                const SheddingTarget& link,
                                                const SlotLoad& former_load);

// Each of these sets the fetch schedule, the fetch floor, the cache fill and both buffer sizes.
void PlanSmoothedFetch(Reservation& draft, const StoredSchedule& curve_point, Bytes fetched_offset,
                       Duration lead = kDefaultOriginLead);
void PlanUnbufferedFetch(Reservation& draft);
void PlanCachedFetch(Reservation& draft, const PlannedStream& fill);
// Sets whether the backup relay of the cached `draft` would fetch from the origin, and its buffer.
void PlanBackupSource(Reservation& draft, bool is_uncached);

}  // namespace wavelength
