#pragma once

#include <deque>
#include <functional>

#include "base/result.h"
#include "controller/core/connectivity.h"
#include "controller/core/leader_context.h"
#include "controller/core/log/log_budget.h"

namespace wavelength {

// Each version only adds fields and kinds of records, so an earlier batch needs no conversion.
inline constexpr uint32_t kLogFormatVersion = 4;
// Between a standby's reads.
inline constexpr Duration kLogPollInterval = 25ms;

struct LogPosition {
  uint64_t sequence = 0;
  uint64_t epoch = 0;
};

void WriteBatchHeader(const ControllerOptions& options, LogPosition position,
                      LedgerTime ledger_time, Duration unix_time, pb::LogBatch& batch);

// Group commit: records collect in a batch while the previous batch is being appended.
class LogWriter {
 public:
  using Callback = std::function<void()>;

  LogWriter(LeaderContext& context, uint64_t last_sequence);

  // Callbacks run in the order of their records, once those are durable.
  void Append(pb::LogRecord record, Callback on_durable = nullptr);
  // The same for a record that `write` fills in, which saves its allocations and a copy.
  // With `joins_previous`, it shares the batch of the record that was just appended.
  void AppendInPlace(auto write, Callback on_durable = nullptr, bool joins_previous = false) {
    QueuedBatch& open = joins_previous ? batches_.back() : GetOpenBatch();
    pb::LogRecord& record = *open.batch->add_records();
    write(record);
    open.byte_count += record.ByteSizeLong();
    if (on_durable && record.has_stream()) open.stream_ids.push_back(record.stream().stream_id());
    if (on_durable) open.callbacks.push_back(std::move(on_durable));
    ++entry_count_;
  }
  // Runs `on_durable` after the next append, which proves that this controller is still the leader.
  void AppendBarrier(Callback on_durable);
  // Opens a batch that starts a snapshot, and returns its sequence number.
  uint64_t StartSnapshot();
  void FinishSnapshot(uint64_t start_sequence);

  // Whether the next Flush can seal a batch, so that a record appended now does not wait.
  bool CanSealBatch() const;
  // Starts an append if none is pending and there is a record, a barrier or a heartbeat to write.
  void Flush(size_t reachable_node_count, Connectivity connectivity, Duration unix_time);
  // `status` is not a conflict. Returns the batch if it is durable, or null.
  std::shared_ptr<const pb::LogBatch> HandleAppendResult(const Status& status);

  // True while one append has been pending for so long, or the queue is so long, that callers
  // should get a refusal. The leader then adds no record but the results of earlier work.
  bool IsStalled() const;
  bool HasBacklog() const { return batches_.size() > 2; }
  bool is_append_pending() const { return is_append_pending_; }
  // The number of batches and records since the last snapshot of an earlier leader.
  int64_t entry_count() const { return entry_count_; }

 private:
  // Another thread frees the batch, and an arena makes that a few allocations.
  static std::shared_ptr<pb::LogBatch> MakeArenaBatch();

  struct QueuedBatch {
    std::shared_ptr<pb::LogBatch> batch = MakeArenaBatch();
    size_t byte_count = 0;
    std::vector<Callback> callbacks;
    std::vector<StreamId> stream_ids;  // Those that the callbacks will use.
    bool is_sealed = false;
  };

  QueuedBatch& GetOpenBatch();
  void OpenClaimWindow(const pb::LogBatch& durable_batch);

  LeaderContext& context_;
  uint64_t last_sequence_;
  std::deque<QueuedBatch> batches_;  // Only the first can be sealed.
  bool is_append_pending_ = false;
  Instant sealed_at_;
  Instant next_append_time_;
  Instant next_claim_window_time_;
  int64_t entry_count_;
  LogBudget<50> barrier_budget_;  // For batches that only barriers need.
};

}  // namespace wavelength
