#include "checker/checker.h"

#include "checker/audit_index.h"
#include "checker/capacity_checker.h"
#include "checker/drop_statistics.h"
#include "checker/viewer_checker.h"
#include "checker/viewer_statistics.h"
#include "checker/window_checker.h"

namespace wavelength {

HistoryReport CheckHistory(History history) {
  std::ranges::stable_sort(history.viewer_events, {}, &ViewerEvent::viewer);
  HistoryReport report;
  const AuditIndex audit = IndexAuditRecord(history, report);
  CheckViewers(history, audit, report);
  ComputeViewerStatistics(history, audit, report);
  CheckCapacity(history, report);
  CheckWindows(history, report);
  ComputeDropStatistics(history, audit, report);
  return report;
}

}  // namespace wavelength
