#pragma once

#include "base/units.h"

namespace wavelength {

// The ledger times of a node and of its leader differ by more than this only if the leader's has
// stood still during an outage, or their clocks have drifted apart.
inline constexpr Duration kMaxLedgerTimeError = 3s;
// A jump of the ledger time shifts the reservations of running streams. This is half of the
// kStartTolerance that they include.
inline constexpr Duration kMaxLedgerTimeJump = 250ms;

}  // namespace wavelength
