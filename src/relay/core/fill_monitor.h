#pragma once

#include "relay/core/relay_plan.h"
#include "relay/core/stream_window.h"

namespace wavelength {

// The progress of a cache fill against its schedule: how urgent its reads are, and when to report
// it. Each `clock` is the fill's clock at `now`. The constructor's arguments must outlive it.
class FillMonitor {
 public:
  FillMonitor(const RelayPlan& plan, const StreamWindow& window) : plan_(plan), window_(window) {}

  void UpdateLag(Duration clock);
  // When a stream that the fill supplies could stall without the byte at `offset`.
  Instant GetDeadline(Bytes offset, Duration clock, Instant now) const;
  // Returns true at regular intervals, for the last time when the fill is complete.
  bool TakeReport(Instant now);

 private:
  const RelayPlan& plan_;
  const StreamWindow& window_;
  Duration delay_{};  // Added to the deadlines until the fill has caught up.
  Instant report_time_{};
};

}  // namespace wavelength
