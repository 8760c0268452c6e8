#pragma once

#include "admission/placement/plan_options.h"

// Plans for one stream. A function that succeeds leaves a pending change.
namespace wavelength {

using PlanResult = std::variant<StreamChange, Shortage>;

// One attempt: continues from `position` in `rendition`. A connected stream keeps its relay.
PlacementFailure PlanRendition(PlannerState& state, const PlannedStream& stream,
                               const PlaybackPosition& position, uint32_t rendition,
                               PlacementRules rules, const SendOptions& options = {});

// Starts a new or queued stream at its requested position.
PlacementFailure PlanAdmission(PlannerState& state, const PlannedStream& stream);

// Moves a stream off its draining relay with its rendition unchanged, into the spare if need be.
PlanResult PlanDrain(PlannerState& state, const PlannedStream& stream, PlaybackPosition& position);

// Plans a seek, resume, reconnection or failover. Stops the clock of `position` if the client's
// buffer may be empty. For a stream that has a path, it fails only if no relay can be reached, if a
// failover finds neither a backup nor free capacity, if a link cannot carry the floors, or if the
// stream leaves its cache fill for full origins.
PlanResult PlanContinuation(PlannerState& state, const PlannedStream& stream,
                            PlaybackPosition& position, pb::ChangeCause cause,
                            std::optional<NodeIndex> avoided_node = {});

// Starts a new playback at `time`. If no cache fill has reached it and no origin has free capacity,
// a cached stream is paused there, and its startup delay states when its own fills arrive.
PlanResult PlanSeek(PlannerState& state, const PlannedStream& stream, Duration time);

// Releases all of the stream's capacity. A parked stream keeps its position.
StreamChange ParkStream(PlannerState& state, const PlannedStream& stream, pb::ChangeCause cause);
StreamChange EndStream(PlannerState& state, const PlannedStream& stream, pb::ChangeCause cause);

}  // namespace wavelength
