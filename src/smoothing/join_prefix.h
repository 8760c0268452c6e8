#pragma once

#include <optional>

#include "smoothing/frame_index.h"
#include "smoothing/hop_schedule.h"

// The steps that the joins of both hops share. They ignore the prefix of their HopSchedule.
namespace wavelength {

// A prefix need not meet the stored schedule sooner than this, which lets the guard ramp finish.
inline constexpr Duration kMinJoinDuration = 20s;

// The stored point at which a prefix ends at the latest: the first one that is later and higher
// than `minimum`, that `max_rate` reaches from there, and after which the rate falls. The schedule
// touches its underflow envelope there, so any schedule with the full guard time must be at least
// as far. Empty if there is none.
std::optional<SchedulePoint> FindMeetingPoint(const HopSchedule& hop, SchedulePoint minimum,
                                              std::optional<Rate> max_rate = std::nullopt);

// Ends `lower` at `meeting_point`, or without one, where it first reaches its last offset.
void TruncateLowerBound(Polyline& lower, std::optional<SchedulePoint> meeting_point);

// The taut string from `start` to the end of `lower`. Its last segments are omitted if they are
// those of the stored schedule.
Polyline ComputePrefix(const HopSchedule& hop, SchedulePoint start, PolylineView lower,
                       PolylineView upper);

// How far the bounds of a prefix must extend.
inline Duration GetJoinHorizon(std::optional<SchedulePoint> meeting_point) {
  return meeting_point ? meeting_point->time : kMaxTitleDuration;
}

}  // namespace wavelength
