#pragma once

#include "checker/segment_playout.h"
#include "simulation/model/frame_walker.h"
#include "simulation/process/viewer_process.h"

namespace wavelength {

// Drives a SegmentPlayout. It makes one play call, and then only requests segments, each from a
// relay that redirects it. The cluster learns of no pause, seek or stop.
class SegmentPlayerProcess final : public ViewerProcess {
 public:
  SegmentPlayerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play);

  void ApplyRequest(const ViewerRequest& request) override;
  Progress GetProgress() const override;

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() override;

 private:
  Duration ReadTime() const { return world().clock.now(); }
  void SendCall(const StreamCall& call);
  void SendAttempt(const StreamCall& call, const std::string& controller);
  void CancelCall();
  bool AwaitsReply(const StreamCall& call) const;
  void HandleDecision(const StreamReply& reply);
  void RequestSegment();
  // Requests the track's next segment if that is due, or returns when it will be.
  Instant LoadPositionTrack();
  void HandleRedirect(const SimulatedMessage* response);
  void AbortRequest();
  // The next request follows after `delay`.
  void HandleFailure(Duration delay = kSegmentRetryDelay);
  void RecordEvent(ViewerEvent event);

  const int64_t viewer_;
  const Duration play_time_;
  bool was_queued_ = false;
  bool has_left_ = false;                         // Before an admission.
  std::optional<SegmentPlayout> playout_;         // From the admission on.
  std::vector<std::string> redirectors_;          // The first is in use.
  std::map<std::string, SocketId> call_sockets_;  // By controller.
  SocketId redirect_socket_ = 0;
  SocketId media_socket_ = 0;
  SocketId position_socket_ = 0;
  Instant position_retry_time_ = Instant::min();
  std::string relay_;
  bool has_idle_connection_ = false;  // To relay_.
  std::optional<FrameWalker> walker_;
  std::vector<ParsedFrame> frames_;        // Of the present response.
  Instant request_time_ = Instant::min();  // No request precedes it.
  Instant media_request_time_;             // Of the latest request to relay_.
  Instant silence_deadline_;
};

}  // namespace wavelength
