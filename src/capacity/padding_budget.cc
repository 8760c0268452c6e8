#include "capacity/padding_budget.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

constexpr Duration kMaxQueueTime = 40ms;  // At the idle rate.
// A link that loses packets slows the few connections of media more than the many of padding.
constexpr Duration kMaxTotalQueueTime = 20ms;
// Of the limit. Acknowledgements and requests are not counted, and a full queue would drop them.
constexpr double kMaxFilledFraction = 0.9;

}  // namespace

void PaddingBudget::SetRates(Rate limit, Rate idle_rate) {
  limit_ = limit;
  idle_rate_ = idle_rate;
}

void PaddingBudget::AddOwnTraffic(Bytes size, Instant now) {
  // The bytes were sent since the last call, while the queue drained.
  queued_total_ += size;
  DrainQueues(now);
}

Bytes PaddingBudget::GrantPadding(Bytes requested, Instant now) {
  DrainQueues(now);
  const Bytes room = std::min(idle_rate_ * kMaxQueueTime - queued_padding_,
                              limit_ * kMaxTotalQueueTime - queued_total_);
  const Bytes size = std::clamp(room, 0_B, requested);
  queued_padding_ += size;
  queued_total_ += size;
  return size;
}

void PaddingBudget::DrainQueues(Instant now) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(drain_time_, now), 1min);
  queued_padding_ =
      elapsed < kMaxQueueTime ? std::max(queued_padding_ - idle_rate_ * elapsed, 0_B) : 0_B;
  // What exceeds a queue is dropped or withheld by TCP.
  queued_total_ = std::clamp(queued_total_ - limit_.ScaleBy(kMaxFilledFraction) * elapsed, 0_B,
                             limit_ * kMaxTotalQueueTime * 2);
}

}  // namespace wavelength
