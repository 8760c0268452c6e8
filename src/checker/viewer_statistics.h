#pragma once

#include "checker/history.h"
#include "checker/report.h"

namespace wavelength {

// Computes the decisions, latencies, viewer counts and played video of `report`.
// history.viewer_events must be grouped by viewer.
void ComputeViewerStatistics(const History& history, HistoryReport& report);

}  // namespace wavelength
