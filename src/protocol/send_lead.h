#pragma once

#include <algorithm>

#include "base/units.h"

namespace wavelength {

// The offset up to which a relay may send when its schedule is at `scheduled_offset`. See
// pb::StreamPlan for `lead_end_offset`.
inline Bytes AddSendLead(Bytes scheduled_offset, Bytes lead_end_offset) {
  return scheduled_offset + std::max(lead_end_offset - scheduled_offset, 0_B) / 2;
}

}  // namespace wavelength
