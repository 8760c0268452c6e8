#pragma once

#include "checker/viewer_recorder.h"
#include "client/core/client_core.h"
#include "scenario/request_source.h"
#include "simulation/model/frame_walker.h"
#include "simulation/process/requesting_process.h"

namespace wavelength {

// Drives a ClientCore, and records what it observes.
class ViewerProcess final : public RequestingProcess, private ClientEffects {
 public:
  // Sends the play request.
  ViewerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play);

  // For kVanish, it only records the event; the caller cuts the power.
  void ApplyRequest(const ViewerRequest& request);

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() override;

  const ClientCore& core() const { return core_; }

 private:
  void SendCall(CallAttempt attempt, const StreamCall& call, Duration timeout) override;
  void OpenMedia(const StreamReply& location, Bytes offset) override;
  void CloseMedia() override { Close(media_socket_); }
  void BeginPlayback(const StreamReply& /*stream*/) override { frames_.emplace(*title_); }
  void ReportEvent(const ClientEvent& event) override { Record(recorder_.TranslateEvent(event)); }

  StreamCall BuildPlayCall(const ViewerRequest& play);
  void Record(std::optional<ViewerEvent> event);

  const std::shared_ptr<const Title> title_;
  const uint32_t shard_;
  const std::vector<std::string> controller_names_;
  ControllerSelection controllers_;
  ViewerRecorder recorder_;
  std::optional<FrameWalker> frames_;
  SocketId media_socket_ = 0;
  Instant media_request_time_;
  ClientCore core_;
};

}  // namespace wavelength
