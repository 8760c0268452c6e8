#include "capacity/media/drop_detector.h"

#include <span>
#include <utility>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// Timestamps rotate over the peers, so this time includes one to a peer of each role.
constexpr Duration kMinSuspicionTime = 3 * kSlotTime;
// One read of the largest size takes up to this long on a healthy link, and so can a late shaper.
constexpr Duration kMaxBurstBacklogTime = 30ms;
// Delayed acknowledgements move at least the bytes of this much time out of a window, and with loss
// recovery typically those of the second. Discounting it keeps a bound at or above the link's rate.
constexpr Duration kMinCountingError = 10ms;
constexpr Duration kTypicalCountingError = 25ms;
// A greater error means that the path has stopped for a while.
constexpr Duration kMaxSteadyCountingError = 2 * kTypicalCountingError;
// A measurement ends once its counting error is within kMaxRelativeError of its duration, which the
// slack of 3% then covers on average. So it takes at least 200 ms.
constexpr double kMaxRelativeError = 0.05;
// One segment in a measurement of a slow link. With the envelope's error of 2%, it fits the slack.
constexpr double kEnvelopeTolerance = 0.005;
// Once a drop is certain, P3 leaves no more time to make its rate exact.
constexpr Duration kMaxCertainDropTime = 280ms;
// On a host that withholds CPU time, it takes this long to tell a drop from a few stops.
constexpr Duration kMinDisturbedDropTime = 360ms;
// A drop that this time does not show is about within the slack, and so overcommits nothing.
constexpr Duration kMaxMeasurementTime = 500ms;
// A queue that doubles in one round trip stretches the timestamps' spacing by less. After a longer
// silence, the peers or the path have failed, which says nothing of the link's rate.
constexpr Duration kMaxTimestampGap = 200ms;
// A link that delivers half of this excess is no bottleneck: its route has become longer.
constexpr double kMeasuringExcess = 0.25;

// The rest is the time in which timestamps were lost, or in which the link may have been idle.
constexpr double kMinProvenBusyFraction = 0.7;
// Without a queue, a lower rate cannot be told from a failure of the peers or the path.
constexpr double kMinQueuelessDropFraction = 0.05;

// A timestamp shows that the link was busy for as long as it waited. A node's host can delay it by
// kMinQueueDelay on an idle link too, which matters if the delivery `has_gaps`.
double ComputeProvenBusyFraction(const std::vector<LinkSlot>& slots, bool has_gaps) {
  const Duration host_delay = has_gaps && slots.front().submitted ? kMinQueueDelay : 0us;
  Duration busy_time{};
  Duration total_time{};
  Duration delay{};
  for (const LinkSlot& slot : slots) {
    delay = slot.queue_delay.value_or(std::max(delay - slot.duration, 0us));
    const Duration proven_delay = std::max(delay - host_delay, 0us);
    const Duration proven_time = proven_delay * std::max(slot.timestamp_count, 1);
    busy_time += slot.has_loss ? slot.duration : std::min(proven_time, slot.duration);
    total_time += slot.duration;
  }
  return ToSeconds(busy_time) / ToSeconds(total_time);
}

// Whether a node's link has fallen short for another reason than a lack of CPU time. A late shaper
// delivers its full rate in most slots. A late sender submits no more than is delivered, and its
// host's delays do not hold up every timestamp of a slot for as long as the slot.
bool HasSteadyShortfall(const std::vector<LinkSlot>& slots, Rate min_healthy_rate) {
  if (!slots.front().submitted) return true;
  Bytes submitted;
  Bytes delivered;
  Duration slow_time{};
  Duration long_queue_time{};
  Duration total_time{};
  for (const LinkSlot& slot : slots) {
    submitted += *slot.submitted;
    delivered += slot.delivered;
    if (slot.delivered < min_healthy_rate * slot.duration) slow_time += slot.duration;
    if (slot.queue_delay >= kSlotTime) long_queue_time += slot.duration;
    total_time += slot.duration;
  }
  return slow_time * 3 >= total_time * 2 && (long_queue_time * 2 >= total_time ||
                                             delivered < submitted.ScaleBy(kUsableGoodputFraction));
}

// A link that is the bottleneck cannot deliver the excess of a measurement, so its queue or its
// backlog lasts. One that has only been stopped catches up, and then delivers at the pacer's rate.
bool HasLastingBacklog(const std::vector<LinkSlot>& slots) {
  Bytes submitted;
  Bytes delivered;
  Duration delay{};
  size_t long_queue_count = 0;
  const auto later_slots = std::span(slots).subspan(slots.size() / 3);
  for (const LinkSlot& slot : later_slots) {
    submitted += slot.submitted.value_or(0_B);
    delivered += slot.delivered;
    delay = slot.queue_delay.value_or(delay);
    long_queue_count += delay >= kSlotTime / 2;
  }
  return long_queue_count >= later_slots.size() * 9 / 10 ||
         delivered.ScaleBy(1 + kMeasuringExcess / 2) < submitted;
}

bool HasReverseDelayChanged(const std::vector<LinkSlot>& slots) {
  const auto get_delay = [](const LinkSlot& slot) { return slot.reverse_delay.value_or(0us); };
  const auto [min_slot, max_slot] = std::ranges::minmax_element(slots, {}, get_delay);
  return get_delay(*max_slot) - get_delay(*min_slot) > kTypicalCountingError;
}

struct RateFit {
  Rate rate;
  Duration counting_error{};  // The spread of the totals around the line, as a time at `rate`.
};

// Fits a line to `points`, which are seconds and bits, by least squares.
RateFit FitLine(const std::vector<std::pair<double, double>>& points) {
  double mean_time = 0;
  for (const auto& [time, bits] : points) mean_time += time / static_cast<double>(points.size());
  double covariance = 0;
  double variance = 0;
  for (const auto& [time, bits] : points) {
    covariance += (time - mean_time) * bits;
    variance += (time - mean_time) * (time - mean_time);
  }
  const double slope = std::max(covariance / variance, 1.0);
  double min_residual = points.front().second / slope - points.front().first;
  double max_residual = min_residual;
  for (const auto& [time, bits] : points) {
    min_residual = std::min(min_residual, bits / slope - time);
    max_residual = std::max(max_residual, bits / slope - time);
  }
  return {Rate(std::llround(slope)),
          std::max(FromSeconds(max_residual - min_residual), kMinCountingError)};
}

// Of the total that `slots` have delivered. Some queues let acknowledgements pass, so a total is
// dated back by the queue of the opposite direction only if that halves the counting error.
RateFit FitRate(const std::vector<LinkSlot>& slots) {
  std::vector<std::pair<double, double>> points{{0, 0}};
  std::vector<std::pair<double, double>> dated_points;
  for (const LinkSlot& slot : slots) {
    const double time = points.back().first + ToSeconds(slot.duration);
    const double bits = points.back().second + 8.0 * static_cast<double>(slot.delivered.count());
    points.emplace_back(time, bits);
    if (slot.reverse_delay) dated_points.emplace_back(time - ToSeconds(*slot.reverse_delay), bits);
  }
  const RateFit fit = FitLine(points);
  if (dated_points.size() * 3 < points.size() * 2) return fit;
  const RateFit dated_fit = FitLine(dated_points);
  return dated_fit.counting_error * 2 <= fit.counting_error ? dated_fit : fit;
}

// The slope, at the middle of `slots`, of the upper convex hull of their totals. A node counts
// bytes no sooner than its link has delivered them, so late counts lie below that hull.
Rate FitUpperEnvelope(const std::vector<LinkSlot>& slots) {
  std::vector<std::pair<Duration, Bytes>> points(1);
  for (const LinkSlot& slot : slots) {
    points.emplace_back(points.back().first + slot.duration, points.back().second + slot.delivered);
  }
  const Duration middle_time = points.back().first / 2;
  std::pair<Bytes, Rate> highest_chord;  // Its total at middle_time, and its slope.
  for (const auto& [start_time, start_size] : points) {
    for (const auto& [end_time, end_size] : points) {
      if (start_time > middle_time || end_time <= middle_time) continue;
      const Rate slope = std::max(end_size - start_size, 0_B) / (end_time - start_time);
      highest_chord =
          std::max(highest_chord, {start_size + slope * (middle_time - start_time), slope});
    }
  }
  return highest_chord.second;
}

// A limit that is too high by more than the slack leaves the link overcommitted, and one that is
// too low only rises after a test. So an uneven count lowers `fit` by its likely error.
Rate EstimateRate(std::vector<LinkSlot> suspicion_slots, const std::vector<LinkSlot>& slots,
                  const RateFit& fit, Duration duration) {
  const double margin = ToSeconds(fit.counting_error - kMinCountingError) / ToSeconds(2 * duration);
  const Rate rate = fit.rate.ScaleBy(1 - std::min(margin, kMaxRelativeError));
  if (!slots.front().submitted || HasReverseDelayChanged(slots)) return rate;
  // Acknowledgements that are late at the start of the measurement raise the fit by up to 6%.
  std::ranges::copy(slots, std::back_inserter(suspicion_slots));
  const Rate max_rate = FitUpperEnvelope(suspicion_slots).ScaleBy(1 + kEnvelopeTolerance);
  return std::clamp(max_rate, std::min(rate, fit.rate.ScaleBy(1 - kMaxRelativeError)), rate);
}

}  // namespace

bool DropDetector::TrackQueue(const LinkSlot& slot) {
  if (slot.queue_delay) {
    timestamp_time_ = slot.end_time;
    queue_delay_ = *slot.queue_delay;
  } else if (slot.end_time - timestamp_time_ > kMaxTimestampGap + queue_delay_) {
    queue_delay_ = 0us;
  }
  // The timestamps of a slot in which this node did not run cover only the slot's start.
  const bool is_sampled = slot.duration <= 2 * kSlotTime + queue_delay_;
  has_loss_ = slot.has_loss;
  if (!has_loss_ && (queue_delay_ < kMinQueueDelay || !is_sampled)) {
    busy_start_time_.reset();
    backlog_ = 0_B;
    return false;
  }
  if (slot.submitted) backlog_ = std::max(backlog_ + *slot.submitted - slot.delivered, 0_B);
  if (busy_start_time_) return true;
  busy_start_time_ = slot.end_time;
  return false;
}

std::optional<MeasuredDrop> DropDetector::AddSlot(const LinkSlot& slot, const SlotHistory& history,
                                                  Rate limit, bool has_proven_demand) {
  if (!TrackQueue(slot)) {
    measurement_.reset();
    return std::nullopt;
  }
  const Instant window_start_time = slot.end_time - kMinSuspicionTime - kSlotTime / 2;
  if (measurement_) {
    measurement_->slots.push_back(slot);
    // The slots of the suspicion can hold the acknowledgements of a time before the queue.
    if (!has_loss_ && std::ssize(measurement_->slots) == kMinSuspicionTime / kSlotTime) {
      measurement_->suspected_rate =
          std::max(measurement_->suspected_rate, history.ComputeMeanRate(window_start_time));
    }
  }
  // Only a timestamp or a loss shows that the link was still busy.
  if (!slot.queue_delay && !has_loss_) return std::nullopt;
  if (measurement_) return EvaluateMeasurement(limit);
  const std::optional<Rate> bound =
      history.FindRateBound(*busy_start_time_, kMinSuspicionTime,
                            has_proven_demand ? kTypicalCountingError : kMinCountingError);
  if (bound && *bound < limit.ScaleBy(kUsableGoodputFraction) &&
      (!has_proven_demand || HasLongBacklog(limit))) {
    measurement_ = {history.ComputeMeanRate(window_start_time),
                    history.ListSlots(window_start_time)};
  }
  return std::nullopt;
}

std::optional<MeasuredDrop> DropDetector::EvaluateMeasurement(Rate limit) {
  Duration duration = kSlotTime / 2;  // Slots vary in length.
  Duration withheld_time{};
  for (const LinkSlot& slot : measurement_->slots) {
    duration += slot.duration;
    withheld_time += slot.withheld_time;
  }
  if (ToSeconds(duration) * kMaxRelativeError < ToSeconds(kMinCountingError)) return std::nullopt;
  const RateFit fit = FitRate(measurement_->slots);
  const Rate min_healthy_rate =
      limit.ScaleBy(kUsableGoodputFraction * (1 - ToSeconds(withheld_time) / ToSeconds(duration)));
  // The error can be at either end of the measurement.
  const double error = ToSeconds(2 * fit.counting_error - kMinCountingError) / ToSeconds(duration);
  const double suspicion_error =
      ToSeconds(fit.counting_error - kMinCountingError) / ToSeconds(kMinSuspicionTime);
  const bool is_refuted =
      fit.rate >= min_healthy_rate ||
      fit.rate > measurement_->suspected_rate.ScaleBy(1 + kMeasuringExcess / 2 + suspicion_error);
  const bool has_gaps = fit.counting_error > kMinCountingError;
  // A reverse queue that grows evenly looks like a lower rate until it stops growing.
  const bool is_exact = error <= kMaxRelativeError && !HasReverseDelayChanged(measurement_->slots);
  const bool has_stopped = fit.counting_error > kMaxSteadyCountingError;
  // A thread that waits for a CPU stops no queue, but not every hypervisor reports its steal time.
  const LinkSlot& last_slot = measurement_->slots.back();
  const double withheld_fraction =
      std::max(last_slot.stolen_fraction, has_stopped ? last_slot.late_fraction : 0);
  const bool is_disturbed =
      has_stopped || ClassifyStarvation(withheld_fraction) != StarvationLevel::kNone;
  const bool is_drop =
      !is_refuted &&
      ComputeProvenBusyFraction(measurement_->slots, has_gaps) >= kMinProvenBusyFraction &&
      HasSteadyShortfall(measurement_->slots, min_healthy_rate) &&
      (!has_loss_ || fit.rate >= limit.ScaleBy(kMinQueuelessDropFraction)) &&
      fit.rate < min_healthy_rate.ScaleBy(1 - error) &&
      (is_exact || duration >= kMaxCertainDropTime) &&
      (!is_disturbed ||
       (duration >= kMinDisturbedDropTime && HasLastingBacklog(measurement_->slots)));
  if (!is_drop && !is_refuted && duration < kMaxMeasurementTime) return std::nullopt;
  Measurement measurement = *std::exchange(measurement_, std::nullopt);
  const Instant end_time = measurement.slots.back().end_time;
  // The next suspicion must not count the padding that has tested a loss.
  if (is_drop || has_loss_) busy_start_time_ = end_time;
  if (!is_drop) return std::nullopt;
  return MeasuredDrop{EstimateRate(measurement.suspicion_slots, measurement.slots, fit, duration),
                      withheld_fraction, is_disturbed, fit.counting_error <= kTypicalCountingError,
                      std::move(measurement.slots)};
}

bool DropDetector::HasLongBacklog(Rate limit) const {
  return GetBacklogTime(limit) >= kMaxBurstBacklogTime;
}

std::optional<Rate> DropDetector::GetMeasuringRate() const {
  if (!measurement_) return std::nullopt;
  return measurement_->suspected_rate.ScaleBy(1 + kMeasuringExcess);
}

Rate DropDetector::GetMinPaddingRate() const {
  return measurement_ && has_loss_ ? measurement_->suspected_rate.ScaleBy(kMeasuringExcess)
                                   : Rate();
}

Duration DropDetector::GetBacklogTime(Rate rate) const {
  return busy_start_time_ ? std::max(queue_delay_, backlog_ / std::max(rate, 1_kbps)) : 0us;
}

}  // namespace wavelength
