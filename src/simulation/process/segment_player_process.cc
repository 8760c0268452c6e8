#include "simulation/process/segment_player_process.h"

#include "protocol/redirecting_relays.h"
#include "scenario/viewer_commands.h"

namespace wavelength {
namespace {

using enum ViewerEventKind;

constexpr Duration kCallTimeout = 15s;
constexpr Duration kCallRetryDelay = 100ms;
// Those of Shaka Player, which are the shortest.
constexpr Duration kFirstByteTimeout = 10s;
constexpr Duration kSilenceTimeout = 5s;
// Chromium opens a second connection if the first has no answer by then.
constexpr Duration kSynTimeout = 250ms;
// A browser demultiplexes a segment before it requests the next one.
constexpr Duration kRequestGap = 100ms;
// As in SegmentRedirector.
constexpr Duration kPlanRetryDelay = 500ms;

// Tells CheckRecordedHistory which relay `viewer` awaits from `time` on, if one may fall silent.
void RecordSegmentRequest(SimulatedWorld& world, Duration time, int64_t viewer,
                          const std::string& relay) {
  if (!world.model.excuses_segment_player_stalls) return;
  world.viewer_events.push_back(
      {.time = time, .viewer = viewer, .kind = kCallConnected, .detail = relay});
}

// A simulated relay's URL is its name.
std::vector<std::string> ListRedirectingRelays(const SimulatedWorld& world,
                                               const std::string& region, StreamReply stream) {
  const RegionConfig& config = **FindConfigEntry(world.cluster.regions, "region", region);
  std::vector<RedirectCandidate> own_relays;
  std::vector<std::string> fallback_names;
  for (const RelayConfig& relay : world.cluster.relays) {
    if (relay.region == region) own_relays.push_back({relay.name, relay.GetFailureDomain()});
    if (std::ranges::count(config.fallback_regions, relay.region) > 0)
      fallback_names.push_back(relay.name);
  }
  stream.relay_url = stream.relay;
  return ChooseRedirectingRelays(stream, std::move(own_relays), fallback_names);
}

}  // namespace

SegmentPlayerProcess::SegmentPlayerProcess(SimulatedWorld& world, SimulatedHost& host,
                                           const ViewerRequest& play)
    : ViewerProcess(world, host, play), viewer_(play.viewer), play_time_(play.time) {
  SendCall(play_call());
}

void SegmentPlayerProcess::ApplyRequest(const ViewerRequest& request) {
  const bool is_leaving =
      request.action == ViewerAction::kStop || request.action == ViewerAction::kVanish;
  const char* detail = request.action == ViewerAction::kStop ? "stop" : "vanish";
  if (!playout_) {
    if (!is_leaving || std::exchange(has_left_, true)) return;
    CancelCall();
    if (!was_queued_) return;
    return RecordEvent({ReadTime(), viewer_, play_call().stream_id, kEnded, {}, 0, detail});
  }
  if (is_leaving) {
    playout_->Finish(kEnded, detail, ReadTime());
    if (request.action == ViewerAction::kStop) AbortRequest();
  } else if (request.action == ViewerAction::kSeek) {
    playout_->Advance(ReadTime());
    const Duration position =
        ComputeSeekPosition(request, title().duration(), playout_->position());
    if (!playout_->Seek(position, ReadTime())) return;
    AbortRequest();
    request_time_ = now();
  } else {
    playout_->SetPaused(request.action == ViewerAction::kPause, ReadTime());
  }
}

ViewerProcess::Progress SegmentPlayerProcess::GetProgress() const {
  if (!playout_) {
    if (has_left_) return Progress::kFinished;
    return was_queued_ ? Progress::kIdle : Progress::kWaiting;
  }
  if (playout_->is_finished()) return Progress::kFinished;
  if (playout_->is_paused()) return Progress::kIdle;
  return playout_->is_playing() ? Progress::kPlaying : Progress::kStarting;
}

// The player's application hedges its calls, by sending each to every controller.
void SegmentPlayerProcess::SendCall(const StreamCall& call) {
  for (const std::string& controller : controller_names()) SendAttempt(call, controller);
}

void SegmentPlayerProcess::SendAttempt(const StreamCall& call, const std::string& controller) {
  if (!AwaitsReply(call)) return;
  call_sockets_[controller] = SendRequest(
      controller, call, kCallTimeout,
      [this, call, controller](const SimulatedMessage* message) {
        if (!AwaitsReply(call)) return;
        const auto* reply = std::get_if<StreamReply>(message);
        if (reply && (!reply->problem || reply->problem->reason != ProblemReason::kNotLeader)) {
          return HandleDecision(*reply);
        }
        host().RunAfter(kCallRetryDelay,
                        [this, call, controller] { SendAttempt(call, controller); });
      },
      kSynTimeout);
}

void SegmentPlayerProcess::CancelCall() {
  for (const auto& [controller, socket] : std::exchange(call_sockets_, {})) CancelRequest(socket);
}

bool SegmentPlayerProcess::AwaitsReply(const StreamCall& call) const {
  return !has_left_ && !playout_ && was_queued_ == (call.kind == StreamCallKind::kGet);
}

void SegmentPlayerProcess::HandleDecision(const StreamReply& reply) {
  CancelCall();
  const StreamId id = play_call().stream_id;
  const Duration latency = ReadTime() - play_time_;
  if (reply.problem) {
    has_left_ = true;
    return RecordEvent({ReadTime(), viewer_, was_queued_ ? id : 0, kRefused, latency, 0,
                        std::string(GetReasonName(reply.problem->reason))});
  }
  if (reply.state == pb::STREAM_QUEUED) {
    if (!std::exchange(was_queued_, true)) {
      RecordEvent({ReadTime(), viewer_, id, kQueued, latency, reply.wait.count()});
    }
    return SendCall({.kind = StreamCallKind::kGet, .stream_id = id});
  }
  RecordEvent({ReadTime(), viewer_, id, kAdmitted, latency});
  SegmentPlayout::Options options{viewer_,
                                  id,
                                  {},
                                  ChoosePlayerModel(viewer_),
                                  std::bind_front(&SegmentPlayerProcess::RecordEvent, this)};
  const KeyframeTable& keyframes = title().renditions()[0].keyframes();
  for (size_t index = 0; index <= keyframes.size(); ++index) {
    options.segment_times.push_back(keyframes[index].time);
  }
  playout_.emplace(std::move(options), play_call().position, was_queued_ ? ReadTime() : play_time_);
  redirectors_ = ListRedirectingRelays(world(), play_call().region, reply);
}

void SegmentPlayerProcess::RequestSegment() {
  const StreamCall call{.kind = StreamCallKind::kLocate,
                        .stream_id = play_call().stream_id,
                        .client_position = ClientPosition{.is_playing = false},
                        .segment_index = playout_->next_segment_index()};
  RecordSegmentRequest(world(), ReadTime(), viewer_, redirectors_[0]);
  redirect_socket_ = SendRequest(
      redirectors_[0], ViewerCallMessage{.call = call, .client_data = playout_->GetClientData()},
      kFirstByteTimeout, std::bind_front(&SegmentPlayerProcess::HandleRedirect, this), kSynTimeout);
}

Instant SegmentPlayerProcess::LoadPositionTrack() {
  if (position_socket_ != 0) return Instant::max();
  if (now() < position_retry_time_) return position_retry_time_;
  if (const Duration delay = playout_->GetPositionRequestDelay(); delay > 0s) {
    return delay == Duration::max() ? Instant::max() : now() + delay;
  }
  const uint32_t index = playout_->TakePositionIndex();
  position_socket_ = SendRequest(
      redirectors_[0],
      ViewerCallMessage{{.stream_id = play_call().stream_id}, /*requests_media=*/false, index},
      kFirstByteTimeout,
      [this](const SimulatedMessage* response) {
        position_socket_ = 0;
        if (response == nullptr) position_retry_time_ = now() + kSegmentRetryDelay;
      },
      kSynTimeout);
  return Instant::max();
}

void SegmentPlayerProcess::HandleRedirect(const SimulatedMessage* response) {
  redirect_socket_ = 0;
  if (response == nullptr) {
    std::ranges::rotate(redirectors_, redirectors_.begin() + 1);
    return HandleFailure();
  }
  const auto& reply = std::get<StreamReply>(*response);
  if (reply.problem) {
    const ProblemReason reason = reply.problem->reason;
    if (reason == ProblemReason::kSuspended) playout_->RecordSuspension(ReadTime());
    if (reason >= ProblemReason::kNoCapacity) return HandleFailure(kPlanRetryDelay);
    return playout_->Finish(kLost, std::string(GetReasonName(reason)), ReadTime());
  }
  const bool reuses_connection =
      std::exchange(has_idle_connection_, false) && relay_ == reply.relay;
  relay_ = reply.relay;
  RecordSegmentRequest(world(), ReadTime(), viewer_, relay_);
  media_socket_ =
      Connect(relay_, reuses_connection ? ConnectionSetup::kKeptAlive : ConnectionSetup::kHandshake,
              kSynTimeout);
  Send(media_socket_, MediaRequest{.stream_id = reply.stream_id,
                                   .generation = reply.generation,
                                   .segment_index = playout_->next_segment_index()});
  media_request_time_ = now();
  silence_deadline_ = now() + kFirstByteTimeout;
  walker_.emplace(title());
  frames_.clear();
}

void SegmentPlayerProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (CompleteRequest(socket, &message) || socket != media_socket_) return;
  silence_deadline_ = now() + kSilenceTimeout;
  if (const auto* data = std::get_if<MediaDataMessage>(&message)) {
    const bool had_frame = !frames_.empty();
    std::ranges::copy(walker_->ConsumeData(*data), std::back_inserter(frames_));
    if (!had_frame && !frames_.empty()) playout_->BeginSegment(relay_, ReadTime());
  } else if (!std::holds_alternative<MediaHeaderMessage>(message)) {
    // The segment has ended, or the relay has refused it with a redirect to the return URL.
    Close(std::exchange(media_socket_, 0));
    has_idle_connection_ = true;
    if (std::holds_alternative<MediaRefusal>(message)) return;
    playout_->CompleteSegment(frames_, ReadTime());
    request_time_ = now() + kRequestGap;
  }
}

void SegmentPlayerProcess::HandleClose(SocketId socket) {
  if (CompleteRequest(socket, nullptr) || socket != media_socket_) return;
  // hls.js takes the next copy of the variant after any failed request.
  if (ChoosePlayerModel(viewer_).signal == PositionSignal::kPositionTrack) {
    std::ranges::rotate(redirectors_, redirectors_.begin() + 1);
  }
  HandleFailure();
}

void SegmentPlayerProcess::AbortRequest() {
  CancelRequest(std::exchange(redirect_socket_, 0));
  Close(std::exchange(media_socket_, 0));
}

void SegmentPlayerProcess::HandleFailure(Duration delay) {
  AbortRequest();
  playout_->RecordDisconnection(ReadTime());
  request_time_ = now() + delay;
}

Instant SegmentPlayerProcess::Flush() {
  if (!playout_) return Instant::max();
  const Duration playout_time = playout_->Advance(ReadTime());
  const Bytes played_size = playout_->TakePlayedSize();
  if (world().IsInMeasurementWindow()) world().played_size += played_size;
  Instant time =
      playout_time == Duration::max() ? Instant::max() : now() + (playout_time - ReadTime());
  time = std::min(time, LoadPositionTrack());
  if (media_socket_ != 0 && now() >= silence_deadline_) HandleFailure();
  if (media_socket_ != 0) return std::min(time, silence_deadline_);
  if (redirect_socket_ != 0 || !playout_->NeedsSegment()) return time;
  if (now() < request_time_) return std::min(time, request_time_);
  RequestSegment();
  return time;
}

void SegmentPlayerProcess::RecordEvent(ViewerEvent event) {
  if (event.kind == ViewerEventKind::kConnected) event.latency = now() - media_request_time_;
  if (world().trace != nullptr) {
    std::string line = FormatViewerEvent(event);
    line.pop_back();
    world().WriteTrace(
        fmt::format("{} event stream_id: {} {}", host().name(), event.stream_id, line));
  }
  world().viewer_events.push_back(std::move(event));
}

}  // namespace wavelength
