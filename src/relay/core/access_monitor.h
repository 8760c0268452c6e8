#pragma once

#include <optional>
#include <vector>

#include "relay/core/relay_effects.h"
#include "relay/core/relay_plan.h"

namespace wavelength {

// Measures a viewer's own link from its acknowledgements, once that link delays the stream. A link
// that keeps up is never measured. See journal/slow-access-links.md.
class AccessMonitor {
 public:
  // Forgets the writes and the backlog, as for a new connection. The measured rate remains.
  void ResetConnection();
  // `offset` is that of the first byte written.
  void RecordWrite(Bytes offset, Instant now);
  // Call it at each step, before the step's write.
  void AddSample(Bytes sent_offset, const ViewerBacklog& backlog, Instant now);

  // Whether the link had a queue at the last sample. The stream then needs short steps.
  bool has_backlog() const { return backlog_start_.has_value(); }
  // Whether the link has been slow recently. Only a sample soon after a write shows if it still is.
  bool IsWatching(Instant now) const { return now < watch_end_time_; }
  // Bytes in the socket cannot be replaced by a lower rendition, so a slow link gets few of them.
  Bytes max_send_offset() const { return max_send_offset_; }
  // Returns the link's rate if a report of it is due.
  std::optional<Rate> TakeReport(Instant now);

 private:
  struct TimedOffset {
    Instant time;
    Bytes offset;
  };

  // For a sample that finds a queue after another that has.
  void MeasureBacklog(const TimedOffset& previous, const TimedOffset& sample);
  // Compares rate_ with the delivery since `write`, which found the link idle.
  void CheckRate(const TimedOffset& write, const TimedOffset& sample, const ViewerBacklog& backlog);

  std::vector<TimedOffset> writes_;  // From that of the oldest unacknowledged byte on.
  TimedOffset last_sample_{};        // Its acknowledged offset.
  // The link has been busy since then, and each sample has found progress.
  std::optional<TimedOffset> backlog_start_;
  Bytes max_send_offset_ = kUnboundedOffset;
  Rate rate_;
  bool has_evidence_ = false;  // Of rate_, since the last report.
  Instant next_report_time_ = Instant::min();
  Instant watch_end_time_ = Instant::min();
};

}  // namespace wavelength
