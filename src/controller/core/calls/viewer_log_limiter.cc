#include "controller/core/calls/viewer_log_limiter.h"

#include <limits>
#include <ranges>

#include "base/admission_config.h"

namespace wavelength {
namespace {

// A record has about 1 KiB or less, so that a viewer's bursts take a few percent of the archive.
constexpr Bytes kArchiveSizePerToken = 64_KiB;
constexpr int kMinBurstSize = 100;

template <typename T>
T AddSaturating(T first, T second) {
  return first + std::min(second, std::numeric_limits<T>::max() - first);
}

void AddReport(const pb::PlaybackRecord& report, pb::PlaybackRecord& sum) {
  sum.set_startup_us(std::max(sum.startup_us(), report.startup_us()));
  sum.set_stall_count(AddSaturating(sum.stall_count(), report.stall_count()));
  sum.set_stall_us(AddSaturating(sum.stall_us(), report.stall_us()));
}

bool HasBudget(const auto& budgets, uint64_t key, Instant now, int burst_size) {
  const auto budget = budgets.find(key);
  return budget == budgets.end() || budget->second.HasToken(now, burst_size);
}

}  // namespace

ViewerLogLimiter::ViewerLogLimiter(int max_streams_per_viewer, Bytes archive_size)
    : change_budget_multiple_(
          std::max(max_streams_per_viewer / AdmissionConfig().max_streams_per_viewer, 1)),
      burst_size_(
          static_cast<int>(std::clamp<int64_t>(archive_size.count() / kArchiveSizePerToken.count(),
                                               kMinBurstSize, Budget::kBurstSize))) {}

bool ViewerLogLimiter::CanLogPlay(uint64_t quota_key, Instant now) const {
  return HasBudget(change_budgets_, quota_key, now, burst_size_);
}

bool ViewerLogLimiter::CanLogChange(uint64_t quota_key, StreamId id, Instant now) const {
  return CanLogPlay(quota_key, now) ||
         HasBudget(stream_budgets_, id, now, StreamBudget::kBurstSize);
}

void ViewerLogLimiter::CountChange(uint64_t quota_key, StreamId id, Instant now) {
  if (!CanLogPlay(quota_key, now)) return stream_budgets_[id].TakeToken(now);
  if (quota_key != 0) change_budgets_[quota_key].TakeToken(now, change_budget_multiple_);
}

bool ViewerLogLimiter::AdmitEvent(uint64_t quota_key, const pb::LogRecord& record, Instant now) {
  if (HasBudget(event_budgets_, quota_key, now, burst_size_)) {
    if (quota_key != 0) event_budgets_[quota_key].TakeToken(now);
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
  const auto is_full = [now](const auto& budget) { return budget.second.IsFull(now); };
  std::erase_if(change_budgets_, is_full);
  std::erase_if(stream_budgets_, is_full);
  std::erase_if(event_budgets_, is_full);
  const auto records = std::views::values(summaries_);
  std::vector<pb::LogRecord> due_summaries(records.begin(), records.end());
  summaries_.clear();
  return due_summaries;
}

}  // namespace wavelength
