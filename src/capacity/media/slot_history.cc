#include "capacity/media/slot_history.h"

#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// A shaper's token bucket lets a window deliver the bytes of this much more time. Counting that
// time keeps a proof at or below the link's rate.
constexpr Duration kBucketTime = 2ms;
// The reports of a shared link date its slots within one slot. A longer gap is of missing slots.
constexpr Duration kMaxSlotGap = 2 * kSlotTime;

}  // namespace

void SlotHistory::AddSlot(const LinkSlot& slot) {
  const Duration last_delay = slots_.empty() ? 0us : *slots_.front().queue_delay;
  // A window is dated from its newest slot, so one that spans a gap would count old bytes as new.
  if (!slots_.empty() && slot.end_time - slot.duration > slots_.front().end_time + kMaxSlotGap)
    slots_.clear();
  slots_.push_front(slot);
  slots_.front().queue_delay = slot.queue_delay.value_or(last_delay);
  if (slots_.size() > kSlotsPerCycle + 1) slots_.pop_back();
}

SlotHistory::Window SlotHistory::FindBestWindow(Duration min_duration, Rate trusted_rate,
                                                Duration added_time) const {
  Window best;
  Duration max_delay{};
  Bytes size;
  Duration duration{};
  for (size_t index = 0; index + 1 < slots_.size(); ++index) {
    size += slots_[index].delivered;
    duration += slots_[index].duration;
    max_delay = std::max(max_delay, *slots_[index].queue_delay);
    if (duration < min_duration - kSlotTime / 2) continue;
    // A queue behind the link, or a shaper that was late, releases bytes faster than the link can.
    const Duration drained_time =
        std::max(*slots_[index + 1].queue_delay - *slots_.front().queue_delay, 0us);
    const Duration counted_time = duration + kBucketTime + drained_time;
    Rate rate = size / (counted_time + added_time);
    if (rate < trusted_rate) rate = size / (counted_time + std::max(max_delay, added_time));
    if (rate > best.rate) best = {slots_.front().end_time - duration, rate};
  }
  return best;
}

std::optional<Rate> SlotHistory::FindRateBound(Instant start_time, Duration min_duration,
                                               Duration counting_error) const {
  std::optional<Rate> bound;
  Bytes size;
  Duration duration{};
  for (const LinkSlot& slot : slots_) {
    if (slot.end_time - slot.duration < start_time) break;
    size += slot.delivered;
    duration += slot.duration - slot.withheld_time;
    if (duration < min_duration - kSlotTime / 2) continue;
    const Rate rate = size / (duration - counting_error);
    bound = std::min(rate, bound.value_or(rate));
  }
  return bound;
}

std::vector<LinkSlot> SlotHistory::ListSlots(Instant start_time) const {
  std::vector<LinkSlot> slots;
  for (auto slot = slots_.rbegin(); slot != slots_.rend(); ++slot) {
    if (slot->end_time - slot->duration >= start_time) slots.push_back(*slot);
  }
  return slots;
}

Rate SlotHistory::ComputeMeanRate(Instant start_time) const {
  Bytes size;
  Duration duration{};
  for (const LinkSlot& slot : slots_) {
    if (slot.end_time - slot.duration < start_time) break;
    size += slot.delivered;
    duration += slot.duration - slot.withheld_time;
  }
  return duration > 0us ? size / duration : Rate();
}

}  // namespace wavelength
