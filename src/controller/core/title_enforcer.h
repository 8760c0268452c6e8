#pragma once

#include <set>

#include "controller/core/calls/call_handler.h"

namespace wavelength {

// Makes a shard's streams, cache fills and pins follow the takedowns, the availability windows and
// the catalog. A new leader repeats the sweep, which its predecessor may have left incomplete. See
// journal/takedown.md.
class TitleEnforcer {
 public:
  TitleEnforcer(LeaderContext& context, LogWriter& log, ChangePipeline& changes,
                CallHandler& call_handler);

  // Ends every stream and cache fill of the titles that are taken down, and unpins these titles.
  // Calls `on_durable`, if it is not null, once all of that is in the log.
  void StartSweep(LogWriter::Callback on_durable = nullptr);
  // For a cache fill, which the planner can have started before a sweep and report after it.
  void CheckNewStream(StreamId id) { unchecked_streams_.push_back(id); }
  // Replaces the admission of a queued play outside its title's window, which the planner can have
  // made before a sweep reached that play, with its end.
  StreamChange ReviseQueueDecision(const StreamChange& change);
  void RunTimers();

 private:
  // Starts a sweep if a window has changed or ended, and checks the streams whose time is over.
  void CheckWindows();
  // Also records the deadline of a stream that outlasts its window.
  std::optional<pb::ChangeCause> FindEndCause(const StreamEntry& entry);
  void EndIfForbidden(StreamId id);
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
  Instant next_window_check_time_;
  // As of the last CheckWindows.
  uint64_t rights_change_count_ = 0;
  Duration checked_unix_time_{};
  std::set<std::pair<Duration, StreamId>> finish_deadlines_;  // In Unix time.
};

}  // namespace wavelength
