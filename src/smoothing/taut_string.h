#pragma once

#include "smoothing/polyline.h"

namespace wavelength {

// The shortest path from `start` to a later `end` that passes on or above each point of `lower` and
// on or below each point of `upper`. Of all such paths it has the least peak rate and the least
// variance. Each of its bends is one of those points. Takes linear time.
//
// Only points strictly between the times of `start` and `end` count. Where both lists have a point
// at one time, the lower one must not be above the upper one.
Polyline ComputeTautString(SchedulePoint start, SchedulePoint end, PolylineView lower,
                           PolylineView upper);

}  // namespace wavelength
