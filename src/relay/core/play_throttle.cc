#include "relay/core/play_throttle.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

// A client repeats its play for 30 s, so it makes four attempts in a lasting shortage.
constexpr Duration kMaxRetryAfter = 10s;

}  // namespace

bool PlayThrottle::TryForwardPlay(Instant now) {
  AdvanceInterval(now);
  const bool is_permitted =
      !max_forwarded_count_ || counts_.forwarded_count < *max_forwarded_count_;
  ++(is_permitted ? counts_.forwarded_count : counts_.throttled_count);
  if (is_permitted) return true;
  // The shortage has not ended until the plays that it deferred have returned.
  if (now - kMaxRetryAfter > std::exchange(throttle_time_, now)) shortage_start_time_ = now;
  return false;
}

// So the plays of a backlog return at most half of its duration after its end.
Duration PlayThrottle::GetRetryAfter(Instant now) const {
  const auto retry_after = std::chrono::floor<std::chrono::seconds>(now - shortage_start_time_) / 2;
  return std::clamp<Duration>(retry_after, 1s, kMaxRetryAfter);
}

void PlayThrottle::RecordReply(bool lacks_cpu_time, Instant now) {
  AdvanceInterval(now);
  ++(lacks_cpu_time ? counts_.cpu_refusal_count : counts_.other_reply_count);
}

// The limit grows as long as the leader has CPU time for half of the plays, so nodes that only some
// titles need do not throttle the other titles.
void PlayThrottle::AdvanceInterval(Instant now) {
  if (now < interval_end_time_) return;
  const bool is_recent = now < interval_end_time_ + kInterval;
  const bool needs_limit =
      counts_.throttled_count > 0 || counts_.cpu_refusal_count > counts_.other_reply_count;
  max_forwarded_count_ =
      is_recent && needs_limit ? std::optional(1 + 2 * counts_.other_reply_count) : std::nullopt;
  counts_ = {};
  interval_end_time_ = now + kInterval;
}

}  // namespace wavelength
