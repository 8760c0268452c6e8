#pragma once

#include "checker/viewer_recorder.h"
#include "client/core/client_core.h"
#include "simulation/model/frame_walker.h"
#include "simulation/process/viewer_process.h"

namespace wavelength {

// Drives a ClientCore, and records what it observes.
class SetTopProcess final : public ViewerProcess, private ClientEffects {
 public:
  // Sends the play request.
  SetTopProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play);

  void ApplyRequest(const ViewerRequest& request) override;
  Progress GetProgress() const override;

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() override;

 private:
  void SendCall(CallAttempt attempt, const StreamCall& call, Duration timeout) override;
  void OpenMedia(const StreamReply& location, Bytes offset) override;
  void SendRelayHeartbeat() override;
  void CloseMedia() override { Close(std::exchange(media_socket_, 0)); }
  // Each simulated data message states its rendition.
  Bytes DiscardPartialHeader() override { return 0_B; }
  void BeginPlayback(const StreamReply& /*stream*/) override { frames_.emplace(title()); }
  void ReportEvent(const ClientEvent& event) override {
    RecordEvent(recorder_.TranslateEvent(event));
  }

  void HedgeConnect(const MediaRequest& request, Duration elapsed);
  void RequestMedia(SocketId socket, const MediaRequest& request);
  void RecordEvent(std::optional<ViewerEvent> event);

  ControllerSelection controllers_;
  ViewerRecorder recorder_;
  std::optional<FrameWalker> frames_;
  StreamId stream_id_ = 0;
  std::string relay_;  // Of the last OpenMedia.
  SocketId media_socket_ = 0;
  Instant media_request_time_;
  Bytes played_offset_;  // At the last Flush.
  ClientCore core_;
};

}  // namespace wavelength
