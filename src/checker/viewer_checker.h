#pragma once

#include "checker/audit_index.h"

namespace wavelength {

// Checks what each viewer observed against the failures and the audit record (P2 and P4-P7), and
// measures failovers. history.viewer_events must be grouped by viewer.
void CheckViewers(const History& history, const AuditIndex& audit, HistoryReport& report);

}  // namespace wavelength
