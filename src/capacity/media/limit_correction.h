#pragma once

#include <optional>

#include "capacity/media/slot_history.h"

namespace wavelength {

// Corrects a limit that is a few percent too high, which one measurement is too short to show.
// Such a link often has a queue, and the sum of those slots gives its rate more exactly.
class LimitCorrection {
 public:
  // Returns the link's rate if `limit` exceeds it by about the slack. Assign a new object when the
  // limit changes. `history` includes `slot`.
  std::optional<Rate> AddSlot(const LinkSlot& slot, const SlotHistory& history, Rate limit);

 private:
  int queued_slot_count_ = 0;  // In a row, up to last_slot_.
  LinkSlot last_slot_;
  Bytes busy_size_;
  Duration busy_time_{};
};

}  // namespace wavelength
