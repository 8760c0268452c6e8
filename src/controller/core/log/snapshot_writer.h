#pragma once

#include <deque>

#include "controller/core/change_pipeline.h"

namespace wavelength {

// Bounds replay by writing the whole state into the log again, a few streams at a time between the
// ordinary records. Once that is complete, the batches before its start can be trimmed.
class SnapshotWriter {
 public:
  SnapshotWriter(LeaderContext& context, LogWriter& log, const ChangePipeline& changes)
      : context_(context), log_(log), changes_(changes) {}

  void RunTimers();

 private:
  void StartSnapshot();
  void AppendRecord(pb::LogRecord record);

  LeaderContext& context_;
  LogWriter& log_;
  const ChangePipeline& changes_;
  std::optional<uint64_t> start_sequence_;  // Of the snapshot in progress.
  std::deque<StreamId> remaining_streams_;
  int64_t entry_count_at_finish_ = 0;
};

}  // namespace wavelength
