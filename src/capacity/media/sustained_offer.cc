#include "capacity/media/sustained_offer.h"

#include <algorithm>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// An offer empties a bucket that holds this much time of the limit.
constexpr Duration kMaxBucketTime = 1s;
// Less than the hold-down. It shortens only offers whose `max_rate` is under 4/3 of the limit.
constexpr Duration kMaxOfferTime = 3s;
constexpr double kMinLimitRatio = 1 + ToSeconds(kMaxBucketTime) / ToSeconds(kMaxOfferTime);
// The offer exceeds the proposed limit by the error of the batches that proved it.
constexpr double kProposedLimitRatio = 1.1;
// Until then, the media of the first batch displaces the padding, and can leave the link idle.
constexpr Duration kStartDelay = kBatchCycle / 2;
// Half of the least counting error of a measurement; see DropDetector.
constexpr Duration kCountingMargin = 5ms;
// The slack and that margin.
constexpr double kConfirmedFraction = kUsableGoodputFraction - 0.02;
// That margin is 2% of the first time. A link whose queue keeps draining has the second one.
constexpr Duration kMinBusyTime = kBatchCycle;
constexpr Duration kMaxMeasuredTime = 4 * kBatchCycle;

}  // namespace

SustainedOffer::SustainedOffer(Rate limit, Rate proposed_limit, Rate max_rate, Instant now)
    : proposed_limit_(proposed_limit),
      rate_(std::min(
          std::max(proposed_limit.ScaleBy(kProposedLimitRatio), limit.ScaleBy(kMinLimitRatio)),
          max_rate)),
      // The tolerance alone would confirm a small increase on a link that delivers its limit.
      sufficient_rate_(std::max(proposed_limit.ScaleBy(kConfirmedFraction),
                                limit + (proposed_limit - limit) / 4)),
      start_time_(now),
      end_time_(now + kBatchCycle +
                std::min(limit * kMaxBucketTime / std::max(rate_ - limit, 1_kbps), kMaxOfferTime)) {
}

std::optional<SustainedOffer::Result> SustainedOffer::AddSlot(const LinkSlot& slot) {
  if (slot.end_time <= start_time_ + kStartDelay) return std::nullopt;
  const std::optional<LinkSlot> busy_slot = busy_slots_.AddSlot(slot);
  if (busy_slot || (slot.has_loss && measured_)) busy_.AddSlot(busy_slot.value_or(slot));
  const bool is_busy = slot.has_loss || slot.queue_delay >= BusySlotFilter::kMinBusyQueueDelay;
  if (measured_) measured_->AddSlot(slot);
  if (is_busy) {
    if (!measured_) measured_ = SlotSum{};
    if (busy_.time >= kMinBusyTime || measured_->time >= kMaxMeasuredTime) return ComputeResult();
    end_time_ = std::max(end_time_, slot.end_time + kBatchCycle);
  }
  // A shortfall without a queue is that of the senders, and lowers only the measured rate.
  return slot.end_time >= end_time_ ? std::optional(Result{proposed_limit_}) : std::nullopt;
}

// Between two times at which its bucket is empty, a link delivers at most its rate. The mean of all
// slots is lower if the senders paused, and that of the busy ones if a starved host stopped the
// link.
SustainedOffer::Result SustainedOffer::ComputeResult() const {
  const auto compute_rate = [](const SlotSum& sum) {
    return sum.size / (sum.time + kCountingMargin);
  };
  const Rate rate = std::max(compute_rate(*measured_),
                             busy_.time >= kMinBusyTime / 2 ? compute_rate(busy_) : Rate());
  return {rate >= sufficient_rate_ ? proposed_limit_ : rate,
          rate < rate_.ScaleBy(kUsableGoodputFraction)};
}

}  // namespace wavelength
