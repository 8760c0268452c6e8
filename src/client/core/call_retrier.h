#pragma once

#include <optional>
#include <vector>

#include "client/core/client_effects.h"
#include "client/core/client_timeouts.h"
#include "client/core/retry_backoff.h"

namespace wavelength {

// Decides when and where the attempts of a client's current call are sent. A server that does not
// answer promptly gets a hedged attempt at the next one, and the first reply counts. A server that
// passes on the leader's refusal gets the retry too, since its connection is open.
class CallRetrier {
 public:
  // `directory` and `timeouts` must outlive this object. `timeouts` gets the time of each completed
  // call. Clients must differ in `seed`.
  CallRetrier(ServerDirectory& directory, ClientTimeouts& timeouts, uint64_t seed)
      : directory_(directory), timeouts_(timeouts), random_(seed) {}

  // Replaces the current call with a new one, whose first attempt is due at `start_time`. The
  // leader may hold each attempt for `long_poll_duration`.
  void BeginCall(StreamCallKind kind, CallRoute route, Instant start_time,
                 Duration long_poll_duration);
  void CancelCall();

  // Returns the attempt that is due, if any.
  std::optional<CallAttempt> TakeDueAttempt(Instant now, AttemptProgress progress);

  bool IsCurrent(const CallAttempt& attempt) const {
    return kind_ && attempt.sequence == sequence_;
  }
  bool IsPending(const CallServer& server) const;
  // These require IsCurrent(attempt). `problem` is kNotLeader for an attempt without a reply.
  void FailAttempt(const CallAttempt& attempt, const Problem& problem, Instant now);
  void CompleteCall(const CallAttempt& attempt, Instant now);
  // Completes the call and begins an equal one with a new number, which continues its backoff.
  void RepeatCall(const CallAttempt& attempt, const Problem& problem, Instant now);
  // No attempt becomes due until a pending one fails.
  void CancelRetry();
  // From now on, only a failure leads to another attempt of the call.
  void StopHedging();
  // A connection has failed, or has been closed, after its relay had spent time on it.
  void RecordWastedHandshake(Instant now) { handshake_backoff_.RecordFailure(now, random_); }
  // Whether the call has one attempt at a time, at relays only, and delays its new connections.
  bool IsBackingOff(Instant now) const;

  HandshakeBackoff& handshake_backoff() { return handshake_backoff_; }
  std::optional<StreamCallKind> kind() const { return kind_; }
  Duration long_poll_duration() const { return long_poll_duration_; }
  size_t pending_attempt_count() const { return pending_attempts_.size(); }
  Instant start_time() const { return start_time_; }
  Instant next_attempt_time() const { return next_attempt_time_; }
  // The server of the last completed call.
  const std::optional<CallServer>& last_server() const { return last_server_; }
  // The call's last problem other than kNotLeader, which states only that no decision arrived.
  const std::optional<Problem>& last_refusal() const { return last_refusal_; }
  // When the call last got a reason for which IsSheddingReason holds.
  std::optional<Instant> last_shed_time() const { return last_shed_time_; }
  // When an attempt last timed out or was shed although a relay had accepted a connection of the
  // call.
  std::optional<Instant> last_busy_time() const { return last_busy_time_; }
  bool has_timed_out() const { return timeout_count_ > 0; }
  bool has_failed_at_controller() const { return has_failed_at_controller_; }

 private:
  struct PendingAttempt {
    CallServer server;
    Instant send_time;
    Instant deadline;
  };

  bool ShouldPostponeAttempt(Instant now, AttemptProgress progress);
  std::optional<CallServer> ChooseServer(bool skips_controllers);
  void ScheduleHedge(Instant now);

  ServerDirectory& directory_;
  ClientTimeouts& timeouts_;
  Random random_;
  std::optional<CallServer> last_server_;
  uint32_t sequence_ = 0;
  HandshakeBackoff handshake_backoff_;

  // Of the current call.
  std::optional<StreamCallKind> kind_;
  CallRoute route_;
  RetryBackoff backoff_;
  std::vector<CallServer> servers_;
  size_t next_server_index_ = 0;
  std::vector<PendingAttempt> pending_attempts_;
  // It has passed on a refusal, and gets every retry until one of them has no reply.
  std::optional<CallServer> retry_server_;
  std::optional<Problem> last_refusal_;
  std::optional<Instant> last_shed_time_;
  std::optional<Instant> last_busy_time_;
  Instant start_time_;
  Duration long_poll_duration_{};
  Instant next_attempt_time_ = Instant::max();
  int timeout_count_ = 0;
  size_t consecutive_timeout_count_ = 0;
  bool is_next_attempt_hedge_ = false;
  bool has_hedged_ = false;
  bool is_next_hedge_early_ = false;  // It is postponed if a relay has proved to be alive.
  bool is_hedging_stopped_ = false;
  bool has_connected_ = false;  // To a relay, since the last timeout at one.
  bool has_failed_at_controller_ = false;
};

}  // namespace wavelength
