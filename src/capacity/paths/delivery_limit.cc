#include "capacity/paths/delivery_limit.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kMinHoldDown = 10s;
constexpr Duration kMaxHoldDown = 40s;
// Long enough for late delivery to show that a step was too high.
constexpr Duration kStepInterval = 2s;
constexpr double kStepRatio = 1.25;

}  // namespace

void DeliveryLimit::LowerTo(Rate rate, Instant now) {
  rate_ = rate;
  hold_down_ = std::clamp(hold_down_ * (has_increased_ ? 2 : 1), kMinHoldDown, kMaxHoldDown);
  has_increased_ = false;
  next_increase_time_ = now + hold_down_;
}

void DeliveryLimit::PostponeIncrease(Instant now) {
  next_increase_time_ = std::max(next_increase_time_, now + kStepInterval);
}

void DeliveryLimit::Advance(Rate min_step, Rate max_rate, Instant now) {
  const bool is_due = now >= next_increase_time_;
  if (is_due) rate_ = std::max(rate_.ScaleBy(kStepRatio), rate_ + min_step);
  if (rate_ >= max_rate) {
    rate_ = Rate();
  } else if (is_due) {
    has_increased_ = true;
    next_increase_time_ = now + kStepInterval;
  }
}

}  // namespace wavelength
