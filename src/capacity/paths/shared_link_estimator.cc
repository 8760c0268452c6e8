#include "capacity/paths/shared_link_estimator.h"

#include <algorithm>

#include "capacity/link_rates.h"
#include "capacity/probe_target.h"

namespace wavelength {
namespace {

// Headroom grows with the demand, because a large link has many arrivals between two probes.
constexpr double kHeadroomToDemandRatio = 0.15;
// Media is bursty, so a probe offers more than it must confirm. At the limit, more would queue.
constexpr double kOfferedToTargetRatio = 1.15;
constexpr double kMaxOfferedToLimitRatio = 1.03;
// The origins' windows do not coincide exactly, so their sum can exceed what the link carried.
constexpr double kShortProbeError = 0.04;
constexpr double kLongProbeError = 0.035;
constexpr double kMinFullFraction = 0.95;  // Of the limit, like the next.
constexpr double kMinBindingFraction = 0.85;
// After this many long probes have carried a limit, it is not the result of one inflated window.
constexpr int kMinConfirmingProbeCount = 2;
// Long probes scatter by 3%, so this many in a row must be low to correct a confirmed limit.
constexpr size_t kCorrectingProbeCount = 3;
// Covers several probes, so that one window with little media closes no link. From the start
// of a probe, and with the interval at which the caller expires measurements, it is within P1's 1
// s.
constexpr Duration kMeasurementLifetime = 950ms;
constexpr double kMinMeasuredChange = 0.02;  // Each change is a log record.

constexpr Rate kMinLimit = 2_Mbps;  // Times byte_scale. A probe cannot measure less.
// Times byte_scale. A smaller rest of a link can refuse every stream, and refusals add no demand.
constexpr Rate kMinUsableRate = 10_Mbps;
constexpr double kMinLimitIncrease = 0.04;
constexpr double kRemeasurementRatio = 1.15;
constexpr double kRecoveryStepRatio = 1.3;
constexpr Duration kRemeasurementInterval = 4s;
constexpr Duration kUnneededRemeasurementDelay = 56s;
constexpr Duration kRecoveryProbeInterval = 1s;
constexpr double kMaxDroppedFraction = 0.9;  // Of the nominal rate.

}  // namespace

SharedLinkEstimator::SharedLinkEstimator(Rate max_rate, bool has_configured_rate, double byte_scale)
    : max_rate_(max_rate), has_configured_rate_(has_configured_rate), byte_scale_(byte_scale) {
  ResetLimit();
}

void SharedLinkEstimator::RestoreEstimate(const SharedLinkEstimate& estimate, Instant now) {
  // A limit that equals its nominal rate follows a change of the configuration.
  if (estimate.limit && *estimate.limit < max_rate_ &&
      !(has_configured_rate_ && *estimate.limit >= estimate.nominal)) {
    estimate_.limit = estimate.limit;
    if (!has_configured_rate_) estimate_.nominal = estimate.nominal;
  }
  restored_measurement_ = {now + kMeasurementLifetime, estimate.measured};
  // The former leader's probe may have been due, and its hold-down starts again.
  next_remeasurement_time_ = now + kRecoveryProbeInterval;
  hold_down_ = kMinRecoveryHoldDown;
}

Rate SharedLinkEstimator::GetRestoredRate(Instant now) const {
  return now < restored_measurement_.expiry ? restored_measurement_.rate : Rate();
}

void SharedLinkEstimator::SetDemand(Rate demand) { demand_ = AddSlack(demand); }

bool SharedLinkEstimator::CoversReservations(Rate goodput) const {
  return goodput >= (reserved_rate_ ? AddSlack(*reserved_rate_) : demand_);
}

Rate SharedLinkEstimator::ForecastDemand() const {
  Rate min_demand = demand_;
  for (const Measurement& entry : measurements_) min_demand = std::min(min_demand, entry.demand);
  return demand_ + (demand_ - min_demand);
}

Rate SharedLinkEstimator::ComputeHeadroom() const {
  return std::max(ComputeProbeHeadroom(GetUpperBound(), ForecastDemand() - demand_, byte_scale_),
                  demand_.ScaleBy(kHeadroomToDemandRatio));
}

Rate SharedLinkEstimator::ComputeTarget() const {
  return ComputeProbeTarget(demand_, ComputeHeadroom(), estimate_.measured, GetUpperBound());
}

bool SharedLinkEstimator::NeedsRaise() const {
  return is_rising_ && ComputeTarget() > estimate_.measured.ScaleBy(1 + kMinMeasuredChange);
}

bool SharedLinkEstimator::DelaysRequests(Instant now) const {
  return estimate_.measured <
         std::min(std::max(ForecastDemand(), GetRestoredRate(now)), GetUpperBound());
}

bool SharedLinkEstimator::NeedsLongProof(Instant now) const {
  return DelaysRequests(now) && !is_rising_ && GetUpperBound() >= max_rate_ &&
         estimate_.measured <
             std::min(estimate_.carried, GetUpperBound()).ScaleBy(kMinFullFraction);
}

Instant SharedLinkEstimator::GetRemeasurementTime() const {
  if (GetUpperBound() >= max_rate_) return Instant::max();
  const bool has_dropped = GetUpperBound() < estimate_.nominal.ScaleBy(kMaxDroppedFraction);
  const bool is_urgent = has_dropped || has_configured_rate_ || recovery_start_ || is_binding_;
  return next_remeasurement_time_ + (is_urgent ? 0s : kUnneededRemeasurementDelay);
}

Rate SharedLinkEstimator::ComputeOfferedRate(Instant now) const {
  if (now >= GetRemeasurementTime()) return ComputeMaxOfferedRate(/*is_remeasurement=*/true, now);
  // Far more than an unknown capacity would delay the media.
  const Rate max_step = estimate_.measured + std::max(estimate_.measured, ComputeHeadroom());
  const Rate target = std::min(ComputeTarget(), max_step);
  return std::min(target.ScaleBy(kOfferedToTargetRatio),
                  ComputeMaxOfferedRate(/*is_remeasurement=*/false, now));
}

Rate SharedLinkEstimator::ComputeRequiredOffer(Instant now) const {
  return std::min(ForecastDemand().ScaleBy(kOfferedToTargetRatio), ComputeOfferedRate(now));
}

Rate SharedLinkEstimator::ComputeMaxOfferedRate(bool is_remeasurement, Instant now) const {
  const Rate limit = GetUpperBound();
  if (!is_remeasurement || limit >= max_rate_) return limit.ScaleBy(kMaxOfferedToLimitRatio);
  Rate rate = std::max(limit.ScaleBy(kRemeasurementRatio), limit + kMinLimit.ScaleBy(byte_scale_));
  if (recovery_start_ && now - *recovery_start_ >= hold_down_) {
    rate =
        std::max({rate, limit.ScaleBy(kRecoveryStepRatio), std::min(limit * 2, estimate_.nominal)});
  }
  return std::min(rate, max_rate_.ScaleBy(kOfferedToTargetRatio));
}

bool SharedLinkEstimator::IsFull(Rate carried) const {
  return estimate_.limit && carried >= estimate_.limit->ScaleBy(kMinFullFraction);
}

void SharedLinkEstimator::HandleObservation(const LinkObservation& observation, Instant now) {
  estimate_.is_suspected = false;
  // The shard that orders the probes may have a higher limit, and so order no long one.
  const bool disproves_limit = observation.proven > GetUpperBound().ScaleBy(kRemeasurementRatio);
  if ((observation.is_long || disproves_limit) && GetUpperBound() < max_rate_) {
    HandleRemeasurement(observation, now);
  }
  CorrectLimit(observation, now);
  // The padding for other links can fill this one, and is then limited by it.
  is_binding_ =
      observation.carried >= GetUpperBound().ScaleBy(kMinBindingFraction) ||
      std::max(ComputeTarget(), demand_ + kMinUsableRate.ScaleBy(byte_scale_)) >= GetUpperBound();
  if (observation.has_standing_queue) CapMeasurements(observation.carried);
  AddMeasurement(observation, now);
}

void SharedLinkEstimator::CorrectLimit(const LinkObservation& observation, Instant now) {
  const Rate limit = GetUpperBound();
  const bool is_confirmed = confirming_probe_count_ >= kMinConfirmingProbeCount;
  if (!is_confirmed && observation.is_long && observation.carried >= limit)
    ++confirming_probe_count_;
  if (!observation.is_queued || observation.is_within_full_link || limit >= max_rate_) {
    return queued_rates_.clear();
  }
  if (!observation.is_long || observation.has_pause) return;
  const Rate carried = observation.carried + observation.unreported_media;
  // A link that is not full becomes a suspect, which further probes measure.
  if (carried < limit.ScaleBy(kMinBindingFraction)) return queued_rates_.clear();
  const Rate rate = std::max(carried, limit.ScaleBy(kMinFullFraction));
  if (is_confirmed) return CorrectConfirmedLimit(rate, now);
  const std::vector<Rate> former_rates = std::exchange(queued_rates_, {rate});
  if (IsFull(carried) && AddSlack(carried) < limit) return HandleSaturation(carried, now);
  if (!former_rates.empty() && former_rates.back() + rate < limit * 2) {
    HandleSaturation((former_rates.back() + rate) / 2, now);
  }
}

void SharedLinkEstimator::CorrectConfirmedLimit(Rate carried, Instant now) {
  const auto covers_usable_rate = [&](Rate rate) { return AddSlack(rate) >= GetUpperBound(); };
  if (covers_usable_rate(carried)) return queued_rates_.clear();
  std::erase_if(queued_rates_, covers_usable_rate);  // The probe that confirmed the limit.
  queued_rates_.push_back(carried);
  if (queued_rates_.size() >= kCorrectingProbeCount) {
    return HandleSaturation(std::ranges::max(queued_rates_), now);
  }
  next_remeasurement_time_ = now;
}

void SharedLinkEstimator::AddMeasurement(const LinkObservation& observation, Instant now) {
  max_proven_rate_ = std::max(max_proven_rate_, observation.proven);
  Rate rate = std::min(observation.proven, GetUpperBound());
  Rate carried = observation.carried + observation.unreported_media;
  if (IsFull(carried)) carried = AddSlack(carried);
  measurements_.push_back({observation.start_time + kMeasurementLifetime, rate, carried, demand_,
                           IsFull(observation.carried) || observation.is_within_full_link,
                           observation.is_queued});
  const Rate former_rate = estimate_.measured;
  const Rate target = ComputeTarget();
  rate = std::min(rate, target);
  if (rate == target || rate > former_rate.ScaleBy(1 + kMinMeasuredChange)) {
    estimate_.measured = rate;
  }
  is_rising_ = rate == target || estimate_.measured > former_rate;
  ExpireMeasurements(now);
}

std::optional<Rate> SharedLinkEstimator::EstimateQueuedRate() const {
  Rate sum;
  int count = 0;
  for (const Measurement& measurement : measurements_) {
    if (!measurement.is_queued) continue;
    sum += measurement.carried;
    ++count;
  }
  if (count <= 1) return std::nullopt;
  // A later queue that drains can inflate several windows in a row.
  const Measurement& newest = measurements_.back();
  return newest.is_queued ? std::min(sum / count, newest.carried) : sum / count;
}

void SharedLinkEstimator::ExpireMeasurements(Instant now) {
  std::erase_if(measurements_, [&](const Measurement& entry) { return entry.expiry <= now; });
  if (measurements_.empty()) estimate_.is_suspected = false;
  Rate rate;
  estimate_.carried = Rate();
  // Behind a queue, windows scatter around the link's rate, so the highest exceeds it.
  const Rate max_unproven_rate = EstimateQueuedRate().value_or(Rate(INT64_MAX));
  for (const Measurement& measurement : measurements_) {
    rate = std::max(rate, measurement.rate);
    estimate_.carried =
        std::max(estimate_.carried, std::min(measurement.carried, max_unproven_rate));
  }
  if (rate < estimate_.measured.ScaleBy(1 - kMinMeasuredChange)) estimate_.measured = rate;
  const Rate provable_rate = std::min(max_proven_rate_, GetUpperBound());
  const bool may_rise = is_rising_ || estimate_.is_suspected ||
                        estimate_.measured < provable_rate.ScaleBy(kMinFullFraction);
  estimate_.is_fully_probed =
      !may_rise && std::ranges::any_of(measurements_, &Measurement::is_full);
}

void SharedLinkEstimator::CapMeasurements(Rate max_rate) {
  for (Measurement& entry : measurements_) {
    entry.rate = std::min(entry.rate, max_rate);
    entry.carried = std::min(entry.carried, max_rate);
  }
  estimate_.carried = std::min(estimate_.carried, max_rate);
  estimate_.measured = std::min(estimate_.measured, max_rate);
}

void SharedLinkEstimator::HandleSuspicion(Rate carried, Instant now) {
  const Rate rate = carried.ScaleBy(1 - kShortProbeError);
  estimate_.is_suspected = carried < demand_;
  const Rate former_rate = std::max(estimate_.measured, GetRestoredRate(now));
  if (former_rate > rate && !has_configured_rate_) {
    estimate_.nominal = std::max(estimate_.nominal, std::min(former_rate, demand_));
  }
  CapMeasurements(rate);
  max_proven_rate_ = estimate_.measured;
}

void SharedLinkEstimator::HandleSaturation(Rate carried, Instant now) {
  estimate_.is_suspected = false;
  const Rate limit = std::max(carried.ScaleBy(1 - kLongProbeError), kMinLimit.ScaleBy(byte_scale_));
  if (limit >= GetUpperBound()) return;
  decreases_.push_back({now, estimate_.limit, estimate_.nominal});
  if (!has_configured_rate_) estimate_.nominal = std::max(estimate_.nominal, limit);
  estimate_.limit = limit;
  last_decrease_time_ = now;
  confirming_probe_count_ = 0;
  queued_rates_.clear();
  CapMeasurements(limit);
  max_proven_rate_ = Rate();
  hold_down_ = ChooseHoldDown(limit, estimate_.nominal, last_increase_time_, now);
  recovery_start_.reset();
  next_remeasurement_time_ = now + kRemeasurementInterval;
}

void SharedLinkEstimator::HandleNodeLimits(Rate node_rate, std::optional<Instant> valid_since,
                                           Instant now) {
  if (last_decrease_time_ < valid_since) return;
  if (GetUpperBound() >= max_rate_ || node_rate >= max_rate_.ScaleBy(kMaxDroppedFraction) ||
      GetUpperBound() < node_rate.ScaleBy(kMaxDroppedFraction)) {
    return;
  }
  ResetLimit();
  ExpireMeasurements(now);
}

void SharedLinkEstimator::ForgetLimitSince(Instant time, Instant now) {
  const auto first = std::ranges::lower_bound(decreases_, time, {}, &Decrease::time);
  if (first == decreases_.end()) return;
  estimate_.limit = first->former_limit;
  estimate_.nominal = first->former_nominal;
  decreases_.erase(first, decreases_.end());
  recovery_start_.reset();
  ExpireMeasurements(now);
}

void SharedLinkEstimator::HandleRemeasurement(const LinkObservation& observation, Instant now) {
  const Rate rate =
      (observation.is_long ? observation.carried : observation.proven).ScaleBy(1 - kLongProbeError);
  const bool is_backlogged = observation.is_backlogged;
  if (rate < std::min(GetUpperBound().ScaleBy(1 + kMinLimitIncrease),
                      max_rate_.ScaleBy(1 - kMinLimitIncrease))) {
    if (is_backlogged) recovery_start_.reset();
    // A long probe for another link may have offered less than the limit.
    if (is_backlogged || now >= next_remeasurement_time_) {
      // Without a backlog, the probe has not shown that the link is still the bottleneck.
      const bool is_urgent = !is_backlogged && IsDeepDrop(GetUpperBound(), estimate_.nominal);
      next_remeasurement_time_ =
          now + (is_urgent ? kRecoveryProbeInterval : kRemeasurementInterval);
    }
    return;
  }
  recovery_start_ = recovery_start_.value_or(now);
  next_remeasurement_time_ = std::min(now + kRecoveryProbeInterval, *recovery_start_ + hold_down_);
  if (now - *recovery_start_ < hold_down_) return;
  RaiseLimit(rate, now);
  if (is_backlogged) recovery_start_.reset();
  next_remeasurement_time_ = is_backlogged ? now + kRemeasurementInterval : now;
}

void SharedLinkEstimator::RaiseLimit(Rate limit, Instant now) {
  last_increase_time_ = now;
  decreases_.clear();
  queued_rates_.clear();
  confirming_probe_count_ = 0;
  estimate_.limit = limit;
  estimate_.nominal = std::max(estimate_.nominal, limit);
  // Without a configured rate, a limit far above the demand is not worth more padding.
  const bool is_unneeded = !has_configured_rate_ && limit >= estimate_.nominal &&
                           limit > (demand_ + ComputeHeadroom()) * 2;
  if (is_unneeded || limit >= max_rate_.ScaleBy(1 - kMinLimitIncrease)) ResetLimit();
}

void SharedLinkEstimator::ResetLimit() {
  estimate_.limit = has_configured_rate_ ? std::optional(max_rate_) : std::nullopt;
  estimate_.nominal = has_configured_rate_ ? max_rate_ : Rate();
  decreases_.clear();
  recovery_start_.reset();
}

}  // namespace wavelength
