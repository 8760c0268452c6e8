#include "capacity/media/limit_correction.h"

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"
#include "capacity/media/starvation.h"

namespace wavelength {
namespace {

// A counting error of 10 ms is under 2% of this time, which fits P3's 2 s after a measurement.
constexpr Duration kMinBusyTime = 600ms;
// Older slots then lose half of their weight, so that a small further drop shows too.
constexpr Duration kMaxBusyTime = 3s;
// Reservations exceed the link below kUsableGoodputFraction of the limit. The rest is a margin.
constexpr double kMaxCorrectedFraction = kUsableGoodputFraction + 0.005;
// A greater shortfall is no counting error, but a new drop or a burst of other traffic.
constexpr double kMinCorrectedFraction = 0.94;

}  // namespace

std::optional<Rate> LimitCorrection::AddSlot(const LinkSlot& slot, const SlotHistory& history,
                                             Rate limit) {
  if (ClassifyStarvation(slot.stolen_fraction) != StarvationLevel::kNone) busy_slots_ = {};
  const std::optional<LinkSlot> busy_slot = busy_slots_.AddSlot(slot);
  if (!busy_slot) return std::nullopt;
  busy_size_ += busy_slot->delivered;
  busy_time_ += busy_slot->duration;
  if (busy_time_ > kMaxBusyTime) {
    busy_size_ = busy_size_ / 2;
    busy_time_ /= 2;
  }
  if (busy_time_ < kMinBusyTime) return std::nullopt;
  const Rate rate = busy_size_ / busy_time_;
  // The first slots of a new drop lower the sum too.
  const Rate recent_rate = history.ComputeMeanRate(slot.end_time - 3 * kSlotTime - kSlotTime / 2);
  if (rate >= limit.ScaleBy(kMaxCorrectedFraction) ||
      recent_rate < rate.ScaleBy(kUsableGoodputFraction))
    return std::nullopt;
  *this = {};
  return rate >= limit.ScaleBy(kMinCorrectedFraction) ? std::optional(rate) : std::nullopt;
}

}  // namespace wavelength
