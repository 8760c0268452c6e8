#pragma once

#include "admission/ledger/ledger.h"

// Summaries of a resource's load; see Planner. A shared link without a budget has no claims, so it
// is summarized by the load of its origins or of its relays, whichever carry fewer streams.
namespace wavelength {

// A forecast counts the startups that end within this time, and not sooner, because the startups of
// seeks and resumes replace them at first.
inline constexpr Duration kLoadDeclineTime = 20s;

// By how much the reserved load of `link` falls for good within kLoadDeclineTime, as a fraction of
// what remains.
double FindLoadDecline(LedgerResource& link);

Rate ComputePeakLoad(Ledger& ledger, ResourceId link);
Rate ComputeDemand(Ledger& ledger, ResourceId link);
double ComputeRequiredFraction(Ledger& ledger, ResourceId link, Rate min_measured = {});
// Whether the limit of `link` certainly carries its load and its waiters, which then lack only a
// proof.
bool HasRoomForWaiters(LedgerResource& link);
double ComputeTransientFraction(Ledger& ledger, ResourceId link);
ResourceUsage ComputeUsage(Ledger& ledger, ResourceId id);

}  // namespace wavelength
