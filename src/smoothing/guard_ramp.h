#pragma once

#include "smoothing/guard_time.h"
#include "smoothing/polyline.h"

namespace wavelength {

// How a stream's guard time grows while it joins a stored schedule.
struct GuardRamp {
  Duration playout_time{};            // When the ramp starts.
  Duration first_frame_guard_time{};  // Of the frame at playout_time.
  Duration initial_guard_time{};      // The video buffered at playout_time; at most the target.
  Duration growth_start_time{};       // Frames before this time keep the initial guard time.
  Duration target_guard_time{};
  Bytes max_guard_size;  // Limits the guard time above kMinGuardTime.
};

// Returns the bytes that must have been sent by each time from ramp.playout_time, given an upper
// bound of the bytes decoded.
Polyline ApplyGuardRamp(const Polyline& decoded, const GuardRamp& ramp);

// The guard time of the bytes that such a ramp sends at `clock`, if the client's buffer permits it.
Duration EvaluateGuardRamp(InitialGuard initial_guard, Duration clock);

}  // namespace wavelength
