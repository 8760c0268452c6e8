#pragma once

#include "relay/core/relay_plan.h"
#include "relay/core/relay_resources.h"
#include "relay/core/stream_window.h"
#include "relay/core/viewer_tracker.h"

namespace wavelength {

// How far the last hop of one stream may advance, and how urgent its bytes are. Each `clock` is the
// stream clock at `now`. The constructor's arguments must outlive it.
class SendPacer {
 public:
  SendPacer(const RelayPlan& plan, const StreamWindow& window, const ViewerTracker& viewer,
            RelayResources& resources)
      : plan_(plan), window_(window), viewer_(viewer), resources_(resources) {}

  // Withdraws the target beyond the sent offset.
  void ResetTarget() { target_ = window_.sent_offset(); }
  // A viewer has connected at the sent offset.
  void HandleConnection(Instant now);
  // Moves the target along the schedule. `elapsed` is the time since the previous call.
  void AdvanceTarget(Duration clock, Duration elapsed, Instant now);

  Bytes target() const { return target_; }
  // An estimate of how long a byte may be later than the send schedule without a stall.
  Duration guard_time() const { return guard_time_; }
  // Whether the guard time is too short for a write that is kMaxWriteInterval late. Such a stream
  // reads a step ahead, and delays no write.
  bool HasShortGuardTime() const;
  // How far the target is behind the send schedule.
  Duration lag() const { return lag_; }
  // Whether a viewer has just connected in the middle of the stream, and waits for its next frame.
  // The stream then has the shortest steps, and the deadlines of a stream that starts.
  bool HasJustReconnected(Instant now) const {
    return now < reconnect_deadline_ && window_.sent_offset() < reconnect_end_offset_;
  }
  // The stream clock at which the viewer would stall without the byte at `offset`.
  Duration GetStallClock(Bytes offset) const;
  // Whether a viewer has waited for a byte long enough to get a keepalive.
  bool IsKeepaliveDue(Instant now) const;
  // Lowers `end_offset` by the bytes that are withheld as keepalives. Requires a viewer.
  Bytes WithholdKeepalives(Bytes end_offset, Instant now) const;
  // The end of the bytes that the relay needs in order to send the plan's first frame and its
  // burst, or 0.
  Bytes GetFirstFrameFetchOffset() const;
  // Whether the window has nothing left to send but keepalives, before the stream's end.
  bool IsDrained() const;

 private:
  // Returns how far the stream may send with the lead that its plan and the relay's LeadPacer
  // permit, in a write of at most `write_duration` of its schedule.
  Bytes ExtendLead(Duration clock, Duration elapsed, Duration write_duration, Instant now);
  Duration EstimateGuardTime(Duration clock) const;
  // The least guard time of the busy scenes that are unsent and due by the next step.
  Duration FindBusySceneGuardTime(Duration clock) const;
  // The guard time of the byte at `offset`, which is due at `due_clock`, if the plan states it.
  std::optional<Duration> FindStatedGuardTime(Bytes offset, Duration due_clock) const;

  const RelayPlan& plan_;
  const StreamWindow& window_;
  const ViewerTracker& viewer_;
  RelayResources& resources_;
  Bytes target_;
  Duration guard_time_{};
  Duration max_guard_time_ = kFullGuardTime;
  Duration lag_{};
  Instant reconnect_deadline_ = Instant::min();
  Bytes reconnect_end_offset_;
};

}  // namespace wavelength
