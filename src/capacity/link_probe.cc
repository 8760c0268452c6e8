#include "capacity/link_probe.h"

#include <algorithm>
#include <boost/math/statistics/linear_regression.hpp>
#include <cmath>
#include <span>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// Long against a shaper's burst, which inflates the rate at the start of a probe.
constexpr Duration kMinPassWindow = 40ms;
// Counters advance by up to 64 KiB at once, the size of a segmentation-offload packet.
constexpr Bytes kMaxPacketSize = 64_KiB;
constexpr Bytes kMinLoadedPassSize = 256_KiB;
constexpr Bytes kMinRecoveryPassSize = 1_MiB;
constexpr Duration kMaxPassWindow = 100ms;
// Acknowledgements arrive in jumps after a loss, so a saturated link needs a longer window.
constexpr Duration kMinMeasurementWindow = 240ms;
constexpr Duration kRampTime = 60ms;             // Until all connections carry padding.
constexpr Duration kMeasurementTimeout = 500ms;  // Only a lasting backlog prolongs a probe.
constexpr Duration kMinImpreciseBacklogTime = 400ms;
// A deeper drop needs proportionally less time, in which it withholds the same number of bytes.
constexpr double kReferenceDrop = 0.5;
constexpr Duration kMinProvisionalWindow = 60ms;

// The padding that is ordered ahead: little while the probe is likely to pass, and then enough to
// keep the link busy although samples are late and connections share it unevenly.
constexpr Duration kShortLookahead = 25ms;
constexpr Duration kLongLookahead = 50ms;

// The padding that keeps a saturated link busy, as a multiple of the link's rate: with no media,
// and with media that fills the link. More would delay media, and overflow the link's queue.
constexpr double kMaxPaddingRatio = 1.25;
constexpr double kMinPaddingRatio = 0.45;
// With less, the queues of busy peers would hold a probe at whatever low rate it began with.
constexpr double kMinOfferedFraction = 0.33;

constexpr double kMinSaturatedTimeFraction = 0.8;
// Of the offered rate. A pacer charges a transfer at its current rate, so 0 would block it for
// long.
constexpr double kMinProvisionalFraction = 0.1;
// A larger standard error prolongs the probe. A deep drop accepts a quarter more.
constexpr double kMaxRelativeError = 0.008;
// Correlated noise makes the true error of an imprecise fit this many standard errors.
constexpr double kImpreciseErrorMultiple = 3;
// If the rate changes within a window, the fit can be this many standard errors from either rate.
constexpr double kMaxErrorMultiple = 8;

Duration ComputePassWindow(const ProbeGoal& goal) {
  if (!goal.is_loaded && !goal.tests_recovery()) return kMinPassWindow;
  const Bytes size = goal.tests_recovery() ? kMinRecoveryPassSize : kMinLoadedPassSize;
  const Duration time = size / std::max(goal.required, 1_kbps);
  return std::clamp(time - time % LinkProbe::kSampleInterval, kMinPassWindow, kMaxPassWindow);
}

// The fraction of the usual measurement time that `rate` needs. A link that delivers nothing may
// only be interrupted, so it gets the full time.
double ComputeTimeFraction(const ProbeGoal& goal, Rate rate) {
  if (goal.is_remeasurement || rate == Rate() || rate >= goal.required) return 1;
  return kReferenceDrop / std::max(1 - rate / goal.required, kReferenceDrop);
}

}  // namespace

LinkProbe::LinkProbe(const ProbeGoal& goal, const LinkSample& first_sample, bool has_backlog)
    : goal_(goal), pass_window_(ComputePassWindow(goal)) {
  AppendPoint(first_sample, has_backlog);
}

std::optional<ProbeResult> LinkProbe::AddSample(const LinkSample& sample, bool has_backlog) {
  AppendPoint(sample, has_backlog);
  if (const auto result = CheckPass()) return result;
  const std::optional<RateFit> fit = FitBestWindow();
  if (fit && IsConclusive(*fit)) {
    return ProbeResult{.kind = ProbeResult::Kind::kSaturated,
                       .rate = ComputeCapacity(*fit),
                       .max_rate = ComputeMaxCapacity(*fit),
                       .is_precise = fit->rate > Rate() && IsPrecise(*fit)};
  }
  const Duration timeout =
      goal_.is_remeasurement && !fit ? kRampTime + kMinMeasurementWindow : kMeasurementTimeout;
  if (GetElapsedTime() < timeout || (fit && !points_.back().IsDrained())) return std::nullopt;
  return ProbeResult{ProbeResult::Kind::kLimitedByEndpoints,
                     FitRate(FindPoint(kMinMeasurementWindow)).rate};
}

bool LinkProbe::IsPrecise(const RateFit& fit) const {
  return fit.relative_error <= kMaxRelativeError / std::sqrt(ComputeTimeFraction(goal_, fit.rate));
}

bool LinkProbe::IsConclusive(const RateFit& fit) const {
  if (IsPrecise(fit)) return true;
  // A queue in the opposite direction delays padding too, but it drains at times.
  return GetElapsedTime() >= kMeasurementTimeout &&
         FindBacklogStart() <= FindPoint(kMinImpreciseBacklogTime);
}

// A limit that is too high stalls streams, and one that is too low only costs quality.
Rate LinkProbe::ComputeCapacity(const RateFit& fit) const {
  // Acknowledgements that leave a queue of the opposite direction inflate a part of the probe, so
  // the mean rate of a longer time bounds the fit.
  const Rate max_rate =
      IsPrecise(fit)
          ? ComputeMaxMeanRate(std::min(FindBacklogStart(), FindPoint(kMinMeasurementWindow)))
          : ComputeMaxMeanRate(0).ScaleBy(1 / (1 + kImpreciseErrorMultiple * fit.relative_error));
  // The few samples of a short window can understate their error.
  const double margin = fit.relative_error / ComputeTimeFraction(goal_, fit.rate);
  return std::min(fit.rate.ScaleBy(1 / (1 + margin)), max_rate);
}

Rate LinkProbe::ComputeMaxCapacity(const RateFit& fit) const {
  const Rate recent_rate = FitRate(FindPoint(kMinMeasurementWindow / 2)).rate;
  return std::max(fit.rate, recent_rate).ScaleBy(1 + kMaxErrorMultiple * fit.relative_error);
}

std::optional<ProbeResult> LinkProbe::CheckPass() const {
  if (goal_.is_remeasurement || (goal_.tests_recovery() && GetElapsedTime() < pass_window_))
    return std::nullopt;
  const Point& first = points_[FindPoint(std::max(pass_window_, GetElapsedTime() / 2))];
  const Point& last = points_.back();
  const Rate rate =
      (last.delivered - first.delivered) / std::max(last.time - first.time, pass_window_);
  if (rate < goal_.required.ScaleBy(kUsableGoodputFraction)) return std::nullopt;
  const auto recent_points =
      std::span(points_).subspan(std::max<size_t>(FindPoint(kMinPassWindow), 1));
  return ProbeResult{
      ProbeResult::Kind::kPassed, rate,
      std::ranges::min(recent_points, {}, &Point::undelivered_padding).undelivered_padding};
}

PaddingOrder LinkProbe::ComputeOrder(const PaddingStatus& padding) const {
  const Duration elapsed = GetElapsedTime();
  const bool is_overdue = elapsed >= pass_window_ + padding.round_trip;
  const Duration lookahead =
      padding.round_trip +
      (is_overdue ? kLongLookahead : std::max(kMinPassWindow - elapsed, kShortLookahead));
  const Bytes delivered = points_.back().delivered - points_.front().delivered;
  const Bytes deficit = goal_.offered * (elapsed + lookahead) - goal_.media * lookahead - delivered;
  // Padding that is outstanding at the end delays media, so it is bounded by the actual rate.
  const bool has_backlog = points_.back().has_backlog;
  Rate max_rate = goal_.offered.ScaleBy(has_backlog ? kMinOfferedFraction : 1);
  if (is_overdue) {
    const Rate rate = delivered / elapsed;
    const Bytes media_size = points_.back().media_delivered - points_.front().media_delivered;
    const Rate media_rate = points_.back().state == LinkState::kSaturated
                                ? std::max(goal_.media, media_size / elapsed)
                                : Rate();
    const Rate total_rate =
        std::max(rate.ScaleBy(kMaxPaddingRatio), goal_.offered.ScaleBy(kMinOfferedFraction));
    max_rate = std::max(total_rate - media_rate, rate.ScaleBy(kMinPaddingRatio));
  }
  return {std::max(std::min(deficit, max_rate * lookahead) - padding.outstanding, 0_B),
          is_overdue || has_backlog};
}

std::optional<Rate> LinkProbe::EstimateProvisionalRate() const {
  if (!has_provisional_rate_) return std::nullopt;
  return std::max(FitRate(0).rate, goal_.offered.ScaleBy(kMinProvisionalFraction));
}

void LinkProbe::AppendPoint(const LinkSample& sample, bool has_backlog) {
  // A full queue drops the padding. Media that is late, but still arrives, tells that from an
  // outage.
  const bool is_overflowing = sample.padding.state == PaddingState::kStalled && has_backlog &&
                              !points_.empty() &&
                              sample.media_delivered > points_.back().media_delivered;
  const bool is_backlogged = sample.padding.state == PaddingState::kBacklogged || is_overflowing;
  // Padding that is backlogged again shows that the link's queue has remained.
  for (auto point = points_.rbegin();
       is_backlogged && point != points_.rend() && point->state == LinkState::kUnknown; ++point) {
    point->state = LinkState::kSaturated;
  }
  points_.push_back({sample.time, sample.GetTotalDelivered(), sample.media_delivered,
                     sample.padding.outstanding,
                     is_backlogged ? LinkState::kSaturated : ClassifySample(sample), has_backlog});
  const Duration elapsed = GetElapsedTime();
  has_provisional_rate_ |= is_backlogged && elapsed >= kMinPassWindow + kMinProvisionalWindow &&
                           IsSaturated(FindPoint(std::max(kMinProvisionalWindow, elapsed / 2)));
}

LinkProbe::LinkState LinkProbe::ClassifySample(const LinkSample& sample) const {
  using enum LinkState;
  switch (sample.padding.state) {
    case PaddingState::kDraining:
      // A few media connections leave the padding a fair share, in which it drains at times.
      return sample.is_media_backlogged && !points_.empty() && points_.back().state == kSaturated
                 ? kUnknown
                 : kUnsaturated;
    case PaddingState::kStalled:
      // Thousands of backlogged media connections can starve the padding entirely.
      return sample.is_media_backlogged ? kSaturated : kUnknown;
    default:
      return sample.is_media_backlogged ? kSaturated : kUnsaturated;
  }
}

size_t LinkProbe::FindPoint(Duration age) const {
  size_t index = points_.size() - 1;
  while (index > 0 && points_.back().time - points_[index].time < age) --index;
  return index;
}

size_t LinkProbe::FindBacklogStart() const {
  size_t index = points_.size() - 1;
  while (index > 0 && !points_[index].IsDrained()) --index;
  return index;
}

Rate LinkProbe::ComputeMaxMeanRate(size_t first_index) const {
  const Point& first = points_[first_index];
  return (points_.back().delivered - first.delivered + kMaxPacketSize) /
         (points_.back().time - first.time);
}

// The least-squares slope, which one jump in the counters disturbs less than a difference.
LinkProbe::RateFit LinkProbe::FitRate(size_t first_index) const {
  const Point& first = points_[first_index];
  if (points_.back().time == first.time) return {};
  std::vector<double> seconds;
  std::vector<double> bits;
  for (const Point& point : std::span(points_).subspan(first_index)) {
    seconds.push_back(ToSeconds(point.time - first.time));
    bits.push_back(8 * static_cast<double>((point.delivered - first.delivered).count()));
  }
  const auto [intercept, slope, r_squared] =
      boost::math::statistics::simple_ordinary_least_squares_with_R_squared(seconds, bits);
  if (slope <= 0 || r_squared <= 0) return {};
  const double degrees_of_freedom = std::max(static_cast<double>(seconds.size()) - 2, 1.0);
  return {Rate(std::llround(slope)),
          std::sqrt(std::max(1 / r_squared - 1, 0.0) / degrees_of_freedom)};
}

bool LinkProbe::IsSaturated(size_t first_index) const {
  Duration saturated_time{};
  Duration unsaturated_time{};
  for (size_t index = first_index + 1; index < points_.size(); ++index) {
    const Point& point = points_[index];
    // A long gap between samples means that this machine was overloaded or paused.
    const Duration interval = point.time - points_[index - 1].time;
    if (interval > kLongLookahead || point.state == LinkState::kUnsaturated) {
      unsaturated_time += interval;
    } else if (point.state == LinkState::kSaturated) {
      saturated_time += interval;
    }
  }
  // Samples of unknown state are ignored, provided that the rest fills a minimal window.
  const Duration min_time =
      std::min(points_.back().time - points_[first_index].time, kMinMeasurementWindow);
  return saturated_time >=
         std::max(saturated_time + unsaturated_time, min_time) * kMinSaturatedTimeFraction;
}

// A longer window averages out the jumps of the counters, and a shorter one excludes a change.
std::optional<LinkProbe::RateFit> LinkProbe::FitBestWindow() const {
  std::optional<RateFit> best;
  for (size_t index = 1; index < FindPoint(kMinProvisionalWindow); ++index) {
    if (!IsSaturated(index)) continue;
    const RateFit fit = FitRate(index);
    const double fraction = ComputeTimeFraction(goal_, fit.rate);
    const Instant start = points_[index].time;
    if (start - points_.front().time < kRampTime * fraction ||
        points_.back().time - start < kMinMeasurementWindow * fraction)
      continue;
    if (!best || fit.relative_error < best->relative_error) best = fit;
  }
  return best;
}

}  // namespace wavelength
