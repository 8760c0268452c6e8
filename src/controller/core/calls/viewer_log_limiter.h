#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "controller/core/log/log_budget.h"
#include "protocol/log.pb.h"

namespace wavelength {

// Bounds the records that one viewer's calls add to the log, so that they cannot push the others'
// out of the audit archive. Changes and events have separate budgets, which a takeover renews. A
// `quota_key` of 0 has no limit.
class ViewerLogLimiter {
 public:
  using Budget = LogBudget<2000>;
  static constexpr Duration kSummaryInterval = 1min;

  bool CanLogChange(uint64_t quota_key, Instant now) const;
  void CountChange(uint64_t quota_key, Instant now);

  // For a refusal or a playback report. If it returns false, a summary will include `record`.
  bool AdmitEvent(uint64_t quota_key, const pb::LogRecord& record, Instant now);
  // Once in each interval: a record for each stream's reports, and each viewer's refusals of one
  // reason.
  std::vector<pb::LogRecord> TakeDueSummaries(Instant now);

 private:
  using BudgetTable = std::unordered_map<uint64_t, Budget>;  // By quota key.

  static bool HasBudget(const BudgetTable& budgets, uint64_t quota_key, Instant now);
  static void ChargeBudget(BudgetTable& budgets, uint64_t quota_key, Instant now);

  BudgetTable change_budgets_;
  BudgetTable event_budgets_;
  // By quota key and reason, or by stream ID and "".
  std::map<std::pair<uint64_t, std::string>, pb::LogRecord> summaries_;
  Instant next_summary_time_;
};

}  // namespace wavelength
