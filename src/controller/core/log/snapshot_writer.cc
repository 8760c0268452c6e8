#include "controller/core/log/snapshot_writer.h"

namespace wavelength {
namespace {

// Snapshots make up at most a quarter of the log.
constexpr int64_t kEntriesPerSnapshotRecord = 3;
constexpr size_t kStreamsPerStep = 400;

}  // namespace

void SnapshotWriter::RunTimers() {
  if (log_.HasBacklog() || log_.IsStalled()) return;
  if (!start_sequence_) {
    const int64_t interval =
        std::max(context_.options.min_snapshot_interval,
                 kEntriesPerSnapshotRecord * std::ssize(context_.state.streams()));
    if (log_.entry_count() - entry_count_at_finish_ < interval) return;
    StartSnapshot();
  }

  for (size_t count = std::min(kStreamsPerStep, remaining_streams_.size()); count > 0; --count) {
    const StreamId id = remaining_streams_.front();
    remaining_streams_.pop_front();
    if (changes_.IsPending(id)) {
      // The planner shows a reservation that may never reach the log.
      remaining_streams_.push_back(id);
    } else if (const StreamEntry* entry = context_.state.FindStream(id)) {
      pb::LogRecord record;
      WriteStreamRecord(context_.state, id, entry->revision, *record.mutable_stream());
      AppendRecord(std::move(record));
    }
  }
  if (!remaining_streams_.empty()) return;
  log_.FinishSnapshot(*std::exchange(start_sequence_, std::nullopt));
  entry_count_at_finish_ = log_.entry_count();
}

void SnapshotWriter::StartSnapshot() {
  start_sequence_ = log_.StartSnapshot();
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    pb::LogRecord record;
    *record.mutable_node() = context_.nodes[node].record;
    AppendRecord(std::move(record));
  }
  for (const auto& [key, command] : context_.state.operator_settings()) {
    pb::LogRecord record;
    *record.mutable_operator_command() = command;
    AppendRecord(std::move(record));
  }
  for (const auto& [id, entry] : context_.state.streams()) remaining_streams_.push_back(id);
}

void SnapshotWriter::AppendRecord(pb::LogRecord record) {
  record.set_is_snapshot(true);
  log_.Append(std::move(record));
}

}  // namespace wavelength
