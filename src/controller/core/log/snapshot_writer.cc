#include "controller/core/log/snapshot_writer.h"

namespace wavelength {
namespace {

// Snapshots make up at most a quarter of the log.
constexpr int64_t kEntriesPerSnapshotRecord = 3;
// Larger steps delay the decisions that share their batches.
constexpr ptrdiff_t kStreamsPerStep = 100;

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

  const auto step_end =
      remaining_streams_.begin() + std::min(kStreamsPerStep, std::ssize(remaining_streams_));
  const std::vector<StreamId> ids(remaining_streams_.begin(), step_end);
  remaining_streams_.erase(remaining_streams_.begin(), step_end);
  context_.state.PrefetchStreams(ids);
  for (const StreamId id : ids) {
    if (changes_.IsPending(id)) {
      // The planner shows a reservation that may never reach the log.
      remaining_streams_.push_back(id);
    } else if (const StreamEntry* entry = context_.state.FindStream(id)) {
      log_.AppendInPlace([&](pb::LogRecord& record) {
        record.set_is_snapshot(true);
        WriteStreamRecord(context_.state, id, entry->revision, *record.mutable_stream());
      });
    } else if (const auto cause = context_.state.takedowns().FindCause(id)) {
      pb::LogRecord record;
      record.mutable_stream()->set_stream_id(id);
      record.mutable_stream()->set_cause(*cause);
      record.mutable_stream()->mutable_reservation()->set_state(pb::STREAM_ENDED);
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
  const SharedLinkTable& links = context_.state.shared_links();
  for (SharedLinkIndex index = 0; index < links.size(); ++index) {
    pb::LogRecord record;
    *record.mutable_shared_link() = links[index].record;
    AppendRecord(std::move(record));
  }
  for (const auto& [key, command] : context_.state.operator_settings()) {
    pb::LogRecord record;
    *record.mutable_operator_command() = command;
    AppendRecord(std::move(record));
  }
  for (const auto& [id, entry] : context_.state.streams()) remaining_streams_.push_back(id);
  for (const auto& [id, cause] : context_.state.takedowns().causes()) {
    remaining_streams_.push_back(id);
  }
}

void SnapshotWriter::AppendRecord(pb::LogRecord record) {
  record.set_is_snapshot(true);
  log_.Append(std::move(record));
}

}  // namespace wavelength
