#pragma once

#include <cstdint>

#include "base/units.h"

namespace wavelength {

// The congestion control of a socket that carries media in bursts. Random loss limits CUBIC to
// about 3 Mb/s at 60 ms and 0.5%, so a distant peer gets BBR. BBR keeps a rate sample for ten round
// trips, so between bursts its estimate decays to the mean rate, and it follows a rising rate
// seconds late. This class returns it to its startup phase; see journal/lossy-access-paths.md.
class BbrRestarter {
 public:
  // The kernel's state of the connection.
  struct Sample {
    uint32_t sent_segment_count = 0;           // Wraps around.
    uint32_t retransmitted_segment_count = 0;  // Likewise.
    bool is_in_recovery = false;  // A restart would keep the reduced congestion window.
  };

  // The algorithm until the first restart. At its initial pacing rate, BBR queues only a few
  // segments in this host, and so crosses a queue there at 2 to 5 Mb/s. Reno does not, but halves
  // its window at a loss, so a retransmission ends it. See journal/last-hop-behind-a-queue.md.
  enum class InitialAlgorithm { kBbr, kReno };

  // Has no effect unless the peer of `descriptor`, which must outlive this object, is distant.
  explicit BbrRestarter(int descriptor, InitialAlgorithm algorithm = InitialAlgorithm::kBbr);

  // Call one of these before a burst is written. Neither restarts during a loss recovery. The first
  // is for a sender that knows the rate of its path and stays within it, so that queues and losses
  // come from other traffic.
  void RestartIfDue(Instant now);
  void RestartIfDueAndUncongested(Instant now);

  // Whether to restart at `sample`. The startup phase overflows the queue of a slow link, so
  // restarts stop while more is retransmitted than random loss explains.
  bool EvaluateSample(const Sample& sample);

 private:
  void RestartAlgorithm(Instant now);

  int descriptor_;
  Instant due_time_ = Instant::max();  // Never due unless the peer is distant.
  bool uses_reno_;
  Sample last_sample_;
  double excess_loss_count_ = 0;  // In segments.
};

}  // namespace wavelength
