#pragma once

#include <optional>

#include "relay/core/relay_effects.h"
#include "relay/core/relay_plan.h"

namespace wavelength {

// Measures a viewer's own link from the time for which its socket waited for the network, once that
// link is slower than the stream's schedule. See journal/slow-access-links.md.
class AccessMonitor {
 public:
  // The shortest time over which a queue's rate is measured. It spans several acknowledgements.
  static constexpr Duration kMinInterval = 200ms;

  // Forgets the queue of the previous connection. The measured rate remains.
  void ResetConnection(Instant now);
  // `limit` is the rate to which the leader limits the stream under a new plan, or 0.
  void HandlePlan(Rate limit, Instant now);
  // Withholds the bytes from `offset` on until one interval has shown whether the link has a queue.
  // For a response that would otherwise end, and so hide its socket, before that.
  void ObserveBefore(Bytes offset, Instant now);
  // Call it at each step, before the step's write. `schedule_rate` is what the link must carry.
  void AddSample(Bytes sent_offset, const ViewerBacklog& backlog, Rate schedule_rate, Instant now);

  // Whether a full socket needs a step before it takes more bytes.
  bool IsSampleDue(Instant now) const { return now - sample_time_ >= kMinInterval; }
  // Whether the link is slower than the schedule. The socket then needs the shortest steps.
  bool has_backlog() const { return backlog_.duration > 0s; }
  // Whether it is so, or has just been.
  bool NeedsShortSteps(Instant now) const { return now < short_step_end_time_; }
  // Bytes in the socket cannot be replaced by a lower rendition, so a slow link gets few of them.
  // Until a report, a viewer with a short `guard_time` cannot afford the delay if the link is fast.
  Bytes GetMaxSendOffset(Duration guard_time) const;
  // Returns the link's rate if a report of it is due.
  std::optional<Rate> TakeReport(Instant now);

 private:
  void LimitSocket(Bytes sent_offset, const ViewerBacklog& backlog);
  void EndBacklog(Instant now);
  // Adds interval_, which has ended with `backlog` in the socket, to backlog_.
  void ExtendBacklog(Bytes sent_offset, const ViewerBacklog& backlog, Rate schedule_rate,
                     Instant now);
  // Compares reported_rate_ with the delivery of the last step's write.
  void CheckRate(const ViewerBacklog& backlog, Instant now);
  void ResetReportInterval();

  Instant sample_time_{};
  Instant interval_start_time_{};
  SocketDelivery interval_;  // Since interval_start_time_.
  SocketDelivery backlog_;   // Of the consecutive earlier intervals that ended with a queue.
  Bytes max_queued_size_;
  Bytes max_send_offset_ = kUnboundedOffset;
  Instant hold_end_time_ = Instant::min();
  Bytes withheld_offset_;
  Instant observation_end_time_ = Instant::min();
  Instant short_step_end_time_ = Instant::min();

  std::optional<Rate> unreported_rate_;
  Rate reported_rate_;
  int fast_write_count_ = 0;                 // Since the last one that was not faster than that.
  Instant limit_end_time_ = Instant::min();  // Until then, slow writes renew reported_rate_.
  Instant report_time_ = Instant::min();
  Duration report_interval_{};
};

}  // namespace wavelength
