#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "controller/driver/audit/log_trimmer.h"
#include "net/metrics.h"

namespace wavelength {

struct AuditRecorderOptions {
  std::filesystem::path directory;
  AuditConfig config;
  std::vector<AuditPeer> peers;
  AuditLog log;
  // The time that the shard's other controllers get to read a snapshot before replay starts at it.
  Duration trim_delay = 3s;
  Duration max_query_delay = 1s;  // How long a query waits for the archive to catch up.
};

// Keeps the archive complete and the log short, on a thread of its own: archives each batch, fills
// gaps, enforces the retention, and trims what a snapshot has replaced. See
// journal/audit-durability.md. Thread-safe.
class AuditRecorder {
 public:
  AuditRecorder(AuditRecorderOptions options, MetricRegistry& metrics);

  // Takes batches that are in the log, in order. Never blocks. If the queue is full, the batch
  // becomes a gap.
  void AddBatch(std::shared_ptr<const pb::LogBatch> batch);

  // Waits briefly for the batches added so far, so that a query sees them. It may lack others.
  const AuditArchive& WaitForArchive();
  const AuditArchive& archive() const { return archive_; }
  // The first batch from `sequence` on that the archive lacks, and that the store or another
  // controller may have.
  uint64_t FindCompleteEnd(uint64_t sequence) const;
  // Waits briefly until that is past the end of the log as of this call, or returns kUnavailable.
  Status WaitUntilComplete(uint64_t sequence);

  ArchiveState GetState() const;

  // Fails while another controller's disk may have the only copy of some batches. For a leader,
  // which serves viewers without them, it fails only while they arrive and another controller
  // answers. Never blocks.
  Status CheckComplete(bool is_leader) const;

 private:
  struct Snapshot {
    uint64_t sequence = 0;
    Instant due_time;
  };

  struct FetchResult {
    LogPage page;
    std::vector<SequenceRange> lost_gaps;  // Every source has answered, and none has their batches.
    uint64_t peers_first_retained_sequence = 0;
    bool has_peer_reply = false;
  };

  // The last of `sources` is the store, and the others are peers.
  static FetchResult FetchMissingBatches(const std::vector<BatchSource>& sources,
                                         const std::vector<SequenceRange>& gaps);

  void Run(const std::stop_token& stop);
  // Returns once a batch has arrived and the archive is that of its log, or on a stop.
  void WaitForLogId(const std::stop_token& stop);
  void RecordQueuedBatches(const std::stop_token& stop);
  // Returns true if the result has batches and all were archived.
  bool HandleFetchResult(const FetchResult& result);
  // Both run in the background, so that an unreachable node does not delay recording.
  void StartFetch();  // Also advances the compaction.
  void StartTrim();
  // Finishes the compaction in the background if it is ready, and starts the next.
  void AdvanceCompaction();
  void SyncArchive();
  bool CheckStatus(const Status& status);
  std::vector<SequenceRange> ListUnfetchedGaps(uint64_t sequence) const;  // Requires the mutex.
  Status WaitForLogEnd(Instant deadline);
  Status WaitForPeersLogEnd(const Error& store_error);
  Status WaitForSequence(uint64_t end_sequence, Instant deadline);

  const AuditRecorderOptions options_;
  prometheus::Counter& error_counter_;
  prometheus::Counter& forced_trim_counter_;
  prometheus::Gauge& missing_gauge_;
  AuditArchive archive_;

  // Used only by thread_.
  std::deque<Snapshot> recent_snapshots_;  // Those that are not due yet.
  uint64_t snapshot_sequence_ = 0;         // Of the newest that is due.
  uint64_t trimming_sequence_ = 0;         // The snapshot of the last trim that was started.
  uint64_t replay_start_sequence_ = 0;     // The last that the store has confirmed.
  uint64_t trimmed_sequence_ = 0;
  Duration stop_expiry_{};  // The ledger time until which the last numbered stop refuses plays.
  Duration ledger_time_{};  // Of the last batch.
  Instant next_warning_time_;
  Instant next_lost_gap_fetch_time_;
  std::future<FetchResult> pending_fetch_;
  std::future<Result<TrimOutcome>> pending_trim_;
  std::shared_ptr<const AuditSegment> compacting_segment_;
  std::future<Result<std::string>> pending_compaction_;

  // Only thread_ modifies these. The count omits lost batches, and is -1 until it is known.
  std::atomic<int64_t> unfetched_batch_count_ = -1;
  std::atomic<bool> is_fetch_advancing_ = false;

  mutable std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::vector<std::shared_ptr<const pb::LogBatch>> queue_;
  uint64_t added_end_sequence_ = 0;
  // Only thread_ modifies these. The archive has each batch before state_.end_sequence or a gap.
  ArchiveState state_;
  std::vector<SequenceRange> lost_gaps_;
  std::jthread thread_;
};

}  // namespace wavelength
