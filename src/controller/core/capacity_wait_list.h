#pragma once

#include <functional>
#include <vector>

#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Acknowledged changes whose paths lack free capacity. Each may enter the log only after the
// changes that release that capacity; see journal/overbooking-without-a-drop.md.
class CapacityWaitList {
 public:
  using ChangeHandler = std::function<void(StreamId)>;

  // `last_generation` is that of the newest submitted change, and must outlive this.
  CapacityWaitList(LeaderContext& context, const NodeSessions& sessions,
                   const uint64_t& last_generation)
      : context_(context), sessions_(sessions), last_generation_(last_generation) {}

  // The stream must have a pending change with a path, of which `revision` is the result.
  void AddChange(StreamId id, const StreamRevision& revision);
  // Removes the changes for which `predicate` is true, and returns their streams.
  std::vector<StreamId> RemoveChanges(const std::function<bool(StreamId)>& predicate);
  // Removes the changes that may enter the log and those that have timed out, and passes each to
  // its handler. Changes from `first_unlogged_generation` on may yet be aborted.
  void ResolveChanges(uint64_t first_unlogged_generation, const ChangeHandler& log_change,
                      const ChangeHandler& abort_change);

  bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    StreamId id = 0;
    uint64_t generation = 0;
    pb::ChangeCause cause = pb::CAUSE_SEEK;
    Instant deadline;
    // Its path has free capacity once the changes up to this generation are in the log.
    uint64_t required_generation = UINT64_MAX;
  };

  bool MayExceedPath(const Entry& entry) const;

  LeaderContext& context_;
  const NodeSessions& sessions_;
  const uint64_t& last_generation_;
  std::vector<Entry> entries_;  // The oldest first.
};

}  // namespace wavelength
