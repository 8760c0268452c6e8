#pragma once

#include "admission/planner_state.h"
#include "admission/playback_position.h"
#include "protocol/timing.h"

// Drafts: reservations whose last hop is decided, and whose path and origin hop are not.
namespace wavelength {

// The renditions that a client can play with every promise kept, or why there is none.
std::variant<RenditionRange, Refusal> FindPlayableRenditions(RenditionLadder ladder,
                                                             Bytes client_buffer_size,
                                                             std::optional<Rate> access_rate);

struct SendOptions {
  Duration guard_time = kFullGuardTime;  // A lower value gives a lower rate at first.
  bool is_limited_to_floor = false;      // Lengthens the startup delay of a stopped clock.
  std::optional<Duration> guard_time_before_switch;  // See SendJoinRequest.
};

// The rate falls at once, and buffered video lasts until the switch with two writes to spare.
inline constexpr SendOptions kDowngradeOptions{.guard_time = kFailoverGuardTime, .guard_time_before_switch = 2 * kMaxWriteInterval};

// Joins the stored schedule of position.rendition(). Empty if the client's buffer or access rate
// does not permit that.
std::optional<Reservation> DraftJoinedSend(const PlannerState& state, const PlannedStream& stream,
                                           const PlaybackPosition& position,
                                           const SendOptions& options = {});

// The rest of the stream's current send schedule, late by the time for which it was interrupted.
// Its backup reservation covers that. Empty if the interruption exceeds kMaxFailoverLag.
std::optional<Reservation> DraftDelayedSend(const PlannerState& state, const PlannedStream& stream,
                                            const PlaybackPosition& position);

// The stream's current reservation, with the send schedule cut to start at `clock`.
Reservation DraftRemainder(const PlannedStream& stream, Duration clock);

// A reservation in `state` that stores `position`. If paused, it keeps the stream's path and
// floors.
Reservation DraftStopped(const PlannedStream& stream, pb::StreamState state,
                         PlaybackPosition position);

}  // namespace wavelength
