#pragma once

#include "base/units.h"

// The safety margins of every schedule. The guard time is how long before its decode time a frame
// has been sent in full.
namespace wavelength {

// Stored schedules are constrained, and change rate, only at multiples of this interval. Between
// two multiples, their guard time can be up to one interval less than stated below.
inline constexpr Duration kScheduleTick = 100ms;

// A stored schedule keeps kFullGuardTime of video or half its buffer, whichever is less, and never
// less than kMinGuardTime.
inline constexpr Duration kMinGuardTime = 500ms;
inline constexpr Duration kFullGuardTime = 4s;

// A stream starts with kMinGuardTime and has kFailoverGuardTime after kGuardRampTime of playback,
// unless its stored schedule keeps less.
inline constexpr Duration kFailoverGuardTime = 2500ms;
inline constexpr Duration kGuardRampTime = 5s;

// Guard time gained per second of video above kFailoverGuardTime.
inline constexpr double kSlowGuardGrowth = 0.1;

// A send schedule keeps at least `guard_time`, which grows once the stream clock has passed
// `growth_clock`.
struct InitialGuard {
  Duration guard_time{};  // 0 if it is unknown.
  Duration growth_clock{};

  bool operator==(const InitialGuard&) const = default;
};

// The guard time of a stream's first frame, which can be most of the first kMinGuardTime of video.
inline constexpr Duration kFirstFrameGuardTime = 300ms;

// A client whose playout clock is late by at most this much does not overflow.
inline constexpr Duration kClockTolerance = 100ms;

// Schedules leave this much of a buffer unused, so that a join can round their offsets up.
inline constexpr Bytes kRoundingMargin = 1_B;

}  // namespace wavelength
