#pragma once

#include <algorithm>
#include <deque>

#include "capacity/link_sample.h"

namespace wavelength {

enum class TrafficKind {
  kMedia,
  kOwnPadding,   // Of the link's LinkEstimator.
  kPathPadding,  // Of a PathProbe.
};

// A shaped link with a first-in, first-out queue.
class SimulatedLink {
 public:
  // Returns when the last of `size` bytes has been transmitted.
  Duration TransmitBytes(Bytes size, Duration now, TrafficKind kind = TrafficKind::kMedia);

  Duration GetBacklogDelay(Duration now) const {
    return queue_.empty() ? 0s : std::max(queue_.back().end_time - now, Duration());
  }

  // What a node can observe of the link at the true time `now`. The caller sets `time`.
  LinkSample TakeSample(Duration now);

  // As of the last sample.
  Bytes own_padding_delivered() const { return own_padding_delivered_; }

  Rate goodput = 1000_Gbps;
  // The sender's CPU time limits `goodput`, so its sockets do not show the link as the bottleneck.
  bool is_sender_limited = false;

 private:
  struct Transfer {
    Duration end_time;
    Bytes remaining_size;
    TrafficKind kind;
  };

  void DeliverUntil(Duration now);

  std::deque<Transfer> queue_;
  Duration delivery_time_{};
  LinkSample sample_;
  Bytes own_padding_delivered_;
};

}  // namespace wavelength
