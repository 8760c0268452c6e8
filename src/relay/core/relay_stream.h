#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "base/units.h"
#include "protocol/node.pb.h"
#include "relay/core/access_monitor.h"
#include "relay/core/fill_monitor.h"
#include "relay/core/origin_choice.h"
#include "relay/core/relay_effects.h"
#include "relay/core/relay_plan.h"
#include "relay/core/restart_limiter.h"
#include "relay/core/send_pacer.h"
#include "relay/core/stream_clock.h"
#include "relay/core/stream_window.h"
#include "relay/core/viewer_tracker.h"

namespace wavelength {

// What a stream concludes from its viewer's acknowledgements.
enum class ViewerStatus {
  kUnchanged,
  kBlocked,   // It stopped reading, and the stream stopped its clock.
  kVanished,  // Its host acknowledges nothing.
  kComplete,  // It has the last byte of its range.
  kOutgrown,  // It has to reconnect, because the stream exceeds the length that it was told.
};

// One stream on a relay. It applies plans and the viewer's behavior to the stream clock, and
// derives from that clock how far each hop may advance. ViewerSender and OriginFetcher transfer the
// bytes.
class RelayStream {
 public:
  // The stream's entries in the queues of its core. An entry that does not match is stale.
  struct QueueState {
    Instant step_time{};
    Instant extra_step_time{};  // Counts only if needs_extra_step.
    int step_phase = 0;
    std::optional<Instant> write_deadline;
    bool is_write_delayed = false;  // A due write waits for the origin.
    bool needs_extra_step = false;  // It waits for the origin or for the link.
    std::optional<Instant> read_deadline;
  };

  // ActivatePlan must be the next call. `resources` must outlive the stream.
  RelayStream(StreamId id, RelayResources& resources);
  RelayStream(const RelayStream&) = delete;
  RelayStream& operator=(const RelayStream&) = delete;

  StreamId id() const { return id_; }
  const RelayPlan& plan() const { return plan_; }
  StreamWindow& window() { return window_; }
  QueueState& queue_state() { return queue_state_; }
  ViewerTracker& viewer() { return viewer_; }
  const ViewerTracker& viewer() const { return viewer_; }
  const SendPacer& send_pacer() const { return send_pacer_; }
  AccessMonitor& access() { return access_; }
  OriginChoice& origins() { return origins_; }

  // Starts loading the memory that a step reads, which has left the CPU's cache since the last.
  void Prefetch() const;

  // False if `plan` contradicts bytes that the viewer has been sent.
  bool CanActivate(const RelayPlan& plan) const;
  // True if the stream has a viewer whose token is valid under `plan`.
  bool KeepsViewer(const RelayPlan& plan) const;
  // Requires CanActivate, and that a viewer that `plan` does not keep has been detached.
  void ActivatePlan(RelayPlan plan, Instant now);

  void AttachViewer(ViewerConnectionId id, const MediaRequest& request, Instant now);
  // For a range probe, before AttachViewer: shares the limit of the probes of `probed_stream`.
  void ScheduleProbe(RelayStream& probed_stream, Instant now);
  ViewerStatus UpdateViewer(const ViewerBacklog& backlog, Instant now);

  // Moves both targets along their schedules. A hop that is behind gains at a bounded rate.
  void AdvanceTargets(Instant now);
  // The end of the bytes that the viewer's request asks for. Requires a viewer.
  Bytes GetResponseEnd() const { return std::min(viewer_.end_offset(), plan_.end_offset); }
  // The offsets up to which each hop may transfer now.
  Bytes GetSendTarget() const;
  Bytes GetFetchTarget() const;
  // The end of the bytes that the next step writes to a viewer whose guard time is too short to
  // wait for their read, or else 0.
  Bytes GetPrefetchTarget(Instant now) const;
  // Whether a playing viewer has been sent everything that is due.
  bool IsAheadOfSchedule() const;
  // How far a due read may be extended to replace the following ones. It fits the reserved buffer,
  // and delays no read by more than its guard time even if every stream of a full link uses it.
  Bytes GetReadAheadTarget(Instant now) const;
  // When the viewer would stall without the byte at `offset`.
  Instant GetDeadline(Bytes offset, Instant now) const;

  // The stream needs a new plan.
  void MarkOffPlan(Instant now);
  // Returns true, at most once a second, from MarkOffPlan until the next plan.
  bool TakeOffPlanReport(Instant now);
  bool TakeFillReport(Instant now) { return plan_.is_cache_fill && fill_.TakeReport(now); }

  MediaResponse MakeResponse(const MediaRequest& request) const;
  pb::StreamReport MakeReport(pb::ReportKind kind, Instant now) const;

 private:
  enum class ClockState { kAwaitingViewer, kRunning, kBlocked, kPaused };

  void ApplyClockMode(Instant now);
  void StartClock(Instant now);
  // A viewer that had stopped reading reads again, or one has connected to a paused stream.
  void RecordViewerReturn(Instant now);
  // Sets the clock back to where the schedule is at the sent offset, if it is more than
  // `max_lag` past that.
  void LimitLag(Duration max_lag, Instant now);
  ViewerStatus HandleClosedWindow(Instant now);
  // The mean rate of the send schedule for as long as a full guard time lasts.
  Rate GetScheduleRate(Instant now) const;
  Duration ReadFetchClock(Instant now) const;
  // GetResponseEnd, or the lower offset at which the viewer is kOutgrown.
  Bytes GetConnectionEnd() const;
  bool IsAwaitingRestart() const { return advance_time_ < restart_time_; }

  const StreamId id_;
  const Bytes max_transfer_size_;
  RelayPlan plan_;
  StreamWindow window_;
  QueueState queue_state_;
  ViewerTracker viewer_{window_};
  SendPacer send_pacer_;
  FillMonitor fill_{plan_, window_};  // Unused unless the plan is a cache fill.
  OriginChoice origins_{plan_};
  AccessMonitor access_;

  StreamClock clock_;
  ClockState clock_state_ = ClockState::kPaused;
  bool is_viewer_blocked_ = false;
  bool has_viewer_returned_ = false;  // And no plan has resumed the stream since.
  Instant advance_time_{};
  RestartLimiter restart_limiter_{/*interval=*/1s, /*burst_count=*/4};
  RestartLimiter probe_limiter_{/*interval=*/50ms, /*burst_count=*/16};
  Instant restart_time_ = Instant::min();    // Until then, neither hop transfers.
  Bytes renewal_length_ = kUnboundedOffset;  // What a viewer with renews_length was told.
  Bytes fetch_target_;
  Instant off_plan_report_time_ = Instant::max();
};

using RelayStreamTable = std::unordered_map<StreamId, RelayStream>;

// Null if `streams` has no such stream.
inline RelayStream* FindStream(RelayStreamTable& streams, StreamId id) {
  const auto entry = streams.find(id);
  return entry == streams.end() ? nullptr : &entry->second;
}

}  // namespace wavelength
