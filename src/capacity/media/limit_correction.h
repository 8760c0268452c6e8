#pragma once

#include <optional>

#include "capacity/media/busy_slot_filter.h"

namespace wavelength {

// Corrects a limit that is a few percent too high, which one measurement is too short to show.
// Such a link often has a queue, and the sum of those slots gives its rate more exactly.
class LimitCorrection {
 public:
  // Returns the link's rate if `limit` exceeds it by about the slack. Assign a new object when the
  // limit changes. `history` includes `slot`.
  std::optional<Rate> AddSlot(const LinkSlot& slot, const SlotHistory& history, Rate limit);

 private:
  BusySlotFilter busy_slots_;
  Bytes busy_size_;
  Duration busy_time_{};
};

}  // namespace wavelength
