#include "controller/core/log/log_writer.h"

namespace wavelength {
namespace {

constexpr size_t kTargetBatchBytes = size_t{512} << 10;
constexpr size_t kMaxQueuedBatchCount = 64;
constexpr Duration kLogHeartbeatInterval = 100ms;
constexpr Duration kAppendRetryInterval = 20ms;
// Longer than an election in the store, so that requests wait through one.
constexpr Duration kStallTimeout = 1200ms;
constexpr Duration kClaimWindowInterval = 1s;

}  // namespace

void WriteBatchHeader(const ControllerOptions& options, LogPosition position,
                      LedgerTime ledger_time, Duration unix_time, pb::LogBatch& batch) {
  batch.set_format_version(kLogFormatVersion);
  batch.set_shard(options.shard);
  batch.set_leader(options.name);
  batch.set_sequence(position.sequence);
  batch.set_epoch(position.epoch);
  batch.set_ledger_time_us(ledger_time.count());
  batch.set_unix_time_us(unix_time.count());
}

LogWriter::LogWriter(LeaderContext& context, uint64_t last_sequence)
    : context_(context),
      last_sequence_(last_sequence),
      sealed_at_(context.now),
      next_append_time_(context.now),
      next_claim_window_time_(context.now + kClaimWindowInterval),
      entry_count_(context.state.replayed_entry_count()) {}

std::shared_ptr<pb::LogBatch> LogWriter::MakeArenaBatch() {
  google::protobuf::ArenaOptions options;
  options.max_block_size = size_t{64} << 10;
  const auto arena = std::make_shared<google::protobuf::Arena>(options);
  return {arena, google::protobuf::Arena::CreateMessage<pb::LogBatch>(arena.get())};
}

LogWriter::QueuedBatch& LogWriter::GetOpenBatch() {
  if (batches_.empty() || batches_.back().is_sealed ||
      batches_.back().byte_count >= kTargetBatchBytes) {
    batches_.emplace_back();
  }
  return batches_.back();
}

void LogWriter::Append(pb::LogRecord record, Callback on_durable) {
  AppendInPlace([&](pb::LogRecord& target) { target = std::move(record); }, std::move(on_durable));
}

void LogWriter::AppendBarrier(Callback on_durable) {
  GetOpenBatch().callbacks.push_back(std::move(on_durable));
}

uint64_t LogWriter::StartSnapshot() {
  batches_.emplace_back().batch->set_starts_snapshot(true);
  return last_sequence_ + batches_.size();
}

void LogWriter::FinishSnapshot(uint64_t start_sequence) {
  GetOpenBatch().batch->set_snapshot_start_sequence(start_sequence);
}

bool LogWriter::CanSealBatch() const {
  return context_.now >= next_append_time_ && (batches_.empty() || !batches_.front().is_sealed);
}

void LogWriter::Flush(size_t reachable_node_count, Connectivity connectivity, Duration unix_time) {
  if (is_append_pending_ || context_.now < next_append_time_) return;
  if (batches_.empty()) {
    if (context_.now - sealed_at_ < kLogHeartbeatInterval) return;
    batches_.emplace_back();
  } else if (batches_.size() == 1 && !batches_.front().is_sealed &&
             batches_.front().batch->records().empty()) {
    if (!barrier_budget_.HasToken(context_.now)) return;
    barrier_budget_.TakeToken(context_.now);
  }
  QueuedBatch& first = batches_.front();
  if (!first.is_sealed) {
    WriteBatchHeader(context_.options, {last_sequence_ + 1, context_.epoch}, context_.ledger_time(),
                     unix_time, *first.batch);
    first.batch->set_reachable_node_count(reachable_node_count);
    first.batch->set_connected_path_count(connectivity.GetPathCount());
    first.batch->set_connected_region_count(connectivity.region_count);
    first.is_sealed = true;
    sealed_at_ = context_.now;
    ++entry_count_;
  }
  is_append_pending_ = true;
  context_.effects.AppendBatch(first.batch);
}

std::shared_ptr<const pb::LogBatch> LogWriter::HandleAppendResult(const Status& status) {
  is_append_pending_ = false;
  if (!status) {
    next_append_time_ = context_.now + kAppendRetryInterval;
    return nullptr;
  }
  const QueuedBatch durable = std::move(batches_.front());
  batches_.pop_front();
  ++last_sequence_;
  OpenClaimWindow(*durable.batch);
  context_.state.PrefetchStreams(durable.stream_ids);
  for (const Callback& callback : durable.callbacks) callback();
  return durable.batch;
}

// A standby that reaches more nodes needs a read and an append to claim the log, and would never
// complete both between two consecutive appends of this leader.
void LogWriter::OpenClaimWindow(const pb::LogBatch& durable_batch) {
  const Connectivity all{context_.nodes.existing_relay_count(),
                         context_.nodes.existing_origin_count(),
                         context_.nodes.existing_region_count()};
  if (size_t{2} * durable_batch.reachable_node_count() >= all.GetNodeCount() &&
      2 * durable_batch.connected_path_count() >= all.GetPathCount() &&
      durable_batch.connected_region_count() >= all.region_count) {
    next_claim_window_time_ = context_.now + kClaimWindowInterval;
  } else if (const Duration append_time = context_.now - sealed_at_;
             context_.now >= next_claim_window_time_ && append_time <= kStallTimeout) {
    next_append_time_ = context_.now + kLogPollInterval + 2 * append_time;
    next_claim_window_time_ = next_append_time_ + kClaimWindowInterval;
  }
}

bool LogWriter::IsStalled() const {
  if (batches_.size() > kMaxQueuedBatchCount) return true;
  return !batches_.empty() && batches_.front().is_sealed &&
         context_.now - sealed_at_ > kStallTimeout;
}

}  // namespace wavelength
