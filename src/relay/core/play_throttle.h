#pragma once

#include <optional>

#include "base/units.h"

namespace wavelength {

// Limits the plays that a relay forwards while the leader refuses most of them with kNoCpuTime.
// Their retries would otherwise take the CPU time that ended streams free, and all start at once
// when the nodes reopen; see journal/reconnection-storms.md. Pure and single-threaded.
class PlayThrottle {
 public:
  // A node samples its CPU load this often, so the leader's answer cannot change sooner.
  static constexpr Duration kInterval = 250ms;

  // Counts a play. Returns false if the relay must refuse it.
  bool TryForwardPlay(Instant now);
  void RecordReply(bool lacks_cpu_time, Instant now);
  // For a play that TryForwardPlay has just refused. It grows with the age of the shortage.
  Duration GetRetryAfter(Instant now) const;

 private:
  struct Counts {
    int forwarded_count = 0;
    int throttled_count = 0;
    int cpu_refusal_count = 0;
    int other_reply_count = 0;
  };

  void AdvanceInterval(Instant now);

  Instant interval_end_time_{};
  Instant shortage_start_time_{};
  Instant throttle_time_ = Instant::min();  // When TryForwardPlay last refused a play.
  Counts counts_;                           // Of the current interval.
  std::optional<int> max_forwarded_count_;  // Absent without a limit.
};

}  // namespace wavelength
