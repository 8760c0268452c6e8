#pragma once

#include "base/result.h"
#include "smoothing/rendition.h"

namespace wavelength {

// Checks what the planner assumes about the keyframes and schedules of a decoded ladder: their
// order, their ranges, and that no schedule exceeds its curve rate. Takes linear time.
Status ValidateLadderValues(RenditionLadder ladder);

}  // namespace wavelength
