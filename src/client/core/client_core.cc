#include "client/core/client_core.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

using enum ClientEventKind;

constexpr Duration kQueuePollDelay = 20ms;
// A silent server is noticed only when its long poll ends, so the polls shorten near wait_s.
constexpr Duration kLongPollDuration = 2s;
constexpr Duration kFinalLongPollDuration = 500ms;
// A controller needs up to a second to notice a silent relay, so the client asks repeatedly.
constexpr Duration kSilenceQueryInterval = 100ms;

// A client that no server has answered for this long keeps its stream through its last relay.
constexpr Duration kRelayHeartbeatInterval = 4s;
static_assert(kRelayHeartbeatInterval > kViewerHeartbeatInterval &&
              2 * kRelayHeartbeatInterval < kVanishTimeout);

// A long startup runs at the floor rate, and a new plan shortens it if capacity has become free.
constexpr Duration kStartupReplanInterval = 3s;

// A client that lacks video waits for it on its connection, until the relay's clock leads its own
// by this much. That lead is guard time, and a new plan would add no more.
constexpr Duration kMaxRelayClockLead = kFailoverGuardTime;
// The same at a relay that lacks CPU time. A new plan discards the reads that it has begun, so with
// a limit below its lateness it would deliver nothing.
constexpr Duration kMaxLateRelayClockLead = 20s;
// A relay counts as late for this long after a stall's locate, if the next plan is late too.
constexpr Duration kLateRelayMemory = 2 * kMaxLateRelayClockLead;

// While the next plan waits for space in a full buffer, its relay sends a byte every 0.4 s as a
// keepalive. A client that limits its reads leaves space for 25 s of those.
constexpr Bytes kKeepaliveHeadroom = 64_B;

// A controller answers a call only if the list of relays is out of date. It sends a new list at
// most this often, which is a tenth of the rate of heartbeats.
constexpr Duration kRelayRefreshInterval = 10 * kViewerHeartbeatInterval;

// Longer than a takeover, and short enough for a prompt refusal. The leader also releases a stream
// whose kStop never arrives.
constexpr Duration kPlayRetryTimeout = 3s;
// A leader that admits 2,000 plays a second answers a backlog of 120,000 within this time.
constexpr Duration kShedPlayRetryTimeout = 1min;
// The starts of a backlog can take the CPU time of relays that will have enough once it has
// drained. This is shorter, because each attempt takes CPU time, and the shortage can be
// lasting.
constexpr Duration kCpuShortageRetryTimeout = kShedPlayRetryTimeout / 2;
// A server without a reply may only be slow. This leaves time for two attempts with a doubled
// timeout.
constexpr Duration kSilentPlayRetryTimeout = 15s;
// The leader keeps a parked stream for this long.
constexpr Duration kStreamRetryTimeout = 2min;

// Whether another attempt of the same call can get another answer soon.
bool IsRetryable(StreamCallKind kind, ProblemReason reason) {
  if (kind == StreamCallKind::kPlay) {
    return reason == ProblemReason::kNotLeader || reason == ProblemReason::kStoreUnavailable ||
           IsSheddingReason(reason);
  }
  return reason == ProblemReason::kQuotaExceeded ||
         (reason >= ProblemReason::kNoCapacity && reason != ProblemReason::kQueueTimeout);
}

}  // namespace

ClientCore::ClientCore(StreamCall request, ServerDirectory& servers, ClientEffects& effects,
                       uint64_t seed)
    : effects_(effects),
      playout_(request.buffer_size, *this),
      servers_(servers),
      retrier_(servers, timeouts_, seed),
      request_(std::move(request)),
      reporter_(~seed) {
  request_.awaits_burst = true;
}

void ClientCore::Start(Instant now) {
  reporter_.BeginStartup(now);
  BeginCall(StreamCallKind::kPlay, now);
}

void ClientCore::Pause(Instant now) {
  AdvancePlayout(now);
  if (phase_ >= Phase::kReleasing || std::exchange(is_pause_requested_, true)) return;
  if (has_playback()) BeginPause(now);
  ReportEvent(kPaused, now);
}

void ClientCore::Resume(Instant now) {
  if (phase_ >= Phase::kReleasing || !std::exchange(is_pause_requested_, false)) return;
  ReportEvent(kResumed, now);
  if (!has_playback()) return;
  if (playout_.is_complete()) {
    playout_.StartClock(buffer().position(), now);
  } else {
    media_time_ = now;
    LocateStream(now);
    PreconnectToRelay(stream_->relay_url);
  }
}

void ClientCore::Seek(Duration position, Instant now) {
  AdvancePlayout(now);
  if (phase_ >= Phase::kReleasing) return;
  is_pause_requested_ = false;
  seek_position_ = position;
  if (!is_undecided()) BeginSeek(now);
  ReportEvent(kSeekStarted, now);
}

void ClientCore::SeekBy(Duration distance, Instant now) {
  AdvancePlayout(now);
  Duration position =
      seek_position_.value_or(is_undecided() ? request_.position : buffer().position());
  if (!is_undecided() && stream_) position = std::min(position, stream_->title_duration);
  Seek(std::max(position + distance, 0us), now);
}

void ClientCore::Stop(Instant now) {
  AdvancePlayout(now);
  is_stop_requested_ = true;
  if (std::exchange(defers_release_, false) && phase_ == Phase::kReleasing &&
      now < retrier_.start_time()) {
    return BeginCall(StreamCallKind::kStop, now);
  }
  // A request without a reply has no stream ID to release yet.
  if (phase_ != Phase::kRequesting && phase_ < Phase::kReleasing) FinishPlayback(kStopped, now);
  if (phase_ == Phase::kRequesting && retrier_.last_shed_time()) {
    retrier_.CancelRetry();
    if (retrier_.pending_attempt_count() == 0) AbandonCall(Problem(*retrier_.last_refusal()), now);
  }
}

void ClientCore::HandleReply(const CallAttempt& attempt, const StreamReply& reply, Instant now) {
  AdvancePlayout(now);
  if (!retrier_.IsCurrent(attempt)) return;
  if (reply.problem) {
    return deferred_reply_ ? ApplyDeferredReply(now) : HandleProblem(attempt, *reply.problem, now);
  }
  if (deferred_reply_ || !NamesPendingRelay(attempt, reply)) return ApplyReply(attempt, reply, now);
  deferred_reply_ = std::make_unique<DeferredReply>(
      DeferredReply{attempt, reply, now + timeouts_.GetRedirectDelay()});
  retrier_.CancelRetry();
  effects_.PreconnectToRelay(reply.relay_url);
}

bool ClientCore::NamesPendingRelay(const CallAttempt& attempt, const StreamReply& reply) const {
  return (reply.is_located || phase_ == Phase::kLocating) && RequestsMedia(*retrier_.kind()) &&
         !reply.relay_url.empty() && reply.relay_url != attempt.server.relay_url &&
         retrier_.IsPending({.relay_url = reply.relay_url});
}

void ClientCore::ApplyDeferredReply(Instant now) {
  const std::unique_ptr<DeferredReply> deferred = std::move(deferred_reply_);
  ApplyReply(deferred->attempt, deferred->reply, now);
}

void ClientCore::ApplyReply(const CallAttempt& attempt, const StreamReply& reply, Instant now) {
  CompleteCall(attempt, now);
  if (phase_ == Phase::kReleasing) return EnterPhase(Phase::kFinished, now);
  if (phase_ == Phase::kReceiving) return HandleSilenceReply(reply, now);
  if (phase_ == Phase::kIdle) {
    return BeginCall(StreamCallKind::kHeartbeat, now, kViewerHeartbeatInterval);
  }
  if (std::exchange(is_suspended_, false)) ReportEvent(kUnsuspended, now);
  if (phase_ == Phase::kLocating) return ConnectToRelay(reply, now);
  has_relay_failed_ = false;
  stream_ = reply;
  if (is_undecided()) return HandleDecision(now);
  seek_position_.reset();
  BeginPlayback(now);
}

void ClientCore::ConnectToRelay(const StreamReply& location, Instant now) {
  const bool returns_to_failed_relay = std::exchange(has_relay_failed_, false) &&
                                       location.relay == stream_->relay && reconnect_count_ == 1;
  stream_->relay = location.relay;
  stream_->relay_url = location.relay_url;
  stream_->backup_relay_url = location.backup_relay_url;
  EnterPhase(Phase::kConnecting, now);
  silence_deadline_ = now + (retrier_.handshake_backoff().IsActive(now)
                                 ? kBusyRelaySilenceTimeout
                                 : ChooseResponseTimeout(returns_to_failed_relay, now));
  effects_.OpenMedia(location, buffer().received_offset());
}

// A short timeout serves only the bound of a failover. Past that, it would discard the handshake
// with a busy relay, which has just confirmed the plan, for one with another busy relay.
Duration ClientCore::ChooseResponseTimeout(bool returns_to_failed_relay, Instant now) const {
  if (returns_to_failed_relay) return timeouts_.GetReturnTimeout();
  const Duration timeout = timeouts_.GetSilenceTimeout(/*has_ample_buffer=*/false);
  if (now - media_time_ < kMaxFailoverTime - kRelaySilenceTimeout) return timeout;
  return std::max(timeout, kMaxMediaResponseTimeout);
}

void ClientCore::HandleDecision(Instant now) {
  if (stream_->state == pb::STREAM_ENDED) {
    const Problem problem{ProblemReason::kQueueTimeout, "The request left the queue unadmitted"};
    return FinishPlayback(kRefused, now, &problem);
  }
  const bool is_admitted = stream_->state != pb::STREAM_QUEUED;
  if (phase_ == Phase::kRequesting) queue_deadline_ = now + stream_->wait;
  if (is_admitted || phase_ == Phase::kRequesting) {
    ReportEvent(is_admitted ? kAdmitted : kQueued, now);
  }
  if (is_stop_requested_) return FinishPlayback(kStopped, now);
  if (!is_admitted) {
    EnterPhase(Phase::kQueued, now);
    return BeginCall(StreamCallKind::kGet, now, kQueuePollDelay);
  }
  relay_heartbeat_time_ = now + kRelayHeartbeatInterval;
  if (seek_position_) return BeginSeek(now);
  BeginPlayback(now);
}

void ClientCore::HandleCallFailure(const CallAttempt& attempt, std::string_view detail,
                                   Instant now) {
  HandleReply(attempt, {.problem = Problem{ProblemReason::kNotLeader, std::string(detail)}}, now);
}

void ClientCore::HandleProblem(const CallAttempt& attempt, const Problem& problem, Instant now) {
  const StreamCallKind kind = *retrier_.kind();
  if (problem.reason == ProblemReason::kSuspended) {
    if (!std::exchange(is_suspended_, true)) ReportEvent(kSuspended, now);
    has_relay_failed_ = false;
    CancelAttempts();
    if (relay_heartbeat_time_) relay_heartbeat_time_ = now + kRelayHeartbeatInterval;
    return retrier_.RepeatCall(attempt, problem, now);
  }
  if (!IsRetryable(kind, problem.reason)) return AbandonCall(problem, now);
  retrier_.FailAttempt(attempt, problem, now);
  if (!HasCallExpired(kind, now)) return SendDueAttempt(now);
  retrier_.CancelRetry();
  // Another attempt of a play may still be admitted, and must not be abandoned.
  if (kind == StreamCallKind::kPlay && retrier_.pending_attempt_count() > 0) return;
  AbandonCall(retrier_.last_refusal().value_or(problem), now);
}

bool ClientCore::HasCallExpired(StreamCallKind kind, Instant now) const {
  const Duration age = now - retrier_.start_time();
  if (kind == StreamCallKind::kStop) return age >= kPlayRetryTimeout;
  const std::optional<Instant> shed_time = retrier_.last_shed_time();
  if (kind == StreamCallKind::kPlay) {
    if (shed_time) {
      const bool lacks_cpu_time = retrier_.last_refusal()->reason == ProblemReason::kNoCpuTime;
      return is_stop_requested_ ||
             age >= (lacks_cpu_time ? kCpuShortageRetryTimeout : kShedPlayRetryTimeout);
    }
    if (retrier_.has_timed_out() && !is_stop_requested_) return age >= kSilentPlayRetryTimeout;
    // The relays of an old list may all be gone.
    return age >= kPlayRetryTimeout &&
           (retrier_.last_refusal() || retrier_.has_failed_at_controller());
  }
  // No viewer waits for an idle client's call, and its relay heartbeats keep the stream.
  if (phase_ == Phase::kIdle) return false;
  // The question about a silence is obsolete once data has arrived.
  if (phase_ == Phase::kReceiving && now < overdue_time_ &&
      (!call_report_ || call_report_->stall_count == 0)) {
    return true;
  }
  // A server that sheds a call, or lacks the time for its handshake, is alive and has not decided
  // about the stream.
  return now - std::max(shed_time, retrier_.last_busy_time()).value_or(retrier_.start_time()) >=
         kStreamRetryTimeout + (is_queued() ? stream_->wait : 0s);
}

void ClientCore::AbandonCall(const Problem& problem, Instant now) {
  if (phase_ == Phase::kReleasing) return EnterPhase(Phase::kFinished, now);
  if (phase_ == Phase::kReceiving) return CancelCall();
  if (phase_ == Phase::kIdle && playout_.is_complete() &&
      problem.reason == ProblemReason::kUnknownStream) {
    relay_heartbeat_time_.reset();
    return CancelCall();
  }
  if (phase_ == Phase::kLocating && problem.reason == ProblemReason::kPositionPastEnd) {
    return HandleMediaEnd(now);
  }
  if (phase_ == Phase::kLocating && (problem.reason == ProblemReason::kStalePlayback ||
                                     problem.reason == ProblemReason::kSwitchUnresolved)) {
    if (is_playing()) ReportEvent(kStalled, now);
    seek_position_ = buffer().position();
    return BeginSeek(now);
  }
  FinishPlayback(is_undecided() ? kRefused : kFailed, now, &problem);
}

void ClientCore::HandleMediaResponse(Duration relay_clock, Instant request_time, Instant now,
                                     Bytes burst_end_offset) {
  AdvancePlayout(now);
  if (phase_ != Phase::kConnecting) return;
  const bool is_late = now - request_time > timeouts_.GetMaxResponseTime();
  timeouts_.AddResponseSample(now - request_time);
  playout_.StallIfAheadOfRelay(relay_clock, request_time);
  playout_.set_start_lead(timeouts_.GetStartLead());
  playout_.set_burst_end_offset(burst_end_offset);
  media_request_time_ = request_time;
  relay_clock_zero_ = request_time - relay_clock;
  if (!playout_.is_clock_running()) {
    // The plan assumes that this client has kept playing, and a stall since the locate call does
    // not explain the difference.
    if (relay_clock > buffer().position() + (now - locate_time_)) return ReconnectMedia(now);
    is_behind_relay_ = is_late || relay_clock > buffer().position();
    playout_.StartClock(std::min(relay_clock, buffer().position()),
                        is_behind_relay_ ? now : request_time);
    // Playback may be due already.
    AdvancePlayout(now);
    if (phase_ != Phase::kConnecting) return;
  }
  phase_ = Phase::kReceiving;
  RestartSilenceTimer(/*has_ample_buffer=*/false, now);
}

void ClientCore::RestartSilenceTimer(bool has_ample_buffer, Instant now) {
  has_silence_reply_ = false;
  if (HandshakeBackoff& backoff = retrier_.handshake_backoff(); backoff.IsActive(now)) {
    if (!is_playing() || now >= overdue_time_) backoff.Renew(now);
    overdue_time_ = now + timeouts_.GetOverdueTime(has_ample_buffer);
    silence_deadline_ = now + kBusyRelaySilenceTimeout;
    silence_query_time_ = Instant::max();
    return;
  }
  silence_deadline_ = now + timeouts_.GetSilenceTimeout(has_ample_buffer);
  silence_query_time_ = overdue_time_ = now + timeouts_.GetOverdueTime(has_ample_buffer);
}

void ClientCore::HandleSilenceReply(const StreamReply& reply, Instant now) {
  if (now < overdue_time_) return;
  has_silence_reply_ = true;
  if (!reply.is_connected) return HandleMediaFailure(MediaFailure::kConnectionLost, now);
  // A client with video for the whole timeout and a reconnection gains nothing from a repetition.
  if (!playout_.HasVideoFor(silence_deadline_ - now + kMaxWriteInterval +
                            timeouts_.GetReconnectTime())) {
    silence_query_time_ = now + kSilenceQueryInterval;
  }
}

void ClientCore::HandleMediaData(Bytes size, std::span<const ParsedFrame> frames,
                                 std::optional<int> rendition, Instant now,
                                 std::optional<Duration> pending_time) {
  AdvancePlayout(now);
  if (phase_ != Phase::kReceiving) return;
  const Duration buffered_end = pending_time.value_or(
      frames.empty() ? buffer().last_frame_time().value_or(0s) : frames.back().decode_time);
  const bool has_ample_buffer = buffered_end - buffer().position() >= kAmpleBufferTime;
  RestartSilenceTimer(has_ample_buffer, now);
  media_time_ = now;
  if (retrier_.kind()) retrier_.StopHedging();
  received_rendition_ = rendition;
  if (!frames.empty() && !playout_.is_connected()) {
    playout_.set_connected(true);
    ReportEvent(kMediaStarted, now);
  }
  playout_.AddData(size, frames, pending_time, now);
  if (!playout_.is_clock_running()) return RestartClockIfBuffered(now);
  if (!frames.empty()) reconnect_count_ = 0;
  if (!is_playing() && now >= locate_time_ + kStartupReplanInterval &&
      playout_.GetNextDeadline() >= now + kStartupReplanInterval) {
    if (playout_.is_connected()) ReportEvent(kStartupReplanned, now);
    LocateStream(now);
  }
}

void ClientCore::RestartClockIfBuffered(Instant now) {
  const Duration relay_clock_lead = now - relay_clock_zero_ - buffer().position();
  if (now > locate_time_ + kLateRelayMemory) has_replanned_stall_ = false;
  const bool is_relay_late = has_replanned_stall_ || retrier_.handshake_backoff().IsActive(now);
  // A client that is ahead of the plan would stall again at each write.
  const bool is_off_plan =
      relay_clock_lead > (is_relay_late ? kMaxLateRelayClockLead : kMaxRelayClockLead) ||
      relay_clock_lead < -kMaxClientClockLead;
  // Another call so soon after a locate would exceed the bound of a failover.
  if (is_off_plan && now > locate_time_ + kFailoverGuardTime) {
    is_relay_alive_ = has_replanned_stall_ = true;
    // After a delay, the locate could no longer use the media connection.
    return LocateStream(now);
  }
  if (!playout_.HasStartLead()) return;
  is_behind_relay_ = relay_clock_lead > kClockTolerance;
  playout_.StartClock(buffer().position(), now);
  AdvancePlayout(now);
}

void ClientCore::HandleMediaEnd(Instant now) {
  AdvancePlayout(now);
  if (!has_playback()) return;
  EnterPhase(Phase::kIdle, now);
  playout_.CompleteData(now);
  if (!is_playing()) playout_.StartClock(buffer().position(), now);
  BeginCall(StreamCallKind::kHeartbeat, now, kViewerHeartbeatInterval);
}

void ClientCore::HandleMediaFailure(MediaFailure failure, Instant now) {
  AdvancePlayout(now);
  if (!has_connection()) return;
  if (now - media_time_ >= kMaxFailoverTime) retrier_.RecordWastedHandshake(now);
  // One rejection usually means that a newer plan has replaced the token.
  has_relay_failed_ = failure == MediaFailure::kConnectionLost || reconnect_count_ > 0;
  if (has_relay_failed_ && retrier_.kind() == StreamCallKind::kHeartbeat &&
      !stream_->backup_relay_url.empty() &&
      retrier_.IsPending({.relay_url = stream_->backup_relay_url})) {
    backup_silence_ = now - retrier_.start_time();
  }
  ReconnectMedia(now);
  if (has_relay_failed_) PreconnectToRelay(stream_->backup_relay_url);
}

// The handshakes, and any loss in them, then overlap a controller's reply that should name that
// relay. A client with a list of relays sends the call itself there.
void ClientCore::PreconnectToRelay(const std::string& relay_url) {
  if (!relay_url.empty() && !servers_.has_relays()) effects_.PreconnectToRelay(relay_url);
}

void ClientCore::HandleTimer(Instant now) {
  AdvancePlayout(now);
  if (deferred_reply_ && now >= deferred_reply_->deadline) ApplyDeferredReply(now);
  if (has_connection() && now >= silence_deadline_) {
    HandleMediaFailure(MediaFailure::kConnectionLost, now);
  } else if (now >= silence_query_time_) {
    silence_query_time_ = Instant::max();
    if (!retrier_.kind()) BeginCall(StreamCallKind::kHeartbeat, now);
    // The locate would otherwise begin its handshakes only at the timeout.
    if (servers_.has_relays() && timeouts_.CanSilenceQueryBeLate() &&
        !stream_->backup_relay_url.empty()) {
      effects_.PreconnectToRelay(stream_->backup_relay_url);
    }
  }
  if (now >= GetStallReportTime()) {
    BeginCall(StreamCallKind::kHeartbeat, now);
    retrier_.StopHedging();
  }
  if (relay_heartbeat_time_ && now >= *relay_heartbeat_time_) {
    relay_heartbeat_time_ = now + kRelayHeartbeatInterval;
    if (!retrier_.IsBackingOff(now)) effects_.SendRelayHeartbeat();
  }
  SendDueAttempt(now);
}

Instant ClientCore::GetStallReportTime() const {
  const bool can_report = phase_ == Phase::kReceiving && is_playing() && !retrier_.kind();
  return can_report ? reporter_.stall_report_time() : Instant::max();
}

Instant ClientCore::GetNextDeadline() const {
  const Instant silence_deadline = has_connection() ? silence_deadline_ : Instant::max();
  return std::min({silence_deadline, silence_query_time_, playout_.GetNextDeadline(),
                   retrier_.next_attempt_time(), relay_heartbeat_time_.value_or(Instant::max()),
                   deferred_reply_ ? deferred_reply_->deadline : Instant::max(),
                   GetStallReportTime()});
}

Bytes ClientCore::GetFreeSpace() const {
  const Bytes headroom = playout_.HasVideoFor(kMinGuardTime) ? kKeepaliveHeadroom : 0_B;
  return std::max(request_.buffer_size - headroom - buffer().level(), 0_B);
}

void ClientCore::HandlePlayoutEvent(ClientEventKind kind, Instant time) { ReportEvent(kind, time); }

void ClientCore::ReportEvent(ClientEventKind kind, Instant time, const Problem* problem) {
  reporter_.RecordEvent(kind, time);
  effects_.ReportEvent({kind, time, buffer().rendition(), buffer().next_frame_index(),
                        stream_ ? &*stream_ : nullptr, problem, media_request_time_});
}

void ClientCore::AdvancePlayout(Instant now) {
  if (!playout_.is_clock_running()) return;
  playout_.AdvanceClock(now);
  if (playout_.has_ended()) FinishPlayback(kEnded, now);
}

void ClientCore::BeginCall(StreamCallKind kind, Instant now, Duration delay) {
  call_report_.reset();
  const bool is_answer_due = now + 2 * kLongPollDuration > queue_deadline_;
  const Duration poll_duration = is_answer_due ? kFinalLongPollDuration : kLongPollDuration;
  CancelAttempts();
  CallRoute route = ChooseRoute(kind);
  // Only the first hedge of a final poll precedes wait_s (P6), and the leader may hear no relay.
  route.defers_second_relay = kind == StreamCallKind::kGet && is_answer_due;
  route.first_server_silence = std::exchange(backup_silence_, 0s);
  route.is_first_server_alive |= std::exchange(is_relay_alive_, false);
  retrier_.BeginCall(kind, std::move(route), now + delay,
                     kind == StreamCallKind::kGet ? poll_duration : 0s);
  SendDueAttempt(now);
}

void ClientCore::CompleteCall(const CallAttempt& attempt, Instant now) {
  CancelAttempts();
  retrier_.CompleteCall(attempt, now);
  if (relay_heartbeat_time_) relay_heartbeat_time_ = now + kRelayHeartbeatInterval;
  if ((!attempt.server.is_relay() || servers_.is_relay_list_stale) && now >= relay_refresh_time_ &&
      phase_ != Phase::kReleasing) {
    relay_refresh_time_ = now + kRelayRefreshInterval;
    effects_.RefreshRelayList(attempt.server);
  }
}

void ClientCore::CancelAttempts() {
  effects_.CancelMediaAttempts();
  deferred_reply_.reset();
}

void ClientCore::CancelCall() {
  CancelAttempts();
  retrier_.CancelCall();
}

CallRoute ClientCore::ChooseRoute(StreamCallKind kind) const {
  if (!stream_) return {};
  // A call during kReceiving asks about a silent relay or reports a stall. Its connection to the
  // backup relay then serves a failover.
  CallRoute route{.stream_relay_url = stream_->relay_url,
                  .backup_relay_url = stream_->backup_relay_url,
                  .is_stream_relay_suspect = has_relay_failed_ || phase_ == Phase::kReceiving};
  // A periodic call stays on the connection of the previous one.
  if (kind == StreamCallKind::kGet || (kind == StreamCallKind::kHeartbeat && is_paused())) {
    route.first_server = retrier_.last_server();
  }
  // The backup relay may have failed too, and this server has just answered.
  if (route.is_stream_relay_suspect && has_silence_reply_ && retrier_.last_server()->is_relay() &&
      retrier_.last_server()->relay_url != stream_->relay_url) {
    route.first_server = retrier_.last_server();
    route.is_first_server_alive = true;
  }
  return route;
}

void ClientCore::SendDueAttempt(Instant now) {
  std::optional<CallAttempt> attempt = retrier_.TakeDueAttempt(now, effects_.GetAttemptProgress());
  if (!attempt) return;
  attempt->requests_media = attempt->server.is_relay() && RequestsMedia(*retrier_.kind());
  attempt->is_deferrable = retrier_.kind() == StreamCallKind::kPlay ||
                           retrier_.kind() == StreamCallKind::kStop ||
                           (phase_ == Phase::kReceiving && now < overdue_time_);
  const bool carries_report =
      retrier_.kind() == StreamCallKind::kHeartbeat || retrier_.kind() == StreamCallKind::kStop;
  if (carries_report && !call_report_) call_report_ = reporter_.TakeReport();
  effects_.SendCall(*attempt, BuildCall(*attempt, now));
}

bool ClientCore::RequestsMedia(StreamCallKind kind) const {
  if (is_pause_requested_ || is_stop_requested_) return false;
  if (is_undecided()) return !seek_position_;
  return kind == StreamCallKind::kSeek || kind == StreamCallKind::kLocate;
}

ClientPosition ClientCore::GetClientPosition(Instant now) const {
  return {buffer().received_offset(), playout_.ExtrapolatePosition(now), received_rendition_,
          is_playing()};
}

StreamCall ClientCore::BuildCall(const CallAttempt& attempt, Instant now) const {
  StreamCall call = stream_ ? StreamCall{.stream_id = stream_->stream_id} : request_;
  call.kind = *retrier_.kind();
  call.sequence = attempt.sequence;
  call.report = call_report_;
  if (call.kind == StreamCallKind::kGet) call.max_wait = retrier_.long_poll_duration();
  if (call.kind == StreamCallKind::kSeek) {
    call.position = std::max(std::min(*seek_position_, stream_->title_duration - 1ms), 0us);
  }
  if (call.kind == StreamCallKind::kPause || call.kind == StreamCallKind::kLocate) {
    call.client_position = GetClientPosition(now);
  }
  if (call.kind == StreamCallKind::kLocate) {
    call.playback_index = stream_->playback_index;
    if (has_relay_failed_) call.failed_relay = stream_->relay;
  }
  return call;
}

void ClientCore::BeginPlayback(Instant now) {
  playout_.BeginPlayback(*stream_);
  received_rendition_.reset();
  reconnect_count_ = 0;
  media_time_ = now;
  effects_.BeginPlayback(*stream_);
  if (is_pause_requested_) return BeginPause(now);
  if (!stream_->is_located) return LocateStream(now);
  locate_time_ = now;
  ConnectToRelay(*stream_, now);
}

void ClientCore::BeginSeek(Instant now) {
  playout_.StopClock();
  EnterPhase(Phase::kSeeking, now);
  BeginCall(StreamCallKind::kSeek, now);
  PreconnectToRelay(stream_->relay_url);
}

void ClientCore::BeginPause(Instant now) {
  playout_.StopClock();
  if (playout_.is_complete()) return;
  EnterPhase(Phase::kIdle, now);
  BeginCall(StreamCallKind::kPause, now);
}

void ClientCore::LocateStream(Instant now, Duration delay) {
  if (!is_playing()) playout_.StopClock();
  EnterPhase(Phase::kLocating, now);
  locate_time_ = now + delay;
  BeginCall(StreamCallKind::kLocate, now, delay);
}

void ClientCore::ReconnectMedia(Instant now) {
  LocateStream(now, ComputeRetryDelay(++reconnect_count_));
}

void ClientCore::FinishPlayback(ClientEventKind kind, Instant now, const Problem* problem) {
  playout_.StopClock();
  EnterPhase(stream_ ? Phase::kReleasing : Phase::kFinished, now);
  ReportEvent(kind, now, problem);
  const Duration delay = defers_release_ && kind == kEnded ? kViewerHeartbeatInterval : Duration();
  if (stream_) BeginCall(StreamCallKind::kStop, now, delay);
}

// Ends the connection and the call of the previous phase.
void ClientCore::EnterPhase(Phase phase, Instant now) {
  if (has_connection()) {
    effects_.CloseMedia();
    // The controller resolves a switch by the rendition of the last byte, which must be known.
    playout_.DiscardBytes(effects_.DiscardPartialHeader());
    relay_heartbeat_time_ = now + kRelayHeartbeatInterval;
  }
  if (phase == Phase::kConnecting || phase >= Phase::kReleasing) relay_heartbeat_time_.reset();
  if (playout_.is_connected()) ReportEvent(kMediaClosed, now);
  playout_.set_connected(false);
  silence_query_time_ = Instant::max();
  CancelCall();
  phase_ = phase;
}

}  // namespace wavelength
