#include "controller/driver/status/log_statistics.h"

#include "protocol/api_codec.h"

namespace wavelength {
namespace {

// Streams can leave a node before it counts as failing. This is longer than that delay.
constexpr Duration kChangeRetention = 10s;

void AddViewer(const auto& record, int64_t unix_time_us, pb::AffectedViewers& viewers) {
  pb::AffectedViewer& entry = (*viewers.mutable_by_stream())[record.stream_id()];
  entry.set_viewer(record.viewer());
  entry.set_unix_time_us(unix_time_us);
}

void EraseViewersBefore(Duration unix_time, pb::AffectedViewers& viewers) {
  auto& entries = *viewers.mutable_by_stream();
  for (auto entry = entries.begin(); entry != entries.end();) {
    entry = Duration(entry->second.unix_time_us()) < unix_time ? entries.erase(entry) : ++entry;
  }
}

// Returns the size of `source`.
int64_t CopyViewers(const pb::AffectedViewers& source, size_t max_count,
                    pb::AffectedViewers& target) {
  const auto& entries = source.by_stream();
  const auto count = static_cast<ptrdiff_t>(std::min(max_count, entries.size()));
  target.mutable_by_stream()->insert(entries.begin(), std::next(entries.begin(), count));
  return std::ssize(entries);
}

// A request that times out was counted when it was queued, and a cache fill has no viewer.
bool IsForcedChange(const pb::StreamRecord& record) {
  return !record.resource().empty() && record.cause() != pb::CAUSE_QUEUE_TIMEOUT &&
         record.reservation().fill_rate_bps() == 0;
}

}  // namespace

LogStatistics::LogStatistics(MetricRegistry& metrics,
                             const std::optional<pb::LogSummary>& saved_summary)
    : metrics_(metrics),
      stall_counter_(metrics.GetCounter("viewer_stalls_total", "Stalls that clients reported")),
      stall_time_counter_(metrics.GetCounter("viewer_stall_seconds_total",
                                             "Duration of the stalls that clients reported")) {
  for (int cause = 0; cause < pb::ChangeCause_ARRAYSIZE; ++cause) {
    change_counters_.push_back(
        &metrics.GetCounter("stream_changes_total", "Logged changes of streams",
                            {{"cause", GetCauseName(static_cast<pb::ChangeCause>(cause))}}));
  }
  summary_.set_first_sequence(UINT64_MAX);
  if (!saved_summary) return;
  summary_ = *saved_summary;
  summary_.clear_changed_viewers();
  // A controller that has kept running also has the viewers, so its summary must be preferred.
  summary_.set_first_sequence(summary_.first_sequence() + 1);
  last_change_sequence_ = summary_.last_sequence();
  is_restored_ = true;
}

void LogStatistics::HandleBatch(const pb::LogBatch& batch) {
  const bool is_replayed = Duration(batch.unix_time_us()) < start_time_;
  const std::lock_guard lock(mutex_);
  AlignSummary(batch);
  const bool is_summarized = batch.sequence() <= summary_.last_sequence();
  for (const pb::LogRecord& record : batch.records()) {
    if (record.is_snapshot()) continue;
    if (!is_replayed) CountRecord(record);
    if (is_summarized && (!is_restored_ || record.has_refusal())) continue;
    if (SummarizeRecord(record, batch.unix_time_us()))
      last_change_sequence_ = std::max(last_change_sequence_, batch.sequence());
  }
  if (is_summarized) return;
  summary_.set_first_sequence(std::min(summary_.first_sequence(), batch.sequence()));
  summary_.set_last_sequence(batch.sequence());
  summary_.set_last_unix_time_us(batch.unix_time_us());
}

void LogStatistics::AlignSummary(const pb::LogBatch& batch) {
  const uint64_t last_sequence = summary_.last_sequence();
  if (last_sequence == 0) return;
  if (batch.sequence() > last_sequence) {
    // A summary that has missed fewer batches then starts earlier, and replaces this one.
    summary_.set_first_sequence(summary_.first_sequence() + batch.sequence() - last_sequence - 1);
  } else if (summary_.last_unix_time_us() != 0 &&  // Release 0.2.0 stored none.
             batch.unix_time_us() > summary_.last_unix_time_us()) {
    summary_.Clear();
    summary_.set_first_sequence(UINT64_MAX);
    last_change_sequence_ = 0;
  }
}

void LogStatistics::CountRecord(const pb::LogRecord& record) {
  if (record.has_refusal()) {
    const pb::RefusalRecord& refusal = record.refusal();
    GetLabeledCounter("refusals_total", "Logged refusals of play requests",
                      {{"reason", refusal.reason()}, {"resource", refusal.resource()}})
        .Increment(1.0 + refusal.repeat_count());
  } else if (record.has_playback()) {
    stall_counter_.Increment(record.playback().stall_count());
    stall_time_counter_.Increment(ToSeconds(Duration(record.playback().stall_us())));
  } else if (record.has_stream() && pb::ChangeCause_IsValid(record.stream().cause())) {
    change_counters_[record.stream().cause()]->Increment();
    if (record.stream().plan_option().empty()) return;
    GetLabeledCounter("plan_options_total", "Logged changes of streams by the planner's option",
                      {{"option", record.stream().plan_option()}})
        .Increment();
  }
}

// The counters' label names differ, so the labels identify one.
prometheus::Counter& LogStatistics::GetLabeledCounter(const char* name, const char* help,
                                                      const MetricRegistry::Labels& labels) {
  prometheus::Counter*& counter = labeled_counters_[labels];
  if (!counter) counter = &metrics_.GetCounter(name, help, labels);
  return *counter;
}

bool LogStatistics::SummarizeRecord(const pb::LogRecord& record, int64_t unix_time_us) {
  if (record.has_refusal()) {
    auto& refusals = (*summary_.mutable_refusals_by_reason())[record.refusal().reason()];
    (*refusals.mutable_counts_by_resource())[record.refusal().resource()] +=
        1 + record.refusal().repeat_count();
  } else if (record.has_stream() && IsForcedChange(record.stream())) {
    AddViewer(record.stream(), unix_time_us,
              (*summary_.mutable_changed_viewers())[record.stream().resource()]);
  } else if (record.has_playback() && record.playback().stall_count() > 0) {
    AddViewer(record.playback(), unix_time_us, *summary_.mutable_stalled_viewers());
  } else {
    return false;
  }
  return true;
}

void LogStatistics::ExpireViewers(const std::set<std::string>& failing_resources,
                                  Duration unix_time) {
  const std::lock_guard lock(mutex_);
  EraseViewersBefore(unix_time - kStallWindow, *summary_.mutable_stalled_viewers());
  auto& lists = *summary_.mutable_changed_viewers();
  for (auto list = lists.begin(); list != lists.end();) {
    if (!failing_resources.contains(list->first)) {
      EraseViewersBefore(unix_time - kChangeRetention, list->second);
    }
    list = list->second.by_stream().empty() ? lists.erase(list) : ++list;
  }
}

void LogStatistics::AdoptSummary(const pb::LogSummary& summary) {
  const std::lock_guard lock(mutex_);
  if (summary.first_sequence() >= summary_.first_sequence() ||
      summary.last_sequence() < last_change_sequence_) {
    return;
  }
  summary_ = summary;
  is_restored_ = false;
  last_change_sequence_ = summary.last_sequence();
}

LogStatistics::Snapshot LogStatistics::TakeSnapshot(size_t max_viewer_count) const {
  Snapshot snapshot;
  pb::LogSummary& summary = snapshot.summary;
  const std::lock_guard lock(mutex_);
  summary.set_first_sequence(summary_.first_sequence());
  summary.set_last_sequence(summary_.last_sequence());
  summary.set_last_unix_time_us(summary_.last_unix_time_us());
  *summary.mutable_refusals_by_reason() = summary_.refusals_by_reason();
  snapshot.stalled_viewer_count =
      CopyViewers(summary_.stalled_viewers(), max_viewer_count, *summary.mutable_stalled_viewers());
  for (const auto& [resource, viewers] : summary_.changed_viewers()) {
    snapshot.changed_viewer_counts[resource] =
        CopyViewers(viewers, max_viewer_count, (*summary.mutable_changed_viewers())[resource]);
  }
  return snapshot;
}

std::vector<uint64_t> LogStatistics::ListChangedStreams(const std::string& resource) const {
  std::vector<uint64_t> ids;
  const std::lock_guard lock(mutex_);
  const auto viewers = summary_.changed_viewers().find(resource);
  if (viewers == summary_.changed_viewers().end()) return ids;
  for (const auto& [id, viewer] : viewers->second.by_stream()) ids.push_back(id);
  return ids;
}

uint64_t LogStatistics::GetFirstSequence() const {
  const std::lock_guard lock(mutex_);
  return summary_.first_sequence();
}

}  // namespace wavelength
