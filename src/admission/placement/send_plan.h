#pragma once

#include "admission/ledger/ledger.h"
#include "admission/playback_position.h"
#include "protocol/timing.h"

// Drafts: reservations whose last hop is decided, and whose path and origin hop are not.
namespace wavelength {

// Sets stream.renditions to those that its client can play with every promise kept, or returns why
// there is none.
std::optional<Refusal> SetPlayableRenditions(PlannedStream& stream);

struct SendOptions {
  Duration guard_time = kFullGuardTime;              // A lower value gives a lower rate at first.
  std::optional<Duration> guard_time_before_switch;  // See SendJoinRequest.
  // Uses the whole client buffer, and lengthens the startup delay of a stopped clock to keep the
  // rate within this multiple of the floor.
  std::optional<double> max_floor_multiple;
  Duration max_startup_delay = Duration::max();
  // For this long, a playing stream spends its guard time to stay as near its floor as it can.
  // It then reserves the schedule itself under either policy.
  Duration deferral_duration{};
  // If set, a deferring stream releases its floor, and its schedule buffers at most this much
  // video.
  std::optional<Duration> floorless_buffer_duration;
};

// The rate falls at once, and buffered video lasts until the switch with two writes to spare.
inline constexpr SendOptions kDowngradeOptions{.guard_time = kFailoverGuardTime,
                                               .guard_time_before_switch = 2 * kMaxWriteInterval};

constexpr SendOptions MakeFloorOptions(double max_floor_multiple = 1) {
  return {kDowngradeOptions.guard_time, kDowngradeOptions.guard_time_before_switch,
          max_floor_multiple};
}

// Whether `position` continues a playback that its viewer has not stopped.
inline bool IsInterrupted(const PlannedStream& stream, const PlaybackPosition& position) {
  return stream.reservation.send && position.offset > 0_B;
}

// Joins the stored schedule of position.rendition(). Empty if the client's buffer or access rate
// does not permit that.
std::optional<Reservation> DraftJoinedSend(Ledger& ledger, const PlannedStream& stream,
                                           const PlaybackPosition& position,
                                           const SendOptions& options = {});

// The rest of the stream's current send schedule, late by the time for which it was interrupted.
// Its backup reservation covers that. Empty if the interruption exceeds kMaxFailoverLag.
std::optional<Reservation> DraftDelayedSend(const PlannedStream& stream,
                                            const PlaybackPosition& position, LedgerTime now);

// The stream's current reservation, with the send schedule cut to start at `clock`.
Reservation DraftRemainder(const PlannedStream& stream, Duration clock);

// A reservation in `state` that stores `position`. If paused, it keeps the stream's path and
// floors.
Reservation DraftStopped(const PlannedStream& stream, pb::StreamState state,
                         PlaybackPosition position);
// Likewise, where the clock of `position` is the stream clock of the present reservation.
Reservation DraftInterrupted(const PlannedStream& stream, pb::StreamState state,
                             PlaybackPosition position);

}  // namespace wavelength
