#pragma once

#include <functional>
#include <vector>

#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Acknowledged changes whose paths lack capacity. Each enters the log only after the changes that
// release it, or the probe that measures it; see journal/overbooking-without-a-drop.md.
class CapacityWaitList {
 public:
  using ChangeHandler = std::function<void(StreamId)>;

  CapacityWaitList(LeaderContext& context, const NodeSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // The stream must have a pending change with a path.
  void AddChange(StreamId id);
  // Removes the changes for which `predicate` is true, and returns their streams.
  std::vector<StreamId> RemoveChanges(const std::function<bool(StreamId)>& predicate);
  // Removes the changes that may enter the log and those that have timed out, and passes each to
  // its handler.
  void ResolveChanges(const ChangeHandler& log_change, const ChangeHandler& abort_change);

  bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    StreamId id = 0;
    Instant deadline;
  };

  LeaderContext& context_;
  const NodeSessions& sessions_;
  std::vector<Entry> entries_;  // The oldest first.
};

}  // namespace wavelength
