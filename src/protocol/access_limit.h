#pragma once

#include <string_view>

#include "base/units.h"

namespace wavelength {

// A REPORT_SLOW_ACCESS limits its stream's rendition for this long. It outlasts a quiet scene,
// whose writes are too small to show the link's rate. An upgrade that follows is visible within 25
// s, so a viewer has its best rendition within a minute of its link's recovery.
inline constexpr Duration kAccessLimitLifetime = 25s;

// After it reports a backlog, a relay writes nothing for this long or until the next plan. So a
// prompt downgrade can switch at any keyframe after the sent offset. The socket holds more than
// that.
inline constexpr Duration kAccessReportHoldTime = 200ms;

// The plan_option of a downgrade for such a limit.
inline constexpr std::string_view kSlowAccessPlanOption = "slow_access_link";

}  // namespace wavelength
