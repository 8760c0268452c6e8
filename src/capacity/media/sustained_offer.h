#pragma once

#include <optional>

#include "capacity/media/busy_slot_filter.h"

namespace wavelength {

// Confirms an increase of a limit. A token bucket passes the batches that test a limit, so the link
// is offered more than the proposed limit without a pause, until such a bucket would be empty.
class SustainedOffer {
 public:
  struct Result {
    Rate rate;                   // At most the proposed limit.
    bool is_bottleneck = false;  // The link had a queue or losses while it delivered `rate`.
  };

  // `max_rate` bounds the offer, and exceeds `limit`.
  SustainedOffer(Rate limit, Rate proposed_limit, Rate max_rate, Instant now);

  // Returns the result once the offer has ended.
  std::optional<Result> AddSlot(const LinkSlot& slot);

  Rate rate() const { return rate_; }
  Instant start_time() const { return start_time_; }
  // A queue postpones it.
  Instant end_time() const { return end_time_; }

 private:
  struct SlotSum {
    void AddSlot(const LinkSlot& slot) {
      size += slot.delivered;
      time += slot.duration;
    }

    Bytes size;
    Duration time;
  };

  Result ComputeResult() const;

  Rate proposed_limit_;
  Rate rate_;
  Rate sufficient_rate_;  // A link with a queue confirms proposed_limit_ by delivering it.
  Instant start_time_;
  Instant end_time_;
  std::optional<SlotSum> measured_;  // The slots since the first one with a queue or a loss.
  BusySlotFilter busy_slots_;
  SlotSum busy_{};
};

}  // namespace wavelength
