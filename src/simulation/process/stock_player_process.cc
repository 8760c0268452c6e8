#include "simulation/process/stock_player_process.h"

#include "scenario/viewer_commands.h"

namespace wavelength {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kReadTimeout = 3s;
constexpr double kBlockProbability = 0.03;  // After each read.
constexpr double kMaxBlockSeconds = 5;

}  // namespace

StockPlayerProcess::StockPlayerProcess(SimulatedWorld& world, SimulatedHost& host,
                                       const ViewerRequest& play)
    : ViewerProcess(world, host, play) {
  StreamCall call = play_call();
  call.is_stock_player = true;
  SendCall(call);
}

void StockPlayerProcess::ApplyRequest(const ViewerRequest& request) {
  if (request.action == ViewerAction::kVanish || is_finished_) return;
  if (request.action == ViewerAction::kStop) return Finish();
  if (is_call_pending_) return;
  is_paused_ = request.action == ViewerAction::kPause;
  StreamCall call = MakeCall(is_paused_ ? StreamCallKind::kPause : StreamCallKind::kResume);
  if (request.action == ViewerAction::kSeek) {
    CloseMedia();
    call.kind = StreamCallKind::kSeek;
    call.position = MakePlayCall(request, title().duration()).position;
  }
  SendCall(call);
}

ViewerProcess::Progress StockPlayerProcess::GetProgress() const {
  if (is_finished_) return Progress::kFinished;
  if (!has_decision_) return Progress::kWaiting;
  if (is_paused_ || !frames_) return Progress::kIdle;
  return now() - last_data_time_ < 1s ? Progress::kPlaying : Progress::kStarting;
}

void StockPlayerProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (CompleteRequest(socket, &message)) return;
  silence_deadline_ = now() + kReadTimeout;
  if (const auto* data = std::get_if<MediaDataMessage>(&message)) return HandleData(*data);
  if (!std::holds_alternative<MediaEndMessage>(message)) return;
  if (next_frame_index_ != title().frame_count()) {
    world().ReportViolation(
        fmt::format("the media of {} ended at frame {}", host().name(), next_frame_index_));
  }
  Finish();
}

void StockPlayerProcess::HandleClose(SocketId socket) {
  if (!CompleteRequest(socket, nullptr)) Reconnect();
}

Instant StockPlayerProcess::Flush() {
  if (media_socket_ == 0 || is_paused_ || is_call_pending_) return Instant::max();
  if (now() >= silence_deadline_) Reconnect();
  return silence_deadline_;
}

StreamCall StockPlayerProcess::MakeCall(StreamCallKind kind) const {
  return {.kind = kind, .stream_id = play_call().stream_id};
}

void StockPlayerProcess::SendCall(const StreamCall& call) {
  if (is_finished_) return;
  is_call_pending_ = true;
  const std::string& controller =
      controller_names()[world().random.DrawIndex(controller_names().size())];
  SendRequest(controller, call, kCallTimeout, [this, call](const SimulatedMessage* message) {
    if (is_finished_) return;
    const auto* reply = std::get_if<StreamReply>(message);
    has_decision_ |= reply != nullptr;
    // As in StreamService::WaitForRelay, a locate call outlasts every lack of capacity.
    const ProblemReason min_retried_reason = call.kind == StreamCallKind::kLocate
                                                 ? ProblemReason::kNoCapacity
                                                 : ProblemReason::kSuspended;
    if (reply == nullptr || (reply->problem && reply->problem->reason >= min_retried_reason)) {
      return host().RunAfter(kRetryDelay, [this, call] { SendCall(call); });
    }
    is_call_pending_ = false;
    HandleReply(call.kind, *reply);
  });
}

void StockPlayerProcess::HandleReply(StreamCallKind kind, const StreamReply& reply) {
  using enum StreamCallKind;
  silence_deadline_ = now() + kReadTimeout;
  if (reply.problem) {
    world().unresolved_stock_player_count +=
        reply.problem->reason == ProblemReason::kSwitchUnresolved;
    return Finish();
  }
  if (reply.state == pb::STREAM_QUEUED) return SendCall(MakeCall(kGet));
  if (kind == kLocate) {
    media_socket_ = Connect(reply.relay);
    return Send(media_socket_, MediaRequest{reply.stream_id, reply.generation, offset_});
  }
  if (kind != kPause && kind != kResume) {
    playback_index_ = reply.playback_index;
    next_frame_index_ = reply.first_frame_index;
    offset_ = 0_B;
    frames_.emplace(title());
  }
  if (media_socket_ == 0) Reconnect();
}

void StockPlayerProcess::HandleData(const MediaDataMessage& data) {
  last_data_time_ = now();
  offset_ += data.size;
  for (const ParsedFrame& frame : frames_->ConsumeData(data)) {
    if (frame.is_corrupt || frame.index != next_frame_index_++) {
      world().ReportViolation(fmt::format("stock player {} (stream {:016x}) got a wrong frame {}",
                                          host().name(), play_call().stream_id, frame.index));
      return Finish();
    }
  }
  if (data.is_continuation || !world().random.DrawBernoulli(kBlockProbability)) return;
  host().Pause();
  world().clock.ScheduleAfter(FromSeconds(world().random.DrawUniform(0, kMaxBlockSeconds)),
                              [&host = host()] { host.Resume(); });
}

void StockPlayerProcess::Reconnect() {
  CloseMedia();
  if (is_paused_ || is_call_pending_) return;
  StreamCall call = MakeCall(StreamCallKind::kLocate);
  call.playback_index = playback_index_;
  call.client_position = {offset_};
  SendCall(call);
}

void StockPlayerProcess::CloseMedia() { Close(std::exchange(media_socket_, 0)); }

void StockPlayerProcess::Finish() {
  is_finished_ = true;
  CloseMedia();
}

}  // namespace wavelength
