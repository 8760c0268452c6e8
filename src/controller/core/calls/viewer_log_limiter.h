#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "controller/core/log/log_budget.h"
#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

namespace wavelength {

// Bounds the records that one viewer's calls add to the log, so that they cannot push the others'
// out of the audit archive. Changes and events have separate budgets, which a takeover renews. A
// `quota_key` of 0 has no limit.
class ViewerLogLimiter {
 public:
  using Budget = LogBudget<2000>;
  static constexpr Duration kSummaryInterval = 1min;
  // What an admitted stream may still change once others of its quota have used their budget.
  using StreamBudget = LogBudget<10'000, 32>;

  // The budget of changes grows with `max_streams_per_viewer` beyond its default. A small
  // `archive_size` lowers the bursts.
  ViewerLogLimiter(int max_streams_per_viewer, Bytes archive_size);

  bool CanLogPlay(uint64_t quota_key, Instant now) const;
  bool CanLogChange(uint64_t quota_key, StreamId id, Instant now) const;
  void CountChange(uint64_t quota_key, StreamId id, Instant now);

  // For a refusal or a playback report. If it returns false, a summary will include `record`.
  bool AdmitEvent(uint64_t quota_key, const pb::LogRecord& record, Instant now);
  // Once in each interval: a record for each stream's reports, and each viewer's refusals of one
  // reason.
  std::vector<pb::LogRecord> TakeDueSummaries(Instant now);

 private:
  using BudgetTable = std::unordered_map<uint64_t, Budget>;  // By quota key.

  const int change_budget_multiple_;
  const int burst_size_;
  std::unordered_map<StreamId, StreamBudget> stream_budgets_;
  BudgetTable change_budgets_;
  BudgetTable event_budgets_;
  // By quota key and reason, or by stream ID and "".
  std::map<std::pair<uint64_t, std::string>, pb::LogRecord> summaries_;
  Instant next_summary_time_;
};

}  // namespace wavelength
