#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "capacity/media/batch_cycle.h"
#include "capacity/media/slot_history.h"

namespace wavelength {

// Selects the slots throughout which a link had a queue, and so delivered its capacity.
class BusySlotFilter {
 public:
  // With such a queue at each end of a slot, the link has not been idle in between.
  static constexpr Duration kMinBusyQueueDelay = kSlotTime / 2;

  // Returns the slot before `slot`, if it was busy. A timestamp is older than the count of its
  // slot, so only the next one shows that the link was busy until the end of that slot.
  std::optional<LinkSlot> AddSlot(const LinkSlot& slot) {
    // A growing queue leaves single slots without a timestamp.
    const bool is_unsampled = !slot.queue_delay && last_slot_.queue_delay && queued_slot_count_ > 0;
    const bool has_queue = slot.queue_delay >= kMinBusyQueueDelay || is_unsampled;
    queued_slot_count_ = has_queue ? std::min(queued_slot_count_ + 1, 3) : 0;
    const LinkSlot former_slot = std::exchange(last_slot_, slot);
    return queued_slot_count_ == 3 ? std::optional(former_slot) : std::nullopt;
  }

 private:
  LinkSlot last_slot_;
  int queued_slot_count_ = 0;  // In a row.
};

}  // namespace wavelength
