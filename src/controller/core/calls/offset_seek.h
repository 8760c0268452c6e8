#pragma once

#include "controller/core/leader_context.h"

// A demuxer seeks with a series of requests for byte offsets, and has no video before any of them.
// See journal/stock-players.md.
namespace wavelength {

// Whether a player that can seek in this way has left a relay that works. Taking a reconnection for
// a seek is harmless: the player gets the same bytes, no later than it needs them.
bool MayBeOffsetSeek(const LeaderContext& context, const StreamEntry& entry,
                     const StreamCall& call);

// Plans a start with an empty buffer at the offset of `progress`. The player knows the length of
// the stream without switches, so an offset past the real end removes them from `progress`.
PlanOutcome PlanOffsetSeek(LeaderContext& context, StreamProgress& progress);

}  // namespace wavelength
