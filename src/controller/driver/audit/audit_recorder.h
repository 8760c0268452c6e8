#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "controller/driver/audit/audit_archive.h"
#include "net/metrics.h"
#include "protocol/log_page.h"

namespace wavelength {

// Reads a page of the first batches that it has of `range`; it may continue past the end. Blocks.
using BatchSource = std::function<Result<LogPage>(SequenceRange range)>;

struct AuditRecorderOptions {
  std::filesystem::path directory;
  AuditConfig config;
  std::vector<BatchSource> peers;  // The archives of the shard's other controllers.
  BatchSource read_log;
  std::function<Status(uint64_t sequence)> trim_log_before;
  // The time that the shard's other controllers get to read a batch before it is trimmed.
  Duration trim_delay = 3s;
  // Past this size, the log is trimmed even if the archive lacks batches, as on a full disk:
  // a full store would stop all admissions.
  Bytes max_trimmable_size = 256_MiB;
};

// Keeps the archive complete and the log short, on a thread of its own: archives each batch, fills
// gaps, enforces the retention, and trims what a snapshot has replaced. Thread-safe.
class AuditRecorder {
 public:
  AuditRecorder(AuditRecorderOptions options, MetricRegistry& metrics);

  // Takes each batch that is in the log, in order. Never blocks. If the queue is full, the batch
  // becomes a gap.
  void AddBatch(std::shared_ptr<const pb::LogBatch> batch);

  // Waits briefly for the batches added so far, so that a query sees them.
  const AuditArchive& WaitForArchive();

 private:
  struct TrimPoint {
    uint64_t sequence = 0;
    Instant due_time;
    Bytes log_size;  // The value of log_size_ when the snapshot was complete.
  };

  void Run(const std::stop_token& stop);
  void RecordQueuedBatches(const std::stop_token& stop);
  void RecordBatch(const pb::LogBatch& batch);
  // Returns true if the page has batches and all were archived.
  bool ArchivePage(const LogPage& page);
  // Both run in the background, so that an unreachable node does not delay recording.
  void StartFetch();
  void StartTrim();
  bool CheckStatus(const Status& status);

  const AuditRecorderOptions options_;
  prometheus::Counter& error_counter_;
  prometheus::Gauge& missing_gauge_;
  AuditArchive archive_;

  // Used only by thread_.
  SequenceRange untrimmed_{0, 0};  // The recorded batches that are still in the log.
  Bytes log_size_;                 // Of all recorded batches.
  Bytes trimmed_size_;
  std::deque<TrimPoint> trim_points_;
  Instant next_warning_time_;
  std::future<LogPage> pending_fetch_;
  std::future<Status> pending_trim_;

  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::vector<std::shared_ptr<const pb::LogBatch>> queue_;
  uint64_t next_sequence_ = 0;
  uint64_t log_start_sequence_ = 0;  // Earlier batches were trimmed before AddBatch got them.
  uint64_t added_count_ = 0;
  uint64_t recorded_count_ = 0;
  std::jthread thread_;
};

}  // namespace wavelength
