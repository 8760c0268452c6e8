#pragma once

#include "base/units.h"

namespace wavelength {

// The ledger times of a node and of its leader differ by more than this only if the leader's has
// stood still during an outage, or their clocks have drifted apart.
inline constexpr Duration kMaxLedgerTimeError = 3s;

}  // namespace wavelength
