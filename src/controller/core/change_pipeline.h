#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>

#include "controller/core/nodes/node_sessions.h"
#include "controller/core/viewer_monitor.h"

namespace wavelength {

struct ChangeDetails {
  uint32_t call_sequence = 0;
  // The splices that the stream's present plan may keep sending if the relay misses the change.
  // Empty if the viewer takes no more of its bytes. Absent if the change does not depend on the
  // viewer's position, so that an unresolved switch stays so.
  std::optional<SpliceList> live_splices;
  bool is_reconnect =
      false;  // The viewer asks for a new connection; implied by empty live_splices.
};

// Carries the planner's changes through confirmation: the relay prepares the plan, the path's nodes
// acknowledge, the log records it, and only then the relay commits it and the old relay releases.
// A stream has at most one pending change. One that needs capacity which other changes must release
// first is logged after them; see journal/overbooking-without-a-drop.md.
class ChangePipeline {
 public:
  using Callback = std::function<void(bool is_durable)>;

  ChangePipeline(LeaderContext& context, LogWriter& log, NodeSessions& sessions,
                 ViewerMonitor& viewers);

  // Adds a StreamEntry if the stream has none. `on_done` may run before SubmitChange returns.
  void SubmitChange(const StreamChange& change, ChangeDetails details = {},
                    Callback on_done = nullptr);
  // Calls back after the stream's pending change.
  void AwaitChange(StreamId id, Callback on_done);
  void HandleRejection(StreamId id, uint64_t generation);
  void RunTimers();

  bool IsPending(StreamId id) const { return pending_.contains(id); }

 private:
  struct PendingChange {
    StreamRevision revision;
    pb::ClockMode clock_mode = pb::CLOCK_STARTS_ON_CONNECT;
    std::optional<NodeIndex> relay;
    bool is_ending = false;
    // An admission must fit again if a capacity changes before it is logged.
    bool is_admission = false;
    int missing_acknowledgement_count = 0;
    boost::container::small_vector<Callback, 1> callbacks;
  };

  // An acknowledged change that waits for capacity.
  struct DeferredChange {
    StreamId id = 0;
    Instant deadline;
    // Its path has free capacity once the changes up to this generation are in the log.
    uint64_t required_generation = UINT64_MAX;
  };

  PendingChange& CreatePendingChange(const StreamChange& change, const StreamSummary& summary,
                                     ChangeDetails details);
  void AwaitAcknowledgement(StreamId id, PendingChange& pending, NodeIndex node);
  PendingChange* FindUnloggedChange(StreamId id, uint64_t generation);
  void HandleAcknowledged(StreamId id, PendingChange& pending);
  bool MayExceedPath(StreamId id) const;
  uint64_t FindFirstUnacknowledgedGeneration() const;
  void AppendToLog(StreamId id, PendingChange& pending);
  void CommitChange(StreamId id);
  void AbortChange(StreamId id);
  std::unique_ptr<PendingChange> ExtractChange(StreamId id);

  LeaderContext& context_;
  LogWriter& log_;
  NodeSessions& sessions_;
  ViewerMonitor& viewers_;
  uint64_t last_generation_;
  boost::unordered_flat_map<StreamId, std::unique_ptr<PendingChange>> pending_;
  std::vector<DeferredChange> deferred_;  // Each is in pending_.
};

}  // namespace wavelength
