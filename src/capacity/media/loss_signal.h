#pragma once

#include "capacity/media/batch_cycle.h"

namespace wavelength {

// Recognizes the losses of a policer or a shallow queue, which delays no timestamp for long.
class LossSignal {
 public:
  // Of a timestamp on any path across the link. A deep queue is found by its delay, so its losses
  // must not be blamed on the other links of that path.
  void AddPathDelay(Duration delay, Instant now) {
    if (delay >= kMinDeepQueueDelay) deep_queue_time_ = now;
  }

  // `lossy_size` is the part of `delivered` on connections that lost segments in the slot. Returns
  // whether that holds for most recent bytes, which random loss and a few slow peers do not cause.
  bool AddSlot(Bytes delivered, Bytes lossy_size, Instant now) {
    delivered_ += (delivered - delivered_) / kAveragingSlotCount;
    lossy_size_ += (lossy_size - lossy_size_) / kAveragingSlotCount;
    return lossy_size_ * 2 > delivered_ && deep_queue_time_ < now - kBatchCycle;
  }

 private:
  // Twice the delay at which timestamps alone prove that a link is busy.
  static constexpr Duration kMinDeepQueueDelay = 2 * (kMinQueueDelay + kPaddingInterval);
  // A connection learns of its losses once in each round trip, which is up to this many slots.
  static constexpr int kAveragingSlotCount = 4;

  Bytes delivered_;
  Bytes lossy_size_;
  Instant deep_queue_time_ = Instant::min();
};

}  // namespace wavelength
