#pragma once

#include "admission/placement/placement.h"

namespace wavelength {

// Whether `entry` is a cache fill that streams use, on a relay that can take a slower plan for it.
bool CanSlowFill(const Topology& topology, const CacheIndex& cache, const StreamTableEntry& entry);

// Whether ShedUsedFills has slowed `fill` so far that it only keeps its bytes.
bool IsFillStopped(const PlannedStream& fill);
// The rate that the fills on `link` give up in a drop before any stream is suspended.
Rate SumStoppableFillRate(StreamTable& streams, const LedgerResource& link);

// Moves the target link's fills for which CanSlowFill holds to other origins, and then lowers their
// rates, until the link fits. An eviction would discard the bytes that their streams send next, and
// that a switch needs.
void ShedUsedFills(Ledger& ledger, StreamTable& streams, StreamPlacer& placer,
                   SheddingTarget& target, std::vector<StreamChange>& changes);

}  // namespace wavelength
