#include "capacity/media/starvation.h"

#include <algorithm>

#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

constexpr double kMinMildFraction = 0.05;
constexpr double kMinSevereFraction = 0.4;
// It includes every phase of a batch twice, and about 50 of the kernel's ticks.
constexpr Duration kAveragingTime = 2 * kBatchCycle;
// A proof outlives its window by three cycles, and a late path is reported after up to a second.
constexpr Duration kPeakTime = 2s;

}  // namespace

StarvationLevel ClassifyStarvation(double withheld_fraction) {
  if (withheld_fraction >= kMinSevereFraction) return StarvationLevel::kSevere;
  return withheld_fraction >= kMinMildFraction ? StarvationLevel::kMild : StarvationLevel::kNone;
}

void StarvationMeter::AddSample(Duration withheld_time, Instant now) {
  if (samples_.empty()) return samples_.push_back({now, withheld_time});
  const auto compute_fraction = [&](Duration window) {
    const auto later =
        std::ranges::upper_bound(samples_, now - window + kSlotTime, {}, &Sample::time);
    const Sample& start = later == samples_.begin() ? *later : *std::prev(later);
    return ToSeconds(withheld_time - start.withheld_time) /
           ToSeconds(std::max(now - start.time, window));
  };
  const double fraction = std::max(compute_fraction(kAveragingTime), compute_fraction(kPeakTime));
  samples_.push_back({now, withheld_time, std::min(fraction, 1.0)});
  while (samples_.front().time < now - kPeakTime) samples_.pop_front();
}

double StarvationMeter::FindPeakFraction() const {
  return samples_.empty() ? 0 : std::ranges::max(samples_, {}, &Sample::fraction).fraction;
}

}  // namespace wavelength
