#pragma once

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// The rate above its floor that a playing stream reserves on `link` at `time`.
Rate ComputeExcessRate(const Reservation& reservation, ResourceId link, LedgerTime time);

// Applies the plan options of a drop to one batch of streams, until the link's peak is within its
// limit. See journal/renegotiation.md.
//
// `video_fraction` is the mean rate of the link's video divided by its peak load. The changes of
// paused streams and cache fills, which are not in `batch`, are appended to `other_changes`.
// Returns `facts`, with kFloorsExhausted if the batch has shown that.
Situation ShedLoad(Ledger& ledger, StreamTable& streams, StreamPlacer& placer,
                   SheddingTarget& target, Situation facts, double video_fraction,
                   std::span<ReportedStream> batch, std::vector<StreamChange>& other_changes);

}  // namespace wavelength
