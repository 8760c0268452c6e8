#pragma once

#include "scenario/request_source.h"
#include "simulation/process/requesting_process.h"

namespace wavelength {

// What the kinds of simulated viewer share.
class ViewerProcess : public RequestingProcess {
 public:
  enum class Progress { kWaiting, kStarting, kPlaying, kIdle, kFinished };

  // After kVanish, the caller cuts the host's power.
  virtual void ApplyRequest(const ViewerRequest& request) = 0;
  virtual Progress GetProgress() const = 0;
  const ViewerRequest& play_request() const { return play_request_; }

 protected:
  ViewerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play);

  const Title& title() const { return *title_; }
  const StreamCall& play_call() const { return play_call_; }  // With the stream ID.
  const std::vector<std::string>& controller_names() const { return controller_names_; }

  // Stops the stream that this one has replaced, and takes over the later requests of its viewer.
  void TakeOverViewer();

 private:
  const ViewerRequest play_request_;
  std::shared_ptr<const Title> title_;
  StreamCall play_call_;
  std::vector<std::string> controller_names_;
};

}  // namespace wavelength
