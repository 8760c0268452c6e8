#include "capacity/link_probe.h"

#include <algorithm>
#include <boost/math/statistics/linear_regression.hpp>
#include <cmath>
#include <span>

#include "capacity/backlog_detector.h"
#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// Long against a shaper's burst, which inflates the rate at the start of a probe.
constexpr Duration kMinPassWindow = 40ms;
// Counters advance by up to 64 KiB at once, the size of a segmentation-offload packet.
constexpr Bytes kMaxPacketSize = 64_KiB;
constexpr Bytes kMinArrivalPassSize = kMaxPacketSize * 4;
constexpr Bytes kMinPrecisePassSize = kMaxPacketSize * 16;
constexpr Duration kMaxPassWindow = 160ms;
constexpr Duration kMaxRecoveryPassWindow = 100ms;  // Such a probe overloads the link.
// Acknowledgements arrive in jumps after a loss, so a saturated link needs a longer window.
constexpr Duration kMinMeasurementWindow = 240ms;
constexpr Duration kRampTime = 60ms;  // Until all connections carry padding.
// With a long round trip it is more; see HasTimedOut. Only a lasting backlog prolongs a probe.
constexpr Duration kMinTimeout = 500ms;
constexpr Duration kMinImpreciseBacklogTime = 400ms;
// A deeper drop needs proportionally less time, in which it withholds the same number of bytes.
constexpr double kReferenceDrop = 0.5;
constexpr Duration kMinProvisionalWindow = 60ms;

// The padding that is ordered ahead: little while the probe is likely to pass, and then enough to
// keep the link busy although samples are late and connections share it unevenly.
constexpr Duration kShortLookahead = 25ms;
constexpr Duration kLongLookahead = 50ms;
// It also covers a queue of acknowledgements. A longer delay is that of a retransmission.
constexpr Duration kMaxCoveredReverseDelay = 100ms;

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

Duration ComputePassWindow(const ProbeGoal& goal, bool is_counted_on_arrival) {
  if (goal.is_confirmation) return kMinMeasurementWindow;
  if (!goal.is_loaded && !goal.tests_recovery()) return kMinPassWindow;
  const Bytes size =
      is_counted_on_arrival && !goal.tests_recovery() ? kMinArrivalPassSize : kMinPrecisePassSize;
  const Duration time = size / std::max(goal.required, 1_kbps);
  return std::clamp(time - time % LinkProbe::kSampleInterval, kMinPassWindow,
                    goal.tests_recovery() ? kMaxRecoveryPassWindow : kMaxPassWindow);
}

// The fraction of the usual measurement time that `rate` needs. A link that delivers nothing may
// only be interrupted, so it gets the full time.
double ComputeTimeFraction(const ProbeGoal& goal, Rate rate) {
  if (goal.is_remeasurement || rate == Rate() || rate >= goal.required) return 1;
  return kReferenceDrop / std::max(1 - rate / goal.required, kReferenceDrop);
}

// A queue in the opposite direction delays acknowledgements. TCP then sends less and its bytes are
// late, as on a saturated link, but they find only the short queue of their own bursts.
bool IsLimitedByAcknowledgements(const QueueDelays& delays) {
  return delays.reverse >= kMinQueueingDelay &&
         delays.forward < std::min(delays.reverse, kShortLookahead);
}

// A queue of a relay's ingress delays all peers alike. If most of the origins' delay spares other
// relays, the queue is that of a shared link or of the origins.
bool IsQueueUpstream(const QueueDelays& delays) {
  return delays.local_forward && delays.forward >= *delays.local_forward * 2 + kMinQueueingDelay;
}

bool IsLimitedByOtherLink(const QueueDelays& delays) {
  return IsLimitedByAcknowledgements(delays) || IsQueueUpstream(delays);
}

}  // namespace

LinkProbe::LinkProbe(const ProbeGoal& goal, const LinkSample& first_sample, bool has_backlog)
    : goal_(goal),
      pass_window_(ComputePassWindow(goal, first_sample.is_counted_on_arrival)),
      is_counted_on_arrival_(first_sample.is_counted_on_arrival),
      padding_round_trip_(
          first_sample.padding.origin_round_trip.value_or(first_sample.padding.round_trip)),
      media_lag_(std::max(first_sample.media_round_trip - padding_round_trip_, Duration())) {
  AppendPoint(first_sample, has_backlog);
}

std::optional<ProbeResult> LinkProbe::AddSample(const LinkSample& sample, bool has_backlog) {
  AppendPoint(sample, has_backlog);
  if (const auto result = CheckPass()) return result;
  const std::optional<RateFit> fit = FitBestWindow();
  if (fit && IsConclusive(*fit)) {
    return ProbeResult{.kind = ProbeResult::Kind::kSaturated,
                       .rate = ComputeCapacity(*fit),
                       .is_certain_drop = IsCertainDrop(*fit),
                       .is_revocable = !IsPrecise(*fit) && !HasForwardQueue()};
  }
  const bool is_over =
      goal_.is_remeasurement && !fit
          ? GetElapsedTime() >= GetFeedbackDelay() + kRampTime + kMinMeasurementWindow
          : HasTimedOut();
  // A saturation that began late in the probe gets the time to fill a window.
  const bool is_prolonged = fit ? !points_.back().IsDrained()
                                : points_.back().state == LinkState::kSaturated &&
                                      GetElapsedTime() < kMinTimeout + kMinMeasurementWindow;
  if (!is_over || is_prolonged) return std::nullopt;
  return ProbeResult{ProbeResult::Kind::kLimitedByEndpoints,
                     FitRate(FindPoint(kMinMeasurementWindow)).rate};
}

bool LinkProbe::HasTimedOut() const {
  return GetElapsedTime() >=
         std::max(kMinTimeout, GetFeedbackDelay() + kRampTime + kMinImpreciseBacklogTime);
}

bool LinkProbe::IsPrecise(const RateFit& fit) const {
  return fit.relative_error <= kMaxRelativeError / std::sqrt(ComputeTimeFraction(goal_, fit.rate));
}

bool LinkProbe::IsConclusive(const RateFit& fit) const {
  if (IsPrecise(fit)) {
    return HasTimedOut() || goal_.is_remeasurement || IsCertainDrop(fit) ||
           ComputeCapacity(fit) >= goal_.limit.ScaleBy(kUsableGoodputFraction);
  }
  // A queue in the opposite direction delays padding too, but it drains at times.
  return HasTimedOut() && FindBacklogStart() <= FindPoint(kMinImpreciseBacklogTime);
}

bool LinkProbe::HasForwardQueue() const {
  return std::ranges::any_of(
      points_, [](const Point& point) { return point.forward_delay >= kMinQueueingDelay; });
}

bool LinkProbe::HasReverseQueue() const {
  return std::ranges::any_of(
      points_, [](const Point& point) { return point.reverse_delay >= kShortLookahead; });
}

std::optional<Rate> LinkProbe::FitRateBeforeReverseQueue() const {
  if (is_counted_on_arrival_ || !HasReverseQueue()) return std::nullopt;
  const size_t first_index = FindPoint(std::clamp(GetElapsedTime() - media_lag_ - kRampTime,
                                                  kMinProvisionalWindow, kMinImpreciseBacklogTime));
  const RateFit fit = FitRate(first_index, &Point::aligned_delivered, &Point::reverse_delay);
  // Acknowledgements that have priority do not wait in the queue. The correction then adds noise.
  if (fit.rate == Rate() || fit.relative_error >= FitRate(first_index).relative_error)
    return std::nullopt;
  return fit.rate.ScaleBy(1 / (1 + fit.relative_error));
}

// A limit that is too high stalls streams, and one that is too low only costs quality.
Rate LinkProbe::ComputeCapacity(const RateFit& fit) const {
  // Acknowledgements that leave a queue of the opposite direction inflate a part of the probe, so
  // the mean rate of a longer time bounds the fit.
  const Rate max_rate =
      IsPrecise(fit)
          ? ComputeMaxMeanRate(std::min(FindBacklogStart(), FindPoint(kMinMeasurementWindow)))
          : ComputeMaxMeanRate(FindPoint(GetElapsedTime() - padding_round_trip_))
                .ScaleBy(1 / (1 + kImpreciseErrorMultiple * fit.relative_error));
  // A short window understates its error, and so does the best of many noisy ones.
  const double margin =
      fit.relative_error * std::max(1 / ComputeTimeFraction(goal_, fit.rate),
                                    IsPrecise(fit) ? 1 : kImpreciseErrorMultiple / 2);
  const Rate rate = std::min(fit.rate.ScaleBy(1 / (1 + margin)), max_rate);
  // The correction is too noisy to be the only evidence of a drop.
  if (rate >= goal_.limit.ScaleBy(kUsableGoodputFraction)) return rate;
  return std::min(rate, FitRateBeforeReverseQueue().value_or(rate));
}

bool LinkProbe::IsCertainDrop(const RateFit& fit) const {
  const auto is_below = [&](Rate rate, double error_multiple, double limit_fraction) {
    return rate.ScaleBy(1 + error_multiple * fit.relative_error) <
           goal_.limit.ScaleBy(limit_fraction);
  };
  if (HasTimedOut()) {
    // The link may have been idle at times while acknowledgements were queued.
    return is_below(fit.rate, kImpreciseErrorMultiple, 1 - kMinImmediateDrop) ||
           (!HasReverseQueue() && is_below(fit.rate, kMaxErrorMultiple, kUsableGoodputFraction));
  }
  const Rate recent_rate = FitRate(FindPoint(kMinMeasurementWindow / 2)).rate;
  return is_below(std::max(fit.rate, recent_rate), kMaxErrorMultiple, 1 - kMinImmediateDrop);
}

std::optional<ProbeResult> LinkProbe::CheckPass() const {
  if (goal_.is_remeasurement || (goal_.tests_recovery() && GetElapsedTime() < pass_window_))
    return std::nullopt;
  // A shortfall may consist of late acknowledgements, whose arrival must not dominate the window.
  const Duration shortfall_window = std::min(
      std::chrono::round<Duration>(max_shortfall_ / kMinImmediateDrop), kMinMeasurementWindow);
  const size_t first_index =
      FindPoint(std::max({pass_window_, (GetElapsedTime() - media_lag_) / 2,
                          goal_.is_loaded && !is_counted_on_arrival_ ? shortfall_window : 0us}));
  const Rate rate = (points_.back().aligned_delivered - points_[first_index].aligned_delivered) /
                    std::max(ComputeMaxTransferTime(first_index), pass_window_);
  if (rate < goal_.required.ScaleBy(kUsableGoodputFraction)) return std::nullopt;
  const auto recent_points =
      std::span(points_).subspan(std::max<size_t>(FindPoint(kMinPassWindow), 1));
  return ProbeResult{
      ProbeResult::Kind::kPassed, rate,
      std::ranges::min(recent_points, {}, &Point::undelivered_padding).undelivered_padding};
}

PaddingOrder LinkProbe::ComputeOrder(const LinkSample& sample) const {
  const PaddingStatus& padding = sample.padding;
  const Duration elapsed = GetElapsedTime();
  const bool is_overdue =
      elapsed >= (max_shortfall_ > kMinQueueingDelay ? kMinPassWindow + padding.round_trip
                                                     : pass_window_ + GetFeedbackDelay());
  const Duration lookahead =
      padding.round_trip + std::min(sample.queue_delays.reverse, kMaxCoveredReverseDelay) +
      (is_overdue ? kLongLookahead : std::max(kMinPassWindow - elapsed, kShortLookahead));
  const Bytes delivered = points_.back().delivered - points_.front().delivered;
  const Bytes deficit = goal_.offered * (elapsed + lookahead) - goal_.media * lookahead - delivered;
  // Padding that is outstanding at the end delays media, so it is bounded by the actual rate.
  const bool has_backlog = points_.back().has_backlog;
  Rate max_rate = goal_.offered.ScaleBy(has_backlog ? kMinOfferedFraction : 1);
  if (is_overdue) {
    const Rate rate = delivered / elapsed;
    const Bytes media_size = points_.back().media_delivered - points_.front().media_delivered;
    const Rate media_rate =
        points_.back().state == LinkState::kSaturated || sample.is_media_backlogged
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
  return std::max(FitRate(0, &Point::delivered).rate,
                  goal_.offered.ScaleBy(kMinProvisionalFraction));
}

void LinkProbe::AppendPoint(const LinkSample& sample, bool has_backlog) {
  // A full queue drops the padding. Media that is late, but still arrives, tells that from an
  // outage.
  const bool is_overflowing = sample.padding.state == PaddingState::kStalled && has_backlog &&
                              !points_.empty() &&
                              sample.media_delivered > points_.back().media_delivered;
  const bool is_backlogged =
      (sample.padding.state == PaddingState::kBacklogged || is_overflowing) &&
      !IsLimitedByOtherLink(sample.queue_delays);
  // Padding that is backlogged again shows that the link's queue has remained.
  for (auto point = points_.rbegin();
       is_backlogged && point != points_.rend() && point->state == LinkState::kUnknown; ++point) {
    point->state = LinkState::kSaturated;
  }
  points_.push_back({sample.time, sample.GetTotalDelivered(), sample.media_delivered,
                     sample.media_delivered, sample.padding.outstanding,
                     is_backlogged ? LinkState::kSaturated : ClassifySample(sample), has_backlog,
                     sample.queue_delays.reverse, sample.queue_delays.forward});
  // Otherwise padding would count before the media that it has displaced is missed.
  points_.back().aligned_delivered += InterpolatePadding(sample.time - media_lag_);
  const Duration elapsed = GetElapsedTime();
  const Duration unpadded_time = std::min(elapsed, GetFeedbackDelay());
  const Bytes shortfall = goal_.media * unpadded_time + goal_.required * (elapsed - unpadded_time) -
                          (points_.back().aligned_delivered - points_.front().aligned_delivered);
  max_shortfall_ =
      std::max(max_shortfall_, std::max(shortfall, 0_B) / std::max(goal_.required, 1_kbps));
  has_provisional_rate_ |= is_backlogged && elapsed >= kMinPassWindow + kMinProvisionalWindow &&
                           IsSaturated(FindPoint(std::max(kMinProvisionalWindow, elapsed / 2)));
}

Bytes LinkProbe::InterpolatePadding(Instant time) const {
  const auto next = std::ranges::lower_bound(points_, time, {}, &Point::time);
  const Bytes next_total = next->delivered - next->media_delivered;
  if (next == points_.begin()) return next_total;
  const Point& previous = *std::prev(next);
  const Bytes step = next_total - (previous.delivered - previous.media_delivered);
  return next_total -
         step.ScaleBy(ToSeconds(next->time - time) / ToSeconds(next->time - previous.time));
}

LinkProbe::LinkState LinkProbe::ClassifySample(const LinkSample& sample) const {
  using enum LinkState;
  if (IsLimitedByOtherLink(sample.queue_delays)) return kUnsaturated;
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

// Acknowledgements that leave a queue arrive faster than the link has carried their bytes.
Duration LinkProbe::ComputeMaxTransferTime(size_t first_index) const {
  const Point& first = points_[first_index];
  const Point& last = points_.back();
  const Duration decrease = first.reverse_delay - last.reverse_delay;
  return last.time - first.time +
         (!is_counted_on_arrival_ && decrease >= kMinQueueingDelay ? decrease : 0us);
}

Rate LinkProbe::ComputeMaxMeanRate(size_t first_index) const {
  const Point& first = points_[first_index];
  return (points_.back().delivered - first.delivered + kMaxPacketSize) /
         (points_.back().time - first.time);
}

// The least-squares slope, which one jump in the counters disturbs less than a difference.
LinkProbe::RateFit LinkProbe::FitRate(size_t first_index, Bytes Point::* total,
                                      Duration Point::* delay) const {
  const Point& first = points_[first_index];
  if (points_.back().time == first.time) return {};
  std::vector<double> seconds;
  std::vector<double> bits;
  for (const Point& point : std::span(points_).subspan(first_index)) {
    seconds.push_back(ToSeconds(point.time - first.time - (delay ? point.*delay : 0us)));
    bits.push_back(8 * static_cast<double>((point.*total - first.*total).count()));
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
    if (start - points_.front().time < (media_lag_ + kRampTime) * fraction ||
        points_.back().time - start < kMinMeasurementWindow * fraction)
      continue;
    if (!best || fit.relative_error < best->relative_error) best = fit;
  }
  return best;
}

}  // namespace wavelength
