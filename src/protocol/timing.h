#pragma once

#include "base/units.h"

// Time limits that more than one role relies on.
namespace wavelength {

// A reservation covers a stream whose clock is at most this much later than planned.
inline constexpr Duration kStartTolerance = 500ms;

// The bursts of starts take a link at most this long, beyond what its unreserved rate has carried.
inline constexpr Duration kMaxBurstBacklogTime = 150ms;

// A client rejects a relay's clock if its own could lead that by more than this and a round trip.
inline constexpr Duration kMaxClientClockLead = 300ms;

// A relay writes to a playing viewer at least this often, unless it has kAmpleBufferTime.
inline constexpr Duration kMaxWriteInterval = 500ms;

// A client that receives nothing for this long asks a controller for another relay.
inline constexpr Duration kRelaySilenceTimeout = 1200ms;

// These replace the two limits above for a viewer that holds kAmpleBufferTime of video after a
// write. Most of a relay's CPU time is proportional to the number of writes.
inline constexpr Duration kAmpleBufferTime = 2500ms;
inline constexpr Duration kAmpleBufferWriteInterval = 1s;
inline constexpr Duration kAmpleBufferSilenceTimeout = 1500ms;

// After a relay's failure, a viewer gets its next frame within this time (P5).
inline constexpr Duration kMaxFailoverTime = 3s;

// A client without a media connection sends a heartbeat this often.
inline constexpr Duration kViewerHeartbeatInterval = 3s;

// A node that neither the controller nor a data peer has seen for this long is down.
inline constexpr Duration kNodeDownTimeout = 2s;

// A relay disconnects a viewer whose host acknowledges nothing for this long.
inline constexpr Duration kViewerSilenceTimeout = 3800ms;

// A data node reports a peer as reachable for this long after it has heard that peer.
inline constexpr Duration kPeerActivityWindow = 2s;

// A controller releases a stream that has had no connection and no call for this long.
inline constexpr Duration kVanishTimeout = 9s;

}  // namespace wavelength
