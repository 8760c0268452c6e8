#pragma once

#include <deque>

#include "checker/viewer_recorder.h"
#include "client/core/client_core.h"
#include "simulation/model/frame_walker.h"
#include "simulation/process/viewer_process.h"

namespace wavelength {

// Drives a ClientCore, and records what it observes. A relay's URL is its name.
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
  struct UnreadData {
    MediaDataMessage message;
    Duration relay_clock;  // At its arrival.
  };

  void SendCall(const CallAttempt& attempt, const StreamCall& call) override;
  void CancelMediaAttempts() override;
  AttemptProgress GetAttemptProgress() const override;
  void RefreshRelayList(const CallServer& server) override;
  void PreconnectToRelay(const std::string& relay_url) override;
  void OpenMedia(const StreamReply& location, Bytes offset) override;
  void SendRelayHeartbeat() override;
  void CloseMedia() override;
  // Each simulated data message states its rendition.
  Bytes DiscardPartialHeader() override { return 0_B; }
  void BeginPlayback(const StreamReply& /*stream*/) override { frames_.emplace(title()); }
  void ReportEvent(const ClientEvent& event) override {
    RecordEvent(recorder_.TranslateEvent(event));
  }

  RelayList ListRelays(bool includes_stopped) const;
  void HandleCallResponse(const CallAttempt& attempt, const SimulatedMessage* response);
  void HandleMediaReply(SocketId socket, const MediaReplyMessage& message);
  void HandleMediaHeader(const MediaHeaderMessage& header);
  void ReadMedia();
  void RecordEvent(std::optional<ViewerEvent> event);

  const bool calls_only_controllers_;
  ServerDirectory servers_;
  std::map<SocketId, Instant> media_attempt_times_;  // When each pending attempt left its socket.
  SocketId reply_media_socket_ = 0;                  // Of the reply that the core is handling.
  ViewerRecorder recorder_;
  std::optional<FrameWalker> frames_;
  std::string relay_;  // Of the last OpenMedia, or else of the admission.
  SocketId media_socket_ = 0;
  Instant media_request_time_;
  Instant relay_clock_zero_;            // By the last response, as of its request.
  std::deque<UnreadData> unread_data_;  // The receive buffer of media_socket_.
  bool has_media_ended_ = false;        // The response ends after unread_data_.
  Bytes played_offset_;                 // At the last Flush.
  ClientCore core_;
};

}  // namespace wavelength
