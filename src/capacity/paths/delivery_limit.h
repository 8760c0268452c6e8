#pragma once

#include <optional>

#include "base/units.h"

namespace wavelength {

// The limit that late delivery has put on one link. No proof confirms it, so it rises in steps for
// as long as delivery stays on time, and for longer after each failed attempt.
class DeliveryLimit {
 public:
  void LowerTo(Rate rate, Instant now);
  // The link is late at its present limit.
  void PostponeIncrease(Instant now);
  // The limit ends once it is close to `max_rate`, which limits the link anyway.
  void Advance(Rate min_step, Rate max_rate, Instant now);

  Rate rate() const { return rate_; }  // 0 if there is no limit.

 private:
  Rate rate_;
  bool has_increased_ = false;
  Duration hold_down_{};
  Instant next_increase_time_;
};

}  // namespace wavelength
