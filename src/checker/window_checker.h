#pragma once

#include "checker/history.h"
#include "checker/report.h"

namespace wavelength {

// Checks that the rate and the buffer that the log reserves for each cache window suffice to hold
// every byte of its readers, and of those that have it as a backup, when their schedules send it.
// A window is checked until a capacity drop slows it, and otherwise to the end of its title.
void CheckWindows(const History& history, HistoryReport& report);

}  // namespace wavelength
