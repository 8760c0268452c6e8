#include "controller/driver/audit/audit_recorder.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace wavelength {
namespace {

constexpr size_t kMaxQueuedBatches = 2000;
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kFetchPollInterval = 20ms;
constexpr Duration kWarningInterval = 1min;

// Returns batches from the start of what a source has of one gap, preferring the newest gap.
LogPage FetchMissingBatches(const std::vector<BatchSource>& sources,
                            const std::vector<SequenceRange>& gaps) {
  for (const SequenceRange& gap : std::views::reverse(gaps)) {
    for (const BatchSource& source : sources) {
      Result<LogPage> page = source(gap);
      if (!page) continue;
      std::erase_if(page->batches, [&](const auto& batch) { return batch->sequence() >= gap.end; });
      if (!page->batches.empty()) return std::move(*page);
    }
  }
  return {};
}

template <typename T>
bool IsReady(const std::future<T>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

}  // namespace

AuditRecorder::AuditRecorder(AuditRecorderOptions options, MetricRegistry& metrics)
    : options_(std::move(options)),
      error_counter_(metrics.GetCounter("audit_errors_total",
                                        "Failed writes of the audit archive and trims of the log")),
      missing_gauge_(metrics.GetGauge("audit_missing_batches",
                                      "Batches within the retention that the audit archive lacks")),
      archive_(options_.directory, options_.config),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void AuditRecorder::AddBatch(std::shared_ptr<const pb::LogBatch> batch) {
  const std::lock_guard lock(mutex_);
  if (batch->sequence() != next_sequence_) log_start_sequence_ = batch->sequence();
  next_sequence_ = batch->sequence() + 1;
  if (queue_.size() == kMaxQueuedBatches) return;
  queue_.push_back(std::move(batch));
  ++added_count_;
  queue_changed_.notify_all();
}

const AuditArchive& AuditRecorder::WaitForArchive() {
  std::unique_lock lock(mutex_);
  queue_changed_.wait_for(lock, 1s, [&, count = added_count_] { return recorded_count_ >= count; });
  return archive_;
}

void AuditRecorder::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "audit");
  Instant next_maintenance_time;
  while (!stop.stop_requested()) {
    RecordQueuedBatches(stop);
    const bool has_filled_gap = IsReady(pending_fetch_) && ArchivePage(pending_fetch_.get());
    if (!has_filled_gap && ReadClock() < next_maintenance_time) continue;
    next_maintenance_time = ReadClock() + kMaintenanceInterval;
    archive_.EnforceRetention(ReadUnixTime());
    StartFetch();
    StartTrim();
  }
}

void AuditRecorder::RecordQueuedBatches(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  queue_changed_.wait_for(lock, stop,
                          pending_fetch_.valid() ? kFetchPollInterval : kMaintenanceInterval,
                          [&] { return !queue_.empty(); });
  auto batches = std::exchange(queue_, {});
  untrimmed_.begin = std::max(untrimmed_.begin, log_start_sequence_);
  lock.unlock();
  for (auto& batch : batches) RecordBatch(*std::exchange(batch, nullptr));
  lock.lock();
  recorded_count_ += batches.size();
  queue_changed_.notify_all();
}

void AuditRecorder::RecordBatch(const pb::LogBatch& batch) {
  CheckStatus(archive_.Append(batch));
  untrimmed_.end = batch.sequence() + 1;
  log_size_ += 1_B * batch.ByteSizeLong();
  if (batch.snapshot_start_sequence() != 0) {
    trim_points_.push_back(
        {batch.snapshot_start_sequence(), ReadClock() + options_.trim_delay, log_size_});
  }
}

bool AuditRecorder::ArchivePage(const LogPage& page) {
  return !page.batches.empty() && std::ranges::all_of(page.batches, [&](const auto& batch) {
    return CheckStatus(archive_.Append(*batch));
  });
}

void AuditRecorder::StartFetch() {
  std::vector<SequenceRange> gaps = archive_.ListGaps({0, untrimmed_.end});
  uint64_t missing_count = 0;
  for (const SequenceRange& gap : gaps) missing_count += gap.end - gap.begin;
  missing_gauge_.Set(static_cast<double>(missing_count));
  if (gaps.empty() || pending_fetch_.valid()) return;
  std::vector<BatchSource> sources = options_.peers;
  if (gaps.back().end > untrimmed_.begin) sources.push_back(options_.read_log);
  pending_fetch_ =
      std::async(std::launch::async, FetchMissingBatches, std::move(sources), std::move(gaps));
}

void AuditRecorder::StartTrim() {
  // The trim after the next snapshot makes up for one that failed.
  if (IsReady(pending_trim_)) CheckStatus(pending_trim_.get());
  const Instant now = ReadClock();
  while (trim_points_.size() > 1 && trim_points_[1].due_time <= now) trim_points_.pop_front();
  if (pending_trim_.valid() || trim_points_.empty() || trim_points_[0].due_time > now) return;

  const TrimPoint point = trim_points_[0];
  if (!archive_.ListGaps({untrimmed_.begin, point.sequence}).empty() ||
      !CheckStatus(archive_.Sync())) {
    if (point.log_size - trimmed_size_ <= options_.max_trimmable_size) return;
    spdlog::error("Trimming the log before batch {}, although the audit archive is incomplete",
                  point.sequence);
  }
  trim_points_.pop_front();
  untrimmed_.begin = point.sequence;
  trimmed_size_ = point.log_size;
  pending_trim_ = std::async(std::launch::async, options_.trim_log_before, point.sequence);
}

bool AuditRecorder::CheckStatus(const Status& status) {
  if (status) return true;
  error_counter_.Increment();
  if (const Instant now = ReadClock(); now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::error("Audit archive: {}", status.error().message);
  }
  return false;
}

}  // namespace wavelength
