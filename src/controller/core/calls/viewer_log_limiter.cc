#include "controller/core/calls/viewer_log_limiter.h"

#include <limits>
#include <ranges>

namespace wavelength {
namespace {

template <typename T>
T AddSaturating(T first, T second) {
  return first + std::min(second, std::numeric_limits<T>::max() - first);
}

void AddReport(const pb::PlaybackRecord& report, pb::PlaybackRecord& sum) {
  sum.set_startup_us(std::max(sum.startup_us(), report.startup_us()));
  sum.set_stall_count(AddSaturating(sum.stall_count(), report.stall_count()));
  sum.set_stall_us(AddSaturating(sum.stall_us(), report.stall_us()));
}

}  // namespace

bool ViewerLogLimiter::HasBudget(const BudgetTable& budgets, uint64_t quota_key, Instant now) {
  const auto budget = budgets.find(quota_key);
  return budget == budgets.end() || budget->second.HasToken(now);
}

void ViewerLogLimiter::ChargeBudget(BudgetTable& budgets, uint64_t quota_key, Instant now) {
  if (quota_key != 0) budgets[quota_key].TakeToken(now);
}

bool ViewerLogLimiter::CanLogChange(uint64_t quota_key, Instant now) const {
  return HasBudget(change_budgets_, quota_key, now);
}

void ViewerLogLimiter::CountChange(uint64_t quota_key, Instant now) {
  ChargeBudget(change_budgets_, quota_key, now);
}

bool ViewerLogLimiter::AdmitEvent(uint64_t quota_key, const pb::LogRecord& record, Instant now) {
  if (HasBudget(event_budgets_, quota_key, now)) {
    ChargeBudget(event_budgets_, quota_key, now);
    return true;
  }
  const uint64_t subject = record.has_playback() ? record.playback().stream_id() : quota_key;
  const auto [entry, is_new] = summaries_.try_emplace({subject, record.refusal().reason()}, record);
  if (is_new) return false;
  pb::LogRecord& summary = entry->second;
  if (record.has_playback()) {
    AddReport(record.playback(), *summary.mutable_playback());
  } else {
    summary.mutable_refusal()->set_repeat_count(summary.refusal().repeat_count() + 1);
  }
  return false;
}

std::vector<pb::LogRecord> ViewerLogLimiter::TakeDueSummaries(Instant now) {
  if (now < next_summary_time_) return {};
  next_summary_time_ = now + kSummaryInterval;
  for (BudgetTable* budgets : {&change_budgets_, &event_budgets_}) {
    std::erase_if(*budgets, [now](const auto& budget) { return budget.second.IsFull(now); });
  }
  const auto records = std::views::values(summaries_);
  std::vector<pb::LogRecord> due_summaries(records.begin(), records.end());
  summaries_.clear();
  return due_summaries;
}

}  // namespace wavelength
