#pragma once

#include "base/units.h"

// How a viewer's network path lengthens its startup. The guard margin is added to a stream's
// startup delay and to the least guard time of its joins; see journal/lossy-access-paths.md.
namespace wavelength {

// The margin for a viewer whose connection to a controller has `round_trip`.
Duration ComputeGuardMargin(Duration round_trip);

// The margin for a viewer that has stalled with `failed_margin` although no node failed.
Duration RaiseGuardMargin(Duration failed_margin);

// The startup delay to which `margin` is added. An interrupted playback must continue within the
// bound of a failover, so it builds the first part of its margin by a higher rate instead.
Duration ChooseBaseStartupDelay(Duration margin, bool is_interrupted);

}  // namespace wavelength
