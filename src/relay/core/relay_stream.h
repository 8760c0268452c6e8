#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "base/units.h"
#include "protocol/node.pb.h"
#include "relay/core/relay_effects.h"
#include "relay/core/relay_plan.h"
#include "relay/core/stream_clock.h"
#include "relay/core/stream_window.h"

namespace wavelength {

// What a stream concludes from its viewer's acknowledgements.
enum class ViewerStatus {
  kUnchanged,
  kBlocked,   // It stopped reading, and the stream stopped its clock.
  kVanished,  // Its host acknowledges nothing.
  kComplete,  // It has the last byte of its range.
};

// One stream on a relay: its active plan, clock, viewer and buffered bytes. It decides how far each
// hop may advance and how urgent that is; ViewerSender and OriginFetcher transfer the bytes.
class RelayStream {
 public:
  // The stream's entries in the queues of its core. An entry that does not match is stale.
  struct QueueState {
    Instant step_time{};
    int step_phase = 0;
    std::optional<Instant> write_deadline;
    bool is_write_deferred = false;  // A due write waits for the origin.
    std::optional<Instant> read_deadline;
  };

  // Activate must be the next call. `resources` must outlive the stream.
  RelayStream(StreamId id, RelayResources& resources);

  StreamId id() const { return id_; }
  const RelayPlan& plan() const { return plan_; }
  StreamWindow& window() { return window_; }
  QueueState& queue_state() { return queue_state_; }
  std::optional<ViewerConnectionId> viewer() const;

  // False if `plan` contradicts bytes that the viewer has been sent.
  bool CanActivate(const RelayPlan& plan) const;
  // True if the stream has a viewer whose token is valid under `plan`.
  bool KeepsViewer(const RelayPlan& plan) const;
  // Requires CanActivate, and that a viewer that `plan` does not keep has been detached.
  void ActivatePlan(RelayPlan plan, Instant now);

  void AttachViewer(ViewerConnectionId id, const MediaRequest& request, Instant now);
  void DetachViewer(Instant now);
  Bytes acknowledged_offset() const { return acknowledged_offset_; }
  // Whether the viewer's connection exists and has had no very recent write. A client ignores a
  // reset that overtakes data, and a relay that receives nothing cannot repeat the reset.
  bool CanResetViewer(Instant now) const { return viewer_ && now - viewer_->write_time >= 50ms; }
  // Must precede each write to the viewer.
  void RecordWrite(Instant now);
  // For how long the viewer's host has owed an acknowledgement, as of the last UpdateViewer.
  Duration GetViewerSilenceTime(Instant now) const;
  bool HasUnacknowledgedBytes() const { return acknowledged_offset_ < window_.sent_offset(); }
  ViewerStatus UpdateViewer(const ViewerBacklog& backlog, Instant now);

  // Moves both targets along their schedules. A hop that is behind gains at a bounded rate.
  void AdvanceTargets(Instant now);
  // The offsets up to which each hop may transfer now.
  Bytes GetSendTarget() const;
  Bytes GetFetchTarget() const;
  // The send target, less any bytes that are withheld as keepalives. Requires a viewer.
  Bytes GetWriteEnd(Instant now) const;
  // How far a due read may be extended to replace the following ones. It fits the reserved buffer,
  // and delays no read by more than its guard time even if every stream of a full link uses it.
  Bytes GetReadAheadTarget(Instant now) const;

  // An estimate of how long a byte may be later than the send schedule without a stall.
  Duration guard_time() const { return guard_time_; }
  // How far the send target is behind the send schedule.
  Duration send_lag() const { return send_lag_; }
  // Whether a viewer has just connected in the middle of the stream, and waits for its next frame.
  // The stream then has the shortest steps, and the deadlines of a stream that starts.
  bool HasJustReconnected(Instant now) const {
    return now < reconnect_deadline_ && window_.sent_offset() < reconnect_end_offset_;
  }
  // When the viewer would stall without the byte at `offset`.
  Instant GetDeadline(Bytes offset, Instant now) const;

  const std::string& origin() const;
  const std::string& alternate_origin() const;  // Empty if there is none.
  void SwitchOrigin(Instant now);

  // Returns true, at most once a second, while the stream needs a new plan.
  bool TakeOffPlanReport(Instant now);

  MediaResponse MakeResponse(const MediaRequest& request) const;
  pb::StreamReport MakeReport(pb::ReportKind kind, Instant now) const;

 private:
  enum class ClockState { kAwaitingViewer, kRunning, kBlocked, kPaused };

  struct Viewer {
    ViewerConnectionId id = 0;
    uint64_t token_generation = 0;
    Bytes end_offset;
    Instant progress_time{};  // When it last acknowledged a byte or had none to acknowledge.
    Instant alive_time{};     // The latest time at which its host certainly responded.
    Instant write_time{};
    bool is_blocked = false;
    bool is_window_closed = false;
  };

  void ApplyClockMode(Instant now);
  void StartClock(Instant now);
  void MarkOffPlan(Instant now);
  // Sets the clock back to where the schedule is at the sent offset, if it is more than
  // `max_lag` past that.
  void LimitLag(Duration max_lag, Instant now);
  void UpdateAliveTime(Bytes acknowledged_offset, Instant now);
  ViewerStatus HandleClosedWindow(Instant now);
  // Returns how far the stream may send, with the lead that its plan and lead_pacer_ permit.
  // `elapsed` is the age of send_target_.
  Bytes ExtendLead(Duration elapsed, Instant now);
  Duration ReadFetchClock(Instant now) const;
  Duration EstimateGuardTime(Duration clock) const;
  Bytes GetCatchUpSize(const TransferSchedule& schedule, Duration clock, Duration elapsed) const;

  const StreamId id_;
  const Bytes max_transfer_size_;
  LinkPacer& lead_pacer_;
  RelayPlan plan_;
  StreamWindow window_;
  QueueState queue_state_;
  std::optional<Viewer> viewer_;
  std::optional<Instant> disconnection_time_;  // Of the previous viewer.
  Bytes acknowledged_offset_;

  StreamClock clock_;
  ClockState clock_state_ = ClockState::kPaused;
  Duration guard_time_{};
  Duration send_lag_{};
  Duration fill_delay_{};  // Added to the deadlines of a cache fill until it has caught up.
  Instant reconnect_deadline_ = Instant::min();
  Bytes reconnect_end_offset_;

  Instant advance_time_{};
  Bytes send_target_;
  Bytes fetch_target_;

  bool uses_backup_origin_ = false;
  Instant off_plan_report_time_ = Instant::max();
};

using RelayStreamTable = std::unordered_map<StreamId, RelayStream>;

// Null if `streams` has no such stream.
inline RelayStream* FindStream(RelayStreamTable& streams, StreamId id) {
  const auto entry = streams.find(id);
  return entry == streams.end() ? nullptr : &entry->second;
}

}  // namespace wavelength
