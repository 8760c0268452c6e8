#include "simulation/process/set_top_process.h"

#include "protocol/timing.h"
#include "scenario/viewer_commands.h"

namespace wavelength {

SetTopProcess::SetTopProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play)
    : ViewerProcess(world, host, play),
      servers_{controller_names().size(), world.random.DrawIndex(controller_names().size())},
      recorder_(play.viewer, /*is_slow=*/false, now() - world.clock.now()),
      core_(play_call(), servers_, *this, play_call().stream_id) {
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
    unread_data_.push_back({*data, now() - relay_clock_zero_});
    ReadMedia();
  } else if (const auto* header = std::get_if<MediaHeaderMessage>(&message)) {
    relay_clock_zero_ = media_request_time_ - header->clock;
    core_.HandleMediaResponse(header->clock, media_request_time_, now(), header->burst_end_offset);
  } else if (std::holds_alternative<MediaEndMessage>(message)) {
    has_media_ended_ = true;
    ReadMedia();
  } else if (std::holds_alternative<MediaRefusal>(message)) {
    core_.HandleMediaFailure(MediaFailure::kRejected, now());
  } else {
    CompleteRequest(socket, &message);
  }
}

// As in StreamClient, only a client that is behind its relay's clock leaves bytes in its socket.
// They must fit once the position reaches the relay's clock at their arrival, or they overflow.
void SetTopProcess::ReadMedia() {
  core_.AdvancePlayout(now());
  while (!unread_data_.empty()) {
    auto& [remainder, relay_clock] = unread_data_.front();
    MediaDataMessage data = remainder;
    if (core_.is_behind_relay() && core_.buffer().position() < relay_clock)
      data.size = std::min(data.size, core_.GetFreeSpace());
    if (data.size == 0_B && remainder.size > 0_B) return;
    remainder.size -= data.size;
    remainder.source.offset += data.size;
    if (remainder.size == 0_B) unread_data_.pop_front();
    core_.HandleMediaData(data.size, frames_->ConsumeData(data), data.source.rendition, now());
  }
  if (std::exchange(has_media_ended_, false)) core_.HandleMediaEnd(now());
}

void SetTopProcess::CloseMedia() {
  Close(std::exchange(media_socket_, 0));
  unread_data_.clear();
  has_media_ended_ = false;
}

void SetTopProcess::HandleClose(SocketId socket) {
  if (socket == media_socket_ && !has_media_ended_) {
    core_.HandleMediaFailure(MediaFailure::kConnectionLost, now());
  }
  CompleteRequest(socket, nullptr);
}

Instant SetTopProcess::Flush() {
  if (!unread_data_.empty()) ReadMedia();
  core_.HandleTimer(now());
  // The offset returns to 0 at a seek.
  const Bytes offset = core_.buffer().played_offset();
  if (world().IsInMeasurementWindow())
    world().played_size += std::max(offset - played_offset_, 0_B);
  played_offset_ = offset;
  constexpr Duration kFullBufferPollInterval = 10ms;
  return std::min(core_.GetNextDeadline(),
                  unread_data_.empty() ? Instant::max() : now() + kFullBufferPollInterval);
}

void SetTopProcess::SendCall(const CallAttempt& attempt, const StreamCall& call) {
  SendRequest(
      controller_names()[attempt.server.controller_index], call, attempt.timeout,
      [this, attempt](const SimulatedMessage* reply) {
        if (reply == nullptr) return core_.HandleCallFailure(attempt, "no reply", now());
        const auto& answer = std::get<StreamReply>(*reply);
        if (answer.problem && answer.problem->reason == ProblemReason::kSwitchUnresolved) {
          world().ReportViolation(host().name() + " named its rendition and got switch_unresolved");
        }
        if (relay_.empty()) relay_ = answer.relay;
        core_.HandleReply(attempt, answer, now());
      },
      core_.timeouts().GetConnectHedgeDelay());
}

void SetTopProcess::PreconnectToRelay(const std::string& relay_url) {
  if (relay_url == preconnected_url_ && now() - connect_time_ < kMaxPreconnectionAge) return;
  connect_time_ = now();
  Close(media_socket_);
  media_socket_ =
      Connect(relay_url, ConnectionSetup::kHandshake, core_.timeouts().GetConnectHedgeDelay());
  preconnected_url_ = relay_url;
}

void SetTopProcess::OpenMedia(const StreamReply& location, Bytes offset) {
  relay_ = location.relay;
  PreconnectToRelay(location.relay_url);
  preconnected_url_.clear();
  media_request_time_ = now() + world().network.GetHandshakeDelay(media_socket_);
  Send(media_socket_, MediaRequest{location.stream_id, location.generation, offset});
}

void SetTopProcess::SendRelayHeartbeat() {
  if (relay_.empty()) return;  // No reply has named one, so the real client has no URL either.
  SendRequest(relay_, RelayHeartbeatMessage{play_call().stream_id}, kViewerHeartbeatInterval,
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
