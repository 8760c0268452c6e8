#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <functional>

#include "controller/core/capacity_wait_list.h"
#include "controller/core/nodes/node_sessions.h"
#include "controller/core/viewer_monitor.h"

namespace wavelength {

struct ChangeDetails {
  uint32_t call_sequence = 0;
  // The splices that the stream's present plan may keep sending if the relay misses the change.
  // Empty if the viewer takes no more of its bytes. Absent if the change does not depend on the
  // viewer's position, so that an unresolved switch stays so.
  std::optional<SpliceList> live_splices;
  // False unless the viewer's connection or its latest call shows that it has received
  // live_splices. The histories of earlier unresolved switches then remain possible.
  bool resolves_switches = true;
  // The viewer asks for a new connection; implied by empty live_splices.
  bool is_reconnect = false;
  // The change follows the relay's report. A pause otherwise follows a call of the viewer.
  bool is_from_report = false;
  uint64_t prober_key = 0;  // Of a new stream; see pb::StreamRecord.
};

// Carries the planner's changes through confirmation: the relay prepares the plan, the path's nodes
// acknowledge, the log records it, and only then the relay commits it and the old relay releases.
// A stream has at most one pending change. A change is checked against the capacity when its batch
// is sealed, and an admission again when that batch is durable; see journal/stale-admissions.md.
class ChangePipeline {
 public:
  using Callback = std::function<void(bool is_durable)>;

  ChangePipeline(LeaderContext& context, LogWriter& log, NodeSessions& sessions,
                 ViewerMonitor& viewers);

  // Adds a StreamEntry if the stream has none. `on_done` may run before SubmitChange returns. The
  // end of a replaced stream enters the log in the same batch, or is aborted with the change.
  void SubmitChange(const StreamChange& change, ChangeDetails details = {},
                    Callback on_done = nullptr);
  // Calls back after the stream's pending change.
  void AwaitChange(StreamId id, Callback on_done);
  // Resets the connection that a stream without a pending change keeps on its parked_relay, if any.
  void ResetKeptConnection(StreamEntry& entry);
  // Logs the stream's state without a change or an event.
  void LogStreamState(const StreamEntry& entry, LogWriter::Callback on_durable);
  // Logs that the viewer receives the splices of the stream's present generation.
  void ResolveSwitch(StreamEntry& entry);
  void HandleRejection(StreamId id, uint64_t generation);
  void RunTimers() { is_wait_list_due_ = true; }
  bool HasChangesToLog() const {
    return !releasing_ids_.empty() || !acknowledged_ids_.empty() ||
           (is_wait_list_due_ && !wait_list_.empty());
  }
  // Logs the acknowledged changes that still fit. Call it just before the log seals a batch.
  void LogChanges();

  bool IsPending(StreamId id) const { return pending_.contains(id); }
  // False if a former leader logged the stream's admission but may not have confirmed it, and its
  // path has since lost the capacity. The stream must have no pending change.
  bool CanConfirmAdmission(const StreamEntry& entry) const;

 private:
  struct PendingChange {
    StreamRevision revision;
    StreamChange change;
    std::optional<NodeIndex> relay;
    // The relay that gets the plan: `relay`, or the one that keeps a suspended viewer's connection.
    std::optional<NodeIndex> plan_relay;
    bool is_ending = false;
    bool is_admission = false;  // The stream gets a path, and has none in the log.
    // A viewer waits for it, and it fitted the measured capacity when it was planned.
    bool is_measured_reconnect = false;
    bool inherits_histories = false;  // It has no ChangeDetails::live_splices.
    bool is_logged = false;
    Instant submit_time;
    // Those that must acknowledge the change. None if it only gives up capacity.
    boost::container::static_vector<NodeIndex, 2> consenting_nodes;
    int missing_acknowledgement_count = 0;
    boost::container::small_vector<Callback, 1> callbacks;
  };

  PendingChange& CreatePendingChange(const StreamChange& change, const StreamSummary& summary,
                                     ChangeDetails details);
  void AwaitAcknowledgement(StreamId id, PendingChange& pending, NodeIndex node);
  PendingChange* FindUnloggedChange(StreamId id, uint64_t generation);
  bool IsExpired(const PendingChange& pending) const;
  bool IsAdmissionValid(StreamId id, const PendingChange& pending) const;
  void LogReleasingChanges();
  void AbortExpiredChanges();
  void AbortReconnectsThatLostCapacity();
  void HandleAcknowledged(StreamId id);
  void AppendToLog(StreamId id);
  void CommitChange(StreamId id);
  void RollBackAdmission(StreamId id);
  void AbortChange(StreamId id);
  std::unique_ptr<PendingChange> ExtractChange(StreamId id);

  LeaderContext& context_;
  LogWriter& log_;
  NodeSessions& sessions_;
  ViewerMonitor& viewers_;
  uint64_t last_generation_;
  boost::unordered_flat_map<StreamId, std::unique_ptr<PendingChange>> pending_;
  // Each of their changes is in pending_.
  std::vector<StreamId> releasing_ids_;  // These need no acknowledgement.
  std::vector<StreamId> acknowledged_ids_;
  CapacityWaitList wait_list_{context_, sessions_};
  bool is_wait_list_due_ = false;
};

}  // namespace wavelength
