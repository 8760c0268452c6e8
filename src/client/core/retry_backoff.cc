#include "client/core/retry_backoff.h"

#include <algorithm>

#include "protocol/timing.h"

namespace wavelength {
namespace {

// Retries within it ignore Retry-After, whose unit is a second.
constexpr Duration kFastRetryPeriod = kMaxFailoverTime;
// A server that sheds calls, or a region without relays, gets only this many fast retries.
constexpr int kMaxFastShedRetryCount = 2;
// A suspended stream waits for capacity or for a cache fill, which no earlier retry would find.
constexpr Duration kSuspendedPollInterval = 500ms;

constexpr Duration kInitialJitter = 1s;
// The last plays of a backlog return within this time, so it bounds the leader's idle time.
constexpr Duration kMaxPlayJitter = 4s;
// An admitted stream needs a call in each heartbeat interval, whatever Retry-After asks.
constexpr Duration kMaxStreamJitter = 2s;
constexpr Duration kMaxStreamRetryAfter = kViewerHeartbeatInterval - kMaxStreamJitter;

constexpr Duration kInitialHandshakeJitter = 4s;
// A client still makes at least three attempts in the 2 minutes for which its stream stays parked.
constexpr Duration kMaxHandshakeJitter = 32s;
// From the end of a delay. It outlasts an attempt, so that the attempt's failure doubles the delay.
constexpr Duration kHandshakeBackoffLifetime = 10s;

Duration DrawJitter(Duration max_delay, Random& random) {
  return Duration(random.DrawIndex(max_delay.count() + 1));
}

}  // namespace

Duration ComputeRetryDelay(size_t failure_count) {
  return failure_count <= 1 ? 0ms : 25ms * (1 << std::min<size_t>(failure_count - 2, 3));
}

void HandshakeBackoff::Renew(Instant now) {
  if (!IsActive(now)) max_delay_ = kInitialHandshakeJitter;
  expiry_time_ = std::max(now, next_handshake_time_) + kHandshakeBackoffLifetime;
}

void HandshakeBackoff::RecordFailure(Instant now, Random& random) {
  if (!IsActive(now)) return;
  next_handshake_time_ = std::max(next_handshake_time_, now + DrawJitter(max_delay_, random));
  max_delay_ = std::min(2 * max_delay_, kMaxHandshakeJitter);
  Renew(now);
}

Duration RetryBackoff::DrawDelay(const Problem& problem, Instant now, Random& random) {
  const bool is_play = kind_ == StreamCallKind::kPlay;
  if (IsSheddingReason(problem.reason) || problem.reason == ProblemReason::kNodeUnavailable) {
    ++shed_attempt_count_;
  }
  if (now - start_time_ < kFastRetryPeriod &&
      shed_attempt_count_ <= (is_play ? 0 : kMaxFastShedRetryCount)) {
    if (problem.reason == ProblemReason::kSuspended) return kSuspendedPollInterval;
    return DrawJitter(ComputeRetryDelay(++fast_retry_count_), random);
  }
  const Duration max_jitter = std::min(kInitialJitter * (1 << std::min(slow_retry_count_++, 2)),
                                       is_play ? kMaxPlayJitter : kMaxStreamJitter);
  // kNotLeader concerns one server, and the next attempt goes to another.
  Duration retry_after = problem.reason == ProblemReason::kNotLeader ? 0s : problem.retry_after;
  if (!is_play) retry_after = std::min(retry_after, kMaxStreamRetryAfter);
  return retry_after + DrawJitter(max_jitter, random);
}

}  // namespace wavelength
