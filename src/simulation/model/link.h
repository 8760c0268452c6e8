#pragma once

#include <algorithm>
#include <deque>

#include "node/core/capacity/capacity_effects.h"
#include "simulation/model/token_bucket.h"

namespace wavelength {

enum class TrafficKind { kMedia, kPadding };

// A shaped link with a first-in, first-out queue.
class SimulatedLink {
 public:
  // Returns when the last of `size` bytes has been transmitted.
  Duration TransmitBytes(Bytes size, Duration now, TrafficKind kind = TrafficKind::kMedia);

  // The link transmits nothing for `duration`, after the bytes that it has queued.
  void InsertGap(Duration duration, Duration now);

  Duration GetBacklogDelay(Duration now) const { return std::max(idle_time_ - now, Duration()); }
  DeliveredTotals ReadTotals(Duration now);

  Rate goodput() const { return goodput_; }
  // The queued bytes pass at the new rate too, although their messages keep their arrival times.
  void SetGoodput(Rate rate, Duration now);

  // The sender's CPU time limits `goodput`, so its backlog delays no timestamp.
  bool is_sender_limited = false;
  TokenBucket bucket;

 private:
  struct Transfer {
    Duration end_time;
    Bytes remaining_size;
    TrafficKind kind;
  };

  void DeliverUntil(Duration now);

  Rate goodput_ = 1000_Gbps;
  std::deque<Transfer> queue_;
  Duration idle_time_ = -1h;  // When the last transfer ends.
  Duration delivery_time_{};
  DeliveredTotals totals_;
};

}  // namespace wavelength
