#pragma once

#include <algorithm>
#include <optional>

#include "admission/network_types.h"

namespace wavelength {

// Sizes the batches of background changes by how long the last ones took, so that a slow host does
// not lengthen the core's turns. The core has no clock: a batch lasts until the next event.
class BatchSizer {
 public:
  // Below this, a batch's round trip and fixed costs exceed the time of its changes.
  static constexpr size_t kMinSize = 128;
  // A play takes three turns from its plan to its reply. If that exceeds half of kStartTolerance,
  // its client needs a second plan, which loads the leader further.
  static constexpr Duration kTargetDuration = 25ms;

  // The core waits for `round_trip` between two batches, so a shorter batch would leave it idle.
  void BeginBatch(size_t stream_count, Duration round_trip, Instant now) {
    if (stream_count < kMinSize / 2) return;
    batch_ = {stream_count, std::max(kTargetDuration, round_trip), now};
  }

  // Call it at each event.
  void AdvanceClock(Instant now) {
    if (!batch_ || now == batch_->start_time) return;
    const auto size = static_cast<size_t>(static_cast<int64_t>(batch_->stream_count) *
                                          batch_->target_duration / (now - batch_->start_time));
    // One pause of the host says little about the next batch.
    size_ = std::clamp(std::max(size, size_ / 2), kMinSize, kMaxReplanBatchSize);
    batch_.reset();
  }

  size_t size() const { return size_; }

 private:
  struct Batch {
    size_t stream_count;
    Duration target_duration;
    Instant start_time;
  };

  size_t size_ = 2 * kMinSize;  // A new leader has cold caches, and thousands of waiting calls.
  std::optional<Batch> batch_;
};

}  // namespace wavelength
