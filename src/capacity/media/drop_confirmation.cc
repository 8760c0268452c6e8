#include "capacity/media/drop_confirmation.h"

#include <algorithm>
#include <utility>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// A shortfall that mild starvation explains takes under half of the viewers' buffers in this time.
constexpr Duration kConfirmationTime = kAmpleBufferTime;
// A link that is still slow is offered a rate within two cycles, and measured within three more.
constexpr Duration kMaxMeasurementGap = 5 * kBatchCycle;
// A short window can exceed the link's rate by the unevenness of its count.
constexpr double kCertainProofFraction = 0.9;

// The upper quartile of the slots' rates. A link that only stops at times has its whole rate in
// between, and one that has dropped exceeds its mean only by late acknowledgements.
Rate FindRunningRate(const std::vector<LinkSlot>& slots) {
  std::vector<Rate> rates;
  rates.reserve(slots.size());
  for (const LinkSlot& slot : slots) rates.push_back(slot.delivered / slot.duration);
  const auto quartile = rates.begin() + std::ssize(rates) * 3 / 4;
  std::ranges::nth_element(rates, quartile);
  return *quartile;
}

// Whether P3 applies to `drop`, and the time that the host has withheld does not explain it.
bool IsUrgent(const MeasuredDrop& drop, Rate limit, Rate demand) {
  return drop.rate.ScaleBy(kUsableGoodputFraction) < demand &&
         drop.rate < limit.ScaleBy(kUsableGoodputFraction - drop.withheld_fraction) &&
         FindRunningRate(drop.slots) <
             limit.ScaleBy(kUsableGoodputFraction - drop.withheld_fraction / 2);
}

}  // namespace

std::optional<Rate> DropConfirmation::AddDrop(const MeasuredDrop& drop, Rate limit, Rate demand,
                                              Instant now) {
  const bool is_severe = ClassifyStarvation(drop.withheld_fraction) == StarvationLevel::kSevere;
  if (is_severe && !drop.is_even) {
    pending_.reset();
    return std::nullopt;
  }
  if (!drop.is_disturbed || (!is_severe && IsUrgent(drop, limit, demand))) {
    pending_.reset();
    return drop.rate;
  }
  if (!pending_ || pending_->last_time < now - kMaxMeasurementGap) pending_ = {now, now, drop.rate};
  pending_->last_time = now;
  pending_->rate = std::max(pending_->rate, drop.rate);
  if (now - pending_->start_time < kConfirmationTime) return std::nullopt;
  return std::exchange(pending_, std::nullopt)->rate;
}

void DropConfirmation::AddProof(Rate rate, Rate limit, Instant start_time) {
  if (!pending_ || start_time < pending_->start_time) return;
  pending_->rate = std::max(pending_->rate, rate.ScaleBy(kCertainProofFraction));
  if (rate >= limit.ScaleBy(kCertainProofFraction * kUsableGoodputFraction)) pending_.reset();
}

}  // namespace wavelength
