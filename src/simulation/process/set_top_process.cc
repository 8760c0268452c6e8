#include "simulation/process/set_top_process.h"

#include "protocol/timing.h"
#include "scenario/viewer_commands.h"

namespace wavelength {

SetTopProcess::SetTopProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play)
    : ViewerProcess(world, host, play),
      controllers_{controller_names().size(), world.random.DrawIndex(controller_names().size())},
      recorder_(play.viewer, /*is_slow=*/false, now() - world.clock.now()),
      core_(play_call(), controllers_, *this) {
  recorder_.SetCommandTime(play.time);
  core_.Start(now());
}

ViewerProcess::Progress SetTopProcess::GetProgress() const {
  if (core_.is_finished()) return Progress::kFinished;
  if (core_.is_paused() || core_.is_queued()) return Progress::kIdle;
  if (core_.is_playing()) return Progress::kPlaying;
  return core_.is_clock_running() ? Progress::kStarting : Progress::kWaiting;
}

void SetTopProcess::ApplyRequest(const ViewerRequest& request) {
  recorder_.SetCommandTime(request.time);
  if (request.action != ViewerAction::kVanish) {
    return ApplyViewerRequest(request, title().duration(), core_, now());
  }
  core_.AdvancePlayout(now());
  RecordEvent(recorder_.MakeVanishEvent(now()));
}

void SetTopProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (const auto* data = std::get_if<MediaDataMessage>(&message)) {
    core_.HandleMediaData(data->size, frames_->ConsumeData(*data), data->source.rendition, now());
  } else if (const auto* header = std::get_if<MediaHeaderMessage>(&message)) {
    core_.HandleMediaResponse(header->clock, media_request_time_, now());
  } else if (std::holds_alternative<MediaEndMessage>(message)) {
    core_.HandleMediaEnd(now());
  } else if (std::holds_alternative<MediaRefusal>(message)) {
    core_.HandleMediaFailure(MediaFailure::kRejected, now());
  } else {
    CompleteRequest(socket, &message);
  }
}

void SetTopProcess::HandleClose(SocketId socket) {
  if (socket == media_socket_) core_.HandleMediaFailure(MediaFailure::kConnectionLost, now());
  CompleteRequest(socket, nullptr);
}

Instant SetTopProcess::Flush() {
  core_.HandleTimer(now());
  // The offset returns to 0 at a seek.
  const Bytes offset = core_.buffer().played_offset();
  if (world().IsInMeasurementWindow())
    world().played_size += std::max(offset - played_offset_, 0_B);
  played_offset_ = offset;
  return core_.GetNextDeadline();
}

void SetTopProcess::SendCall(CallAttempt attempt, const StreamCall& call, Duration timeout) {
  SendRequest(controller_names()[attempt.controller_index], call, timeout,
              [this, attempt](const SimulatedMessage* reply) {
                if (reply == nullptr) return core_.HandleCallFailure(attempt, "no reply", now());
                core_.HandleReply(attempt, std::get<StreamReply>(*reply), now());
              });
}

void SetTopProcess::OpenMedia(const StreamReply& location, Bytes offset) {
  stream_id_ = location.stream_id;
  relay_ = location.relay;
  const MediaRequest request{location.stream_id, location.generation, offset};
  RequestMedia(Connect(relay_), request);
  HedgeConnect(request, 0s);
}

// As in StreamClient: more connections race a handshake that has taken `elapsed` so far.
void SetTopProcess::HedgeConnect(const MediaRequest& request, Duration elapsed) {
  const Duration delay = std::max(elapsed, core_.timeouts().GetConnectHedgeDelay());
  host().RunAfter(delay, [this, request, elapsed = elapsed + delay, first_socket = media_socket_] {
    const SimulatedNetwork& network = world().network;
    if (media_socket_ != first_socket || network.GetHandshakeDelay(first_socket) == 0s) return;
    const SocketId socket = Connect(relay_);
    if (network.GetHandshakeDelay(socket) >= network.GetHandshakeDelay(first_socket)) {
      Close(socket);
    } else {
      Close(first_socket);
      RequestMedia(socket, request);
    }
    HedgeConnect(request, elapsed);
  });
}

void SetTopProcess::RequestMedia(SocketId socket, const MediaRequest& request) {
  media_socket_ = socket;
  media_request_time_ = now() + world().network.GetHandshakeDelay(socket);
  Send(socket, request);
}

void SetTopProcess::SendRelayHeartbeat() {
  SendRequest(relay_, RelayHeartbeatMessage{stream_id_}, kViewerHeartbeatInterval,
              [](const SimulatedMessage*) {});
}

void SetTopProcess::RecordEvent(std::optional<ViewerEvent> event) {
  if (!event) return;
  if (world().trace != nullptr) {
    std::string line = FormatViewerEvent(*event);
    line.pop_back();
    world().WriteTrace(fmt::format(
        "{} event stream_id: {} {} level: {} playout_us: {}", host().name(), event->stream_id, line,
        core_.buffer().level().count(), core_.buffer().position().count()));
  }
  world().viewer_events.push_back(std::move(*event));
}

}  // namespace wavelength
