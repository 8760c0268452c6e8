#pragma once

#include "simulation/model/frame_walker.h"
#include "simulation/process/viewer_process.h"

namespace wavelength {

// A player without the client library. It knows only its byte offset, keeps its connection during a
// pause, and at times stops reading. It has no deadlines, but must get every frame once, in order.
class StockPlayerProcess final : public ViewerProcess {
 public:
  StockPlayerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play);

  void ApplyRequest(const ViewerRequest& request) override;
  Progress GetProgress() const override;

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId socket) override;
  Instant Flush() override;

 private:
  StreamCall MakeCall(StreamCallKind kind) const;
  // Repeats `call` until it has a final answer. Its calls have no sequence number, so it sends one
  // at a time.
  void SendCall(const StreamCall& call);
  void HandleReply(StreamCallKind kind, const StreamReply& reply);
  void HandleData(const MediaDataMessage& data);
  void Reconnect();
  void CloseMedia();
  void Finish();

  bool is_call_pending_ = false;
  bool has_decision_ = false;  // The play has been answered.
  bool is_paused_ = false;
  bool is_finished_ = false;
  uint32_t playback_index_ = 0;
  uint32_t next_frame_index_ = 0;
  Bytes offset_;
  std::optional<FrameWalker> frames_;
  SocketId media_socket_ = 0;
  Instant silence_deadline_;
  Instant last_data_time_{};
};

}  // namespace wavelength
