#include "client/core/call_retrier.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kAttemptTimeout = 2s;

}  // namespace

Duration ComputeRetryDelay(size_t failure_count) {
  return failure_count <= 1 ? 0ms : 25ms * (1 << std::min<size_t>(failure_count - 2, 3));
}

void CallRetrier::BeginCall(StreamCallKind kind, Instant start_time, Duration long_poll_duration) {
  kind_ = kind;
  ++sequence_;
  failure_count_ = 0;
  next_index_ = selection_.preferred_index;
  start_time_ = start_time;
  long_poll_duration_ = long_poll_duration;
  next_attempt_time_ = start_time;
  pending_indexes_.clear();
}

void CallRetrier::CancelCall() {
  kind_.reset();
  next_attempt_time_ = Instant::max();
}

std::optional<CallAttempt> CallRetrier::TakeDueAttempt(Instant now) {
  if (now < next_attempt_time_) return std::nullopt;
  const size_t count = selection_.controller_count;
  while (std::ranges::count(pending_indexes_, next_index_ % count) > 0) ++next_index_;
  pending_indexes_.push_back(next_index_++ % count);
  const bool can_hedge = pending_indexes_.size() < std::min(count, kMaxPendingAttempts);
  next_attempt_time_ =
      can_hedge ? now + long_poll_duration_ + timeouts_.GetCallHedgeDelay(*kind_) : Instant::max();
  return CallAttempt{sequence_, pending_indexes_.back()};
}

void CallRetrier::DropAttempt(CallAttempt attempt) {
  pending_indexes_.erase(std::ranges::find(pending_indexes_, attempt.controller_index));
}

void CallRetrier::FailAttempt(CallAttempt attempt, Instant now) {
  DropAttempt(attempt);
  next_attempt_time_ = std::min(next_attempt_time_, now + ComputeRetryDelay(++failure_count_));
}

void CallRetrier::CompleteCall(CallAttempt attempt, Instant now) {
  // The first attempt was sent first, so this is an upper bound for any of them.
  if (long_poll_duration_ == 0s) timeouts_.AddCallSample(now - start_time_);
  selection_.preferred_index = attempt.controller_index;
  CancelCall();
}

Duration CallRetrier::GetAttemptTimeout() const { return kAttemptTimeout + long_poll_duration_; }

}  // namespace wavelength
