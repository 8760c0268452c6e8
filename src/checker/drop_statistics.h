#pragma once

#include "checker/audit_index.h"

namespace wavelength {

// Compares the response to each capacity drop with the least that was required, and times the
// recovery. Requires report.link_rates, and viewer events that are grouped by viewer.
void ComputeDropStatistics(const History& history, const AuditIndex& audit, HistoryReport& report);

}  // namespace wavelength
