#pragma once

#include "checker/history.h"
#include "checker/report.h"

namespace wavelength {

// Replays the logged reservations and capacities. Checks that each admission fits (P1), and that
// each overcommitment after a shaper change is detected and cleared in time (P3).
void CheckCapacity(const History& history, HistoryReport& report);

}  // namespace wavelength
