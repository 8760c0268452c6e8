#pragma once

#include "checker/history.h"
#include "checker/report.h"

namespace wavelength {

// Checks promises P1-P7 against a history, and computes its statistics. Pure. It takes the history
// by value because it reorders the viewer events.
HistoryReport CheckHistory(History history);

}  // namespace wavelength
