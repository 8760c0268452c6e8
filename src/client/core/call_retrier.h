#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "client/core/client_effects.h"
#include "client/core/client_timeouts.h"

namespace wavelength {

// Which controller to call first.
struct ControllerSelection {
  size_t controller_count = 1;
  size_t preferred_index = 0;
};

// Decides when and where the attempts of a client's current call are sent. A controller that does
// not answer promptly gets a hedged attempt at the next one, and the first reply counts.
class CallRetrier {
 public:
  // Both arguments must outlive this object. `timeouts` gets the time of each completed call.
  CallRetrier(ControllerSelection& selection, ClientTimeouts& timeouts)
      : selection_(selection), timeouts_(timeouts) {}

  // Replaces the current call with a new one, whose first attempt is due at `start_time`. A
  // controller may hold each attempt for `long_poll_duration`.
  void BeginCall(StreamCallKind kind, Instant start_time, Duration long_poll_duration);
  void CancelCall();

  // Returns the attempt that is due, if any.
  std::optional<CallAttempt> TakeDueAttempt(Instant now);

  bool IsCurrent(CallAttempt attempt) const { return kind_ && attempt.sequence == sequence_; }
  // These require IsCurrent(attempt).
  void FailAttempt(CallAttempt attempt, Instant now);
  void DropAttempt(CallAttempt attempt);  // Schedules no retry.
  void CompleteCall(CallAttempt attempt, Instant now);

  Duration GetAttemptTimeout() const;
  std::optional<StreamCallKind> kind() const { return kind_; }
  Duration long_poll_duration() const { return long_poll_duration_; }
  size_t pending_attempt_count() const { return pending_indexes_.size(); }
  Instant start_time() const { return start_time_; }
  Instant next_attempt_time() const { return next_attempt_time_; }

 private:
  static constexpr size_t kMaxPendingAttempts = 3;

  ControllerSelection& selection_;
  ClientTimeouts& timeouts_;
  std::optional<StreamCallKind> kind_;
  uint32_t sequence_ = 0;
  size_t failure_count_ = 0;
  size_t next_index_ = 0;
  Instant start_time_;
  Duration long_poll_duration_{};
  Instant next_attempt_time_ = Instant::max();
  boost::container::static_vector<size_t, kMaxPendingAttempts> pending_indexes_;
};

// The delay before a retry that follows `failure_count` consecutive failures: 0 after the first.
Duration ComputeRetryDelay(size_t failure_count);

}  // namespace wavelength
