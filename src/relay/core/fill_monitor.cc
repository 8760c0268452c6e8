#include "relay/core/fill_monitor.h"

#include <algorithm>

#include "protocol/timing.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// A fill recovers any further lag only from idle capacity. After a long outage its overdue reads
// would otherwise precede those of every viewer of its origin.
constexpr Duration kMaxUrgentLag = 1s;
// The planner allows a fill this much time beyond the progress that it knows.
constexpr Duration kReportInterval = kStartTolerance;

}  // namespace

void FillMonitor::UpdateLag(Duration clock) {
  const Duration lag = clock - plan_.fetch_schedule.GetTime(window_.fetched_offset());
  delay_ = lag <= kMaxWriteInterval ? 0us : std::max(delay_, lag - kMaxUrgentLag);
}

Instant FillMonitor::GetDeadline(Bytes offset, Duration clock, Instant now) const {
  const Instant deadline = now + (plan_.fetch_schedule.GetTime(offset) - clock) + kMinGuardTime;
  if (!window_.HasUnmetCacheDemand()) return deadline + delay_;
  return std::max(deadline, now + kMinGuardTime - kMaxUrgentLag);
}

bool FillMonitor::TakeReport(Instant now) {
  if (now < report_time_) return false;
  const bool is_complete = window_.fetched_offset() >= plan_.end_offset;
  report_time_ = is_complete ? Instant::max() : now + kReportInterval;
  return true;
}

}  // namespace wavelength
