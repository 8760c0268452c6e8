#include "simulation/process/set_top_process.h"

#include "protocol/timing.h"
#include "scenario/viewer_commands.h"

namespace wavelength {

SetTopProcess::SetTopProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play)
    : ViewerProcess(world, host, play),
      calls_only_controllers_(
          world.random.DrawBernoulli(world.model.controller_only_viewer_fraction)),
      servers_{controller_names().size(), world.random.DrawIndex(controller_names().size())},
      recorder_(play.replaces_stream ? MakeSuccessorNumber(std::ssize(world.hosts)) : play.viewer,
                /*is_slow=*/false, now() - world.clock.now()),
      core_(play_call(), servers_, *this, play_call().stream_id) {
  if (!calls_only_controllers_ &&
      !world.random.DrawBernoulli(world.model.cold_cache_viewer_fraction)) {
    servers_.relays = ListRelays(/*includes_stopped=*/true);
  }
  recorder_.SetCommandTime(play.time);
  core_.Start(now());
}

RelayList SetTopProcess::ListRelays(bool includes_stopped) const {
  const ClusterConfig& cluster = world().cluster;
  const RegionConfig& region =
      *FindConfigEntry(cluster.regions, "region", play_call().region).value();
  RelayUrls names;
  for (const RelayConfig& relay : cluster.relays) {
    if (!includes_stopped && world().hosts.at(relay.name).program() == nullptr) continue;
    if (relay.region == region.name) names.own.push_back(relay.name);
    if (std::ranges::count(region.fallback_regions, relay.region) > 0)
      names.fallback.push_back(relay.name);
  }
  return std::make_shared<const RelayUrls>(std::move(names));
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
    HandleMediaHeader(*header);
  } else if (const auto* reply = std::get_if<MediaReplyMessage>(&message)) {
    HandleMediaReply(socket, *reply);
  } else if (std::holds_alternative<MediaEndMessage>(message)) {
    has_media_ended_ = true;
    ReadMedia();
  } else if (std::holds_alternative<MediaRefusal>(message)) {
    core_.HandleMediaFailure(MediaFailure::kRejected, now());
  } else {
    CompleteRequest(socket, &message);
  }
}

void SetTopProcess::HandleMediaHeader(const MediaHeaderMessage& header) {
  relay_clock_zero_ = media_request_time_ - header.clock;
  core_.HandleMediaResponse(header.clock, media_request_time_, now(), header.burst_end_offset);
}

void SetTopProcess::HandleMediaReply(SocketId socket, const MediaReplyMessage& message) {
  const Instant request_time = media_attempt_times_.at(socket) + message.call_time;
  const SimulatedMessage response = message;
  reply_media_socket_ = socket;
  CompleteRequest(socket, &response);
  if (std::exchange(reply_media_socket_, 0) != 0) return world().network.ResetSocket(socket);
  if (!message.header) return core_.HandleMediaFailure(MediaFailure::kRejected, now());
  media_request_time_ = request_time;
  HandleMediaHeader(*message.header);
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
  const CallServer& server = attempt.server;
  const SocketId socket = SendRequest(
      server.is_relay() ? server.relay_url : controller_names()[server.controller_index],
      server.is_relay() ? SimulatedMessage(ViewerCallMessage{call, attempt.requests_media}) : call,
      attempt.timeout,
      [this, attempt](const SimulatedMessage* response) { HandleCallResponse(attempt, response); },
      core_.timeouts().GetConnectHedgeDelay());
  if (attempt.requests_media) {
    media_attempt_times_[socket] = now() + world().network.GetHandshakeDelay(socket);
  }
}

void SetTopProcess::HandleCallResponse(const CallAttempt& attempt,
                                       const SimulatedMessage* response) {
  if (response == nullptr) return core_.HandleCallFailure(attempt, "no reply", now());
  const auto* media_reply = std::get_if<MediaReplyMessage>(response);
  const StreamReply& reply = media_reply ? media_reply->reply : std::get<StreamReply>(*response);
  if (reply.problem && reply.problem->reason == ProblemReason::kSwitchUnresolved) {
    world().ReportViolation(host().name() + " named its rendition and got switch_unresolved");
  }
  if (relay_.empty()) relay_ = reply.relay;
  if (!reply.problem) return core_.HandleReply(attempt, reply, now());
  // Retry-After has whole seconds, and at least one.
  Problem problem = *reply.problem;
  problem.retry_after = std::max(1s, std::chrono::ceil<std::chrono::seconds>(problem.retry_after));
  core_.HandleReply(attempt, {.problem = std::move(problem)}, now());
}

void SetTopProcess::CancelMediaAttempts() {
  for (const auto& [socket, time] : std::exchange(media_attempt_times_, {})) CancelRequest(socket);
}

AttemptProgress SetTopProcess::GetAttemptProgress() const {
  AttemptProgress progress;
  for (const auto& [socket, time] : media_attempt_times_) {
    progress.connected_count += world().network.HasCompletedTcpHandshake(socket) ? 1 : 0;
    progress.has_reached_relay |= world().network.HasCompletedTlsHandshake(socket);
  }
  return progress;
}

// The request follows a reply on its connection, and is not sent over the simulated network.
void SetTopProcess::RefreshRelayList(const CallServer& /*server*/) {
  if (calls_only_controllers_) return;
  const NetworkProfile& profile = world().topology.profile();
  host().RunAfter(profile.access_round_trip + profile.backbone_round_trip,
                  [this] { servers_.relays = ListRelays(/*includes_stopped=*/false); });
}

void SetTopProcess::PreconnectToRelay(const std::string& relay_url) {
  Preconnect(relay_url, servers_.has_relays() ? kIdleConnectionTimeout : kMaxPreconnectionAge,
             core_.timeouts().GetConnectHedgeDelay());
}

void SetTopProcess::OpenMedia(const StreamReply& location, Bytes offset) {
  relay_ = location.relay;
  const bool has_response = reply_media_socket_ != 0;
  media_socket_ = has_response ? std::exchange(reply_media_socket_, 0)
                               : AcquireConnection(location.relay_url, kMaxPreconnectionAge,
                                                   core_.timeouts().GetConnectHedgeDelay());
  for (const RelayConfig& relay : world().cluster.relays) CloseIdleConnections(relay.name);
  if (has_response) return;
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
  if (event->kind == ViewerEventKind::kAdmitted && play_request().replaces_stream) {
    host().RunAfter(0s, [this] { TakeOverViewer(); });
  }
  world().viewer_events.push_back(std::move(*event));
}

}  // namespace wavelength
