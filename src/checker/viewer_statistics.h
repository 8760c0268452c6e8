#pragma once

#include "checker/audit_index.h"

namespace wavelength {

// Computes the decisions, latencies, viewer counts and played video of `report`.
// history.viewer_events must be grouped by viewer.
void ComputeViewerStatistics(const History& history, const AuditIndex& audit,
                             HistoryReport& report);

}  // namespace wavelength
