#include "relay/core/play_throttle.h"

namespace wavelength {

bool PlayThrottle::TryForwardPlay(Instant now) {
  AdvanceInterval(now);
  const bool is_permitted =
      !max_forwarded_count_ || counts_.forwarded_count < *max_forwarded_count_;
  ++(is_permitted ? counts_.forwarded_count : counts_.throttled_count);
  return is_permitted;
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
