#pragma once

#include "admission/ledger/ledger.h"

// Summaries of a resource's load; see Planner. A shared link without a budget has no claims, so it
// is summarized by the load of its origins or of its relays, whichever carry fewer streams.
namespace wavelength {

Rate ComputePeakLoad(Ledger& ledger, ResourceId link);
Rate ComputeDemand(Ledger& ledger, ResourceId link);
double ComputeRequiredFraction(Ledger& ledger, ResourceId link);
ResourceUsage ComputeUsage(Ledger& ledger, ResourceId id);

}  // namespace wavelength
