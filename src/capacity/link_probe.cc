#include "capacity/link_probe.h"

#include <algorithm>
#include <boost/math/statistics/linear_regression.hpp>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// Long against a shaper's burst, which inflates the rate at the start of a probe.
constexpr Duration kMinPassWindow = 40ms;
// Acknowledgements arrive in jumps after a loss, so a saturated link needs a longer window.
constexpr Duration kMeasurementWindow = 240ms;
constexpr Duration kMinMeasurementTime = 300ms;
constexpr Duration kMaxMeasurementTime = 500ms;

// The padding that is ordered ahead: little while the probe is likely to pass, and then enough to
// keep the link busy although samples are late and connections share it unevenly.
constexpr Duration kShortLookahead = 25ms;
constexpr Duration kLongLookahead = 50ms;

constexpr double kMinSaturatedTimeFraction = 0.8;
constexpr double kMinSteadyRateRatio = 0.85;  // Between the halves of the window.
// A window that began before the drop would overestimate the link by more than its slack.
constexpr double kMinFallingRateRatio = 0.94;

}  // namespace

LinkProbe::LinkProbe(const ProbeGoal& goal, const LinkSample& first_sample) : goal_(goal) {
  AppendPoint(first_sample);
}

std::optional<ProbeResult> LinkProbe::AddSample(const LinkSample& sample) {
  AppendPoint(sample);
  const Duration elapsed = GetElapsedTime();
  const size_t first_index = FindPoint(std::max(kMinPassWindow, elapsed / 2));
  const Point& first = points_[first_index];
  const Rate rate = (points_.back().delivered - first.delivered) /
                    std::max(sample.time - first.time, kMinPassWindow);
  if (!goal_.is_remeasurement && rate >= goal_.required.ScaleBy(kUsableGoodputFraction)) {
    return ProbeResult{ProbeResult::Kind::kPassed, rate, sample.padding.outstanding};
  }
  if (elapsed < kMinMeasurementTime) return std::nullopt;
  const ProbeResult result = MeasureWindow();
  if (goal_.is_remeasurement || result.kind == ProbeResult::Kind::kSaturated ||
      elapsed >= kMaxMeasurementTime)
    return result;
  return std::nullopt;
}

PaddingOrder LinkProbe::ComputeOrder(const PaddingStatus& padding) const {
  const Duration elapsed = GetElapsedTime();
  const bool is_overdue = elapsed >= kMinPassWindow + padding.round_trip;
  const Duration lookahead =
      padding.round_trip + (is_overdue && !goal_.is_remeasurement
                                ? kLongLookahead
                                : std::max(kMinPassWindow - elapsed, kShortLookahead));
  const Bytes delivered = points_.back().delivered - points_.front().delivered;
  const Bytes deficit = goal_.offered * (elapsed + lookahead) - goal_.media * lookahead - delivered;
  // Padding that is outstanding at the end delays media, so it is bounded by the actual rate.
  const Rate max_rate = is_overdue
                            ? std::clamp(delivered / elapsed * 2, goal_.offered / 16, goal_.offered)
                            : goal_.offered;
  return {std::max(std::min(deficit, max_rate * lookahead) - padding.outstanding, 0_B), is_overdue};
}

void LinkProbe::AppendPoint(const LinkSample& sample) {
  // Thousands of backlogged media connections can starve the padding entirely.
  const bool is_saturated =
      sample.padding.state == PaddingState::kBacklogged ||
      (sample.padding.state != PaddingState::kDraining && sample.is_media_backlogged);
  points_.push_back({sample.time, sample.media_delivered + sample.padding_delivered, is_saturated});
}

size_t LinkProbe::FindPoint(Duration age) const {
  size_t index = points_.size() - 1;
  while (index > 0 && points_.back().time - points_[index].time < age) --index;
  return index;
}

// The least-squares slope, which one jump in the counters disturbs less than a difference.
Rate LinkProbe::ComputeRate(size_t first_index, size_t last_index) const {
  const Point& first = points_[first_index];
  if (points_[last_index].time == first.time) return {};
  std::vector<double> seconds;
  std::vector<double> bits;
  for (size_t index = first_index; index <= last_index; ++index) {
    seconds.push_back(ToSeconds(points_[index].time - first.time));
    bits.push_back(8 * static_cast<double>((points_[index].delivered - first.delivered).count()));
  }
  const double slope = boost::math::statistics::simple_ordinary_least_squares(seconds, bits).second;
  return Rate(std::llround(std::max(slope, 0.0)));
}

ProbeResult LinkProbe::MeasureWindow() const {
  const size_t first_index = FindPoint(kMeasurementWindow);
  const size_t middle_index = FindPoint(kMeasurementWindow / 2);
  const size_t last_index = points_.size() - 1;
  const Rate rate = ComputeRate(first_index, last_index);

  Duration saturated_time{};
  for (size_t index = first_index + 1; index <= last_index; ++index) {
    // A long gap between samples means that this machine was overloaded or paused.
    const Duration interval = points_[index].time - points_[index - 1].time;
    if (points_[index].is_saturated && interval <= kLongLookahead) saturated_time += interval;
  }
  if (saturated_time <
      (points_.back().time - points_[first_index].time) * kMinSaturatedTimeFraction) {
    return {ProbeResult::Kind::kLimitedByEndpoints, rate};
  }
  const Rate earlier = ComputeRate(first_index, middle_index);
  const Rate later = ComputeRate(middle_index, last_index);
  const bool is_steady = earlier >= later.ScaleBy(kMinSteadyRateRatio) &&
                         later >= earlier.ScaleBy(kMinFallingRateRatio);
  return {is_steady ? ProbeResult::Kind::kSaturated : ProbeResult::Kind::kSaturatedUnsteady, rate};
}

}  // namespace wavelength
