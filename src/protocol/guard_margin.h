#pragma once

#include "base/units.h"

// How much buffered video a stream needs on its viewer's network path. The client's start rule, the
// relay's write interval and the planner's schedules all derive from these functions; see
// journal/startup-stalls.md.
namespace wavelength {

// A relay writes at least this often to a stream that has the least guard time.
inline constexpr Duration kMinGuardWriteInterval = 120ms;

// The longest time between the arrivals of two writes, `write_interval` apart, on an access path
// with `round_trip`. It covers a full queue, a lost segment and the loss of its retransmission. A
// client holds this much video before it starts to play.
Duration ComputeMaxArrivalGap(Duration round_trip,
                              Duration write_interval = kMinGuardWriteInterval);

// The guard time with which a schedule keeps that much video in the client.
Duration ComputeRequiredGuardTime(Duration round_trip,
                                  Duration write_interval = kMinGuardWriteInterval);

// The guard margin is the excess of that guard time over kMinGuardTime. It is added to a stream's
// startup delay and to the least guard time of its joins. `round_trip` is that of the viewer's
// connection to a controller, which includes the backbone.
Duration ComputeGuardMargin(Duration round_trip);

// The margin for a viewer that has stalled with `failed_margin` although no node failed.
Duration RaiseGuardMargin(Duration failed_margin);

// The startup delay to which `margin` is added. An interrupted playback must continue within the
// bound of a failover, so a higher rate builds the first part of its margin, and makes up for
// its handshakes.
Duration ChooseBaseStartupDelay(Duration margin, bool is_interrupted);

}  // namespace wavelength
