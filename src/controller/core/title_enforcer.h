#pragma once

#include "controller/core/calls/call_handler.h"

namespace wavelength {

// Makes a shard's streams, cache fills and pins follow the takedowns and the catalog. A new leader
// repeats the sweep, which its predecessor may have left incomplete. See journal/takedown.md.
class TitleEnforcer {
 public:
  TitleEnforcer(LeaderContext& context, LogWriter& log, ChangePipeline& changes,
                CallHandler& call_handler);

  // Ends every stream and cache fill of the titles that are taken down, and unpins these titles.
  // Calls `on_durable`, if it is not null, once all of that is in the log.
  void StartSweep(LogWriter::Callback on_durable = nullptr);
  // For a cache fill, which the planner can have started before a sweep and report after it.
  void CheckNewStream(StreamId id) { unchecked_streams_.push_back(id); }
  void RunTimers();

 private:
  void EndIfTakenDown(StreamId id);
  // Checks the stream again after its pending change.
  void AwaitChange(StreamId id);
  // Unpins a removed title, and moves the pin of a replaced one to its current version.
  void UpdatePins();

  LeaderContext& context_;
  LogWriter& log_;
  ChangePipeline& changes_;
  CallHandler& call_handler_;
  std::vector<StreamId> unchecked_streams_;
  int64_t awaited_change_count_ = 0;
  std::vector<LogWriter::Callback> sweep_callbacks_;
  Instant next_pin_update_time_;
};

}  // namespace wavelength
