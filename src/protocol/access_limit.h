#pragma once

#include "base/units.h"

namespace wavelength {

// A REPORT_SLOW_ACCESS limits its stream's rendition for this long. It outlasts a quiet scene,
// whose writes are too small to show the link's rate. An upgrade that follows is visible within 25
// s, so a viewer has its best rendition within a minute of its link's recovery.
inline constexpr Duration kAccessLimitLifetime = 25s;

}  // namespace wavelength
