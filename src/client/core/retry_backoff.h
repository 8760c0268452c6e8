#pragma once

#include "base/random.h"
#include "protocol/stream_api.h"

namespace wavelength {

// Whether a server has refused a call for its present load. Only a play gets kNoCpuTime.
inline bool IsSheddingReason(ProblemReason reason) {
  return reason == ProblemReason::kOverloaded || reason == ProblemReason::kNoCpuTime;
}

// The delays between the attempts of one call: exponential backoff with full jitter.
// docs/set-top-protocol.md states the same rules, and journal/client-relay-calls.md the reasons.
class RetryBackoff {
 public:
  RetryBackoff() = default;
  RetryBackoff(StreamCallKind kind, Instant start_time) : kind_(kind), start_time_(start_time) {}

  // Counts an attempt that ended with `problem`, which is kNotLeader for one without a reply.
  // Returns the delay until the next attempt.
  Duration DrawDelay(const Problem& problem, Instant now, Random& random);

 private:
  StreamCallKind kind_ = StreamCallKind::kPlay;
  Instant start_time_;
  int fast_retry_count_ = 0;
  int slow_retry_count_ = 0;
  int shed_attempt_count_ = 0;
};

// Whether one client's relays lack CPU time, and the delays between its TLS handshakes meanwhile.
// It outlasts a call, because the media that follows a slow locate is slow too.
class HandshakeBackoff {
 public:
  // Activates the backoff, or keeps it active.
  void Renew(Instant now);
  // Delays the next handshake, if the backoff is active.
  void RecordFailure(Instant now, Random& random);
  bool IsActive(Instant now) const { return now < expiry_time_; }
  Instant next_handshake_time() const { return next_handshake_time_; }

 private:
  Duration max_delay_{};
  Instant next_handshake_time_ = Instant::min();
  Instant expiry_time_ = Instant::min();
};

// The longest delay of a fast retry after `failure_count` consecutive failures: 0 after the first.
Duration ComputeRetryDelay(size_t failure_count);

}  // namespace wavelength
