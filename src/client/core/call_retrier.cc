#include "client/core/call_retrier.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

constexpr size_t kMaxPendingAttemptCount = 3;
// Three relays and two controllers, so that a failover outlasts the failure of any four of them.
constexpr size_t kMaxPendingFailoverAttemptCount = 5;
// A relay sheds a call that has waited this long in its queue, so an overloaded relay answers
// before any hedge but the first of a call is due.
constexpr Duration kMaxRelayQueueTime = 1s;
// A new attempt at a relay costs a handshake, so the timeout outlasts the relay's queue and the
// 2.5 s for which it holds a call through a takeover.
constexpr Duration kRelayAttemptTimeout = 4s;
constexpr Duration kControllerAttemptTimeout = 2s;
// The timeouts double after a timeout, so that a slow server's reply arrives in the end. An
// admitted stream needs a call within kVanishTimeout, which a further doubling would exceed.
constexpr int kMaxTimeoutDoublingCount = 1;

}  // namespace

void CallRetrier::BeginCall(StreamCallKind kind, CallRoute route, Instant start_time,
                            Duration long_poll_duration) {
  CancelCall();
  kind_ = kind;
  ++sequence_;
  route_ = std::move(route);
  backoff_ = RetryBackoff(kind, start_time);
  next_attempt_time_ = start_time_ = start_time;
  long_poll_duration_ = long_poll_duration;
}

void CallRetrier::CancelCall() {
  kind_.reset();
  servers_.clear();
  next_server_index_ = 0;
  pending_attempts_.clear();
  retry_server_.reset();
  last_refusal_.reset();
  last_shed_time_.reset();
  last_busy_time_.reset();
  next_attempt_time_ = Instant::max();
  timeout_count_ = consecutive_timeout_count_ = 0;
  is_next_attempt_hedge_ = is_next_hedge_early_ = has_hedged_ = has_failed_at_controller_ = false;
  is_hedging_stopped_ = has_connected_ = false;
}

std::optional<CallAttempt> CallRetrier::TakeDueAttempt(Instant now, AttemptProgress progress) {
  if (now < next_attempt_time_) return std::nullopt;
  has_connected_ = has_connected_ || progress.connected_count > 0;
  const bool is_backing_off = IsBackingOff(now);
  // The first attempt at a relay that has not failed usually has an open connection.
  const bool has_connection =
      retry_server_ || (servers_.empty() && !route_.is_stream_relay_suspect);
  if (is_backing_off && !has_connection && now < handshake_backoff_.next_handshake_time()) {
    next_attempt_time_ = handshake_backoff_.next_handshake_time();
    return std::nullopt;
  }
  if (ShouldPostponeAttempt(now, progress)) {
    next_attempt_time_ = now + kMaxRelayQueueTime;
    return std::nullopt;
  }
  next_attempt_time_ = Instant::max();
  std::optional<CallServer> server = ChooseServer(is_backing_off);
  if (!server) return std::nullopt;
  has_hedged_ = has_hedged_ || is_next_attempt_hedge_;
  CallAttempt attempt{.sequence = sequence_, .server = *std::move(server)};
  // A timeout would discard the connection to a relay that is probably only busy.
  const bool is_relay_busy = is_backing_off || route_.is_first_server_alive;
  attempt.timeout =
      (attempt.server.is_relay() ? kRelayAttemptTimeout : kControllerAttemptTimeout) *
          (1 << std::min(timeout_count_ + (is_relay_busy ? 1 : 0), kMaxTimeoutDoublingCount)) +
      long_poll_duration_;
  pending_attempts_.push_back({attempt.server, now, now + attempt.timeout});
  ScheduleHedge(now);
  return attempt;
}

// A play, a queue poll and a stop have deadlines that are shorter than the delays.
bool CallRetrier::IsBackingOff(Instant now) const {
  return handshake_backoff_.IsActive(now) && directory_.has_relays() && kind_ &&
         kind_ != StreamCallKind::kPlay && kind_ != StreamCallKind::kGet &&
         kind_ != StreamCallKind::kStop;
}

bool CallRetrier::ShouldPostponeAttempt(Instant now, AttemptProgress progress) {
  if (std::exchange(is_next_hedge_early_, false) && is_next_attempt_hedge_ &&
      progress.has_reached_relay) {
    return true;
  }
  // A relay that has accepted a connection is more often busy than paused, and then so is the next.
  // Once no bound remains to be kept, the call therefore has one handshake at a time.
  const bool needs_handshake = !retry_server_ || IsPending(*retry_server_);
  if (!needs_handshake || long_poll_duration_ != 0s) return false;
  const bool are_relays_busy =
      IsBackingOff(now) ||
      (last_busy_time_ && consecutive_timeout_count_ >= kMaxPendingAttemptCount);
  if (are_relays_busy && !pending_attempts_.empty()) return true;
  return progress.connected_count > 0 && now - start_time_ >= kMaxFailoverTime;
}

bool CallRetrier::IsPending(const CallServer& server) const {
  return std::ranges::count(pending_attempts_, server, &PendingAttempt::server) > 0;
}

// Absent if every server has a pending attempt, whose failure then schedules the next.
std::optional<CallServer> CallRetrier::ChooseServer(bool skips_controllers) {
  if (retry_server_ && !IsPending(*retry_server_)) return retry_server_;
  // The attempt is a hedge of the retry, or the call has had no refusal.
  retry_server_.reset();
  for (bool has_reordered = false;;) {
    if (next_server_index_ == servers_.size()) {
      if (std::exchange(has_reordered, true)) return std::nullopt;
      servers_ = OrderServers(directory_, route_, random_);
      next_server_index_ = 0;
    }
    const CallServer& server = servers_[next_server_index_++];
    if (!IsPending(server) && (server.is_relay() || !skips_controllers)) return server;
  }
}

void CallRetrier::ScheduleHedge(Instant now) {
  if (is_hedging_stopped_) return;
  // A hedge of a shed call would add a handshake and a second request to the overload.
  if (retry_server_ && IsSheddingReason(last_refusal_->reason)) return;
  const bool is_at_relay = pending_attempts_.back().server.is_relay();
  // A failover cannot wait for the queues of relays that may have failed with the stream's own.
  const bool is_failover = pending_attempts_.front().server.is_relay() &&
                           kind_ == StreamCallKind::kLocate && route_.is_stream_relay_suspect;
  const size_t max_count = is_failover ? kMaxPendingFailoverAttemptCount : kMaxPendingAttemptCount;
  if (pending_attempts_.size() >= std::min(servers_.size(), max_count)) return;
  is_next_attempt_hedge_ = true;
  const bool is_server_alive = std::exchange(route_.is_first_server_alive, false) && is_at_relay;
  // A relay that has left an earlier call unanswered may be cut off from the controllers.
  const bool is_first_locate_hedge = !has_hedged_ && is_at_relay &&
                                     kind_ == StreamCallKind::kLocate &&
                                     route_.first_server_silence == 0s;
  is_next_hedge_early_ =
      !is_server_alive && (is_first_locate_hedge || (has_hedged_ && is_failover));
  // No viewer waits for a stop, and the stops at the end of a premiere fill the relays' queues.
  const bool outlasts_queue = is_server_alive || (has_hedged_ && !is_failover) ||
                              (is_at_relay && kind_ == StreamCallKind::kStop);
  next_attempt_time_ = now + long_poll_duration_ +
                       (is_failover ? timeouts_.GetFailoverHedgeDelay()
                                    : timeouts_.GetCallHedgeDelay(*kind_, is_at_relay)) +
                       (outlasts_queue ? kMaxRelayQueueTime : 0s) -
                       std::exchange(route_.first_server_silence, 0s);
  next_attempt_time_ = std::max(next_attempt_time_, now);
}

void CallRetrier::FailAttempt(const CallAttempt& attempt, const Problem& problem, Instant now) {
  const auto pending =
      std::ranges::find(pending_attempts_, attempt.server, &PendingAttempt::server);
  consecutive_timeout_count_ = now >= pending->deadline ? consecutive_timeout_count_ + 1 : 0;
  if (now >= pending->deadline) {
    ++timeout_count_;
    if (attempt.server.is_relay() && std::exchange(has_connected_, false)) last_busy_time_ = now;
  }
  const bool is_refusal = problem.reason != ProblemReason::kNotLeader;
  // A prompt failure is that of a relay that is down, and has cost no handshake.
  if (IsBackingOff(now) && !is_refusal && attempt.server.is_relay() &&
      now - pending->send_time >= kMaxRelayQueueTime) {
    RecordWastedHandshake(now);
    last_busy_time_ = now;
  }
  pending_attempts_.erase(pending);
  if (is_refusal) last_refusal_ = problem;
  if (IsSheddingReason(problem.reason)) last_shed_time_ = now;
  if (!attempt.server.is_relay()) has_failed_at_controller_ = true;
  // The retry at retry_server_ is scheduled or pending, and a second series would double the load.
  if (retry_server_ && *retry_server_ != attempt.server) return;
  retry_server_ = is_refusal ? std::optional(attempt.server) : std::nullopt;
  const Instant retry_time = now + backoff_.DrawDelay(problem, now, random_);
  if (!is_refusal && next_attempt_time_ <= retry_time) return;
  next_attempt_time_ = retry_time;
  is_next_attempt_hedge_ = false;
}

void CallRetrier::CancelRetry() {
  next_attempt_time_ = Instant::max();
  retry_server_.reset();
}

void CallRetrier::StopHedging() {
  is_hedging_stopped_ = true;
  if (is_next_attempt_hedge_ && !pending_attempts_.empty()) next_attempt_time_ = Instant::max();
}

void CallRetrier::CompleteCall(const CallAttempt& attempt, Instant now) {
  // The first attempt was sent first, so this is an upper bound for any of them.
  if (long_poll_duration_ == 0s) timeouts_.AddCallSample(now - start_time_);
  if (!attempt.server.is_relay()) {
    directory_.preferred_controller_index = attempt.server.controller_index;
  }
  last_server_ = attempt.server;
  CancelCall();
}

void CallRetrier::RepeatCall(const CallAttempt& attempt, const Problem& problem, Instant now) {
  const StreamCallKind kind = *kind_;
  const bool has_hedged = has_hedged_;
  RetryBackoff backoff = backoff_;
  const Instant start_time = now + backoff.DrawDelay(problem, now, random_);
  CompleteCall(attempt, now);
  route_.first_server = attempt.server;
  BeginCall(kind, route_, start_time, long_poll_duration_);
  backoff_ = backoff;
  has_hedged_ = has_hedged;
}

}  // namespace wavelength
