#pragma once

#include <optional>

#include "capacity/media/drop_detector.h"

namespace wavelength {

// Postpones a drop that a lack of CPU time may explain, until further measurements have found it
// for seconds. On a severely starved host, each of them must be even. The link's `measured` falls
// at once in any case.
class DropConfirmation {
 public:
  // Returns the new limit, if `drop` gives one. `demand` is the peak of the link's reservations.
  std::optional<Rate> AddDrop(const MeasuredDrop& drop, Rate limit, Rate demand, Instant now);
  // The link has delivered `rate` in a window that began at `start_time`.
  void AddProof(Rate rate, Rate limit, Instant start_time);

 private:
  struct PendingDrop {
    Instant start_time;  // When the first measurement ended.
    Instant last_time;
    Rate rate;  // The highest that the link has shown since.
  };

  std::optional<PendingDrop> pending_;
};

}  // namespace wavelength
