#pragma once

#include <algorithm>
#include <utility>

#include "capacity/media/batch_cycle.h"
#include "node/core/link_pacer.h"

namespace wavelength {

// Computes the padding that raises the media of a link or a path to an offered rate.
class PaddingAccount {
 public:
  // No padding is due for `media_delay`, in which the first media of a batch is counted.
  void StartOffer(Rate rate, Duration media_delay, Instant now) {
    due_size_ = rate * kPaddingInterval - rate * media_delay;
    time_ = now;
  }

  void AddMedia(Bytes size) { due_size_ -= size; }

  // Returns padding that could not be sent yet.
  void PostponePadding(Bytes size) { due_size_ += size; }

  // The padding that is due counts as sent. A late call makes up for LinkPacer::kMaxCatchUpTime.
  Bytes TakePadding(Rate rate, Instant now) {
    // Media that is further ahead has left the window of a proof.
    constexpr Duration kMaxMediaLead = 5 * kSlotTime;
    due_size_ = std::clamp(due_size_ + rate * (now - std::exchange(time_, now)),
                           -(rate * kMaxMediaLead), rate * LinkPacer::kMaxCatchUpTime);
    return due_size_ > 0_B ? std::exchange(due_size_, 0_B) : 0_B;
  }

  Instant GetNextPaddingTime(Rate rate) const {
    return time_ + kPaddingInterval + std::max(-due_size_, 0_B) / std::max(rate, 1_kbps);
  }

 private:
  Bytes due_size_;
  Instant time_;
};

}  // namespace wavelength
