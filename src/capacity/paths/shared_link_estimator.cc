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
// A short probe that offers this much more than a link carries may not yet find a queue.
constexpr double kUnknownLimitMargin = 0.1;
constexpr double kMinFullFraction = 0.95;  // Of the limit, like the next.
constexpr double kMinBindingFraction = 0.85;
// The reservations of a link exceed its media, and other full resources leave no room for padding.
constexpr double kUntestedMarginRatio = 1.15;
// Covers several probes, so that one window with little media closes no link.
constexpr Duration kMeasurementLifetime = 1s;
constexpr double kMinMeasuredChange = 0.02;  // Each change is a log record.

constexpr Rate kMinLimit = 2_Mbps;  // Times byte_scale. A probe cannot measure less.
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
  next_remeasurement_time_ = now + kRemeasurementInterval;
  hold_down_ = kMinRecoveryHoldDown;
}

Rate SharedLinkEstimator::GetRestoredRate(Instant now) const {
  return now < restored_measurement_.expiry ? restored_measurement_.rate : Rate();
}

void SharedLinkEstimator::SetDemand(Rate demand) { demand_ = AddSlack(demand); }

Rate SharedLinkEstimator::ComputeHeadroom() const {
  return std::max(ComputeProbeHeadroom(GetUpperBound(), byte_scale_),
                  demand_.ScaleBy(kHeadroomToDemandRatio));
}

Rate SharedLinkEstimator::ComputeTarget() const {
  return ComputeProbeTarget(demand_, ComputeHeadroom(), estimate_.measured, GetUpperBound());
}

bool SharedLinkEstimator::NeedsRaise() const {
  return is_rising_ && ComputeTarget() > estimate_.measured.ScaleBy(1 + kMinMeasuredChange);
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
  if (observation.is_long && GetUpperBound() < max_rate_) HandleRemeasurement(observation, now);
  Rate rate = observation.carried.ScaleBy(1 - kShortProbeError);
  if (observation.kind == LinkObservation::Kind::kLimitedElsewhere) {
    rate = observation.carried.ScaleBy(kUntestedMarginRatio);
  }
  // The padding for other links can fill this one, and is then limited by it.
  is_binding_ = observation.carried >= GetUpperBound().ScaleBy(kMinBindingFraction) ||
                ComputeTarget() >= GetUpperBound();
  if (IsFull(observation.carried)) {
    rate = GetUpperBound();
  } else if (!estimate_.limit && observation.kind == LinkObservation::Kind::kOnTime) {
    rate = observation.carried.ScaleBy(1 - kUnknownLimitMargin);
  }
  measurements_.push_back({now + kMeasurementLifetime, rate});
  const Rate former_rate = estimate_.measured;
  const Rate target = ComputeTarget();
  rate = std::min(rate, target);
  if (rate == target || rate > former_rate.ScaleBy(1 + kMinMeasuredChange)) {
    estimate_.measured = rate;
  }
  is_rising_ = rate == target || estimate_.measured > former_rate;
  ExpireMeasurements(now);
}

void SharedLinkEstimator::ExpireMeasurements(Instant now) {
  while (!measurements_.empty() && measurements_.front().expiry <= now) measurements_.pop_front();
  if (measurements_.empty()) estimate_.is_suspected = false;
  Rate rate;
  for (const Measurement& measurement : measurements_) rate = std::max(rate, measurement.rate);
  if (rate < estimate_.measured.ScaleBy(1 - kMinMeasuredChange)) estimate_.measured = rate;
}

void SharedLinkEstimator::HandleSuspicion(Rate carried, Instant now) {
  const Rate rate = carried.ScaleBy(1 - kShortProbeError);
  estimate_.is_suspected = carried < demand_;
  const Rate former_rate = std::max(estimate_.measured, GetRestoredRate(now));
  if (former_rate > rate && !has_configured_rate_) {
    estimate_.nominal = std::max(estimate_.nominal, std::min(former_rate, demand_));
  }
  estimate_.measured = std::min(estimate_.measured, rate);
  measurements_ = {{now + kMeasurementLifetime, estimate_.measured}};
}

void SharedLinkEstimator::HandleSaturation(Rate carried, Instant now) {
  estimate_.is_suspected = false;
  const Rate limit = std::max(carried.ScaleBy(1 - kLongProbeError), kMinLimit.ScaleBy(byte_scale_));
  if (limit >= GetUpperBound()) return;
  if (!has_configured_rate_) estimate_.nominal = std::max(estimate_.nominal, limit);
  estimate_.limit = limit;
  estimate_.measured = Rate();
  estimate_.measured = ComputeTarget();
  measurements_ = {{now + kMeasurementLifetime, limit}};
  const bool is_flapping = last_increase_time_ && now - *last_increase_time_ < kFlappingWindow;
  hold_down_ = is_flapping ? kFlappingHoldDown : kMinRecoveryHoldDown;
  recovery_start_.reset();
  next_remeasurement_time_ = now + kRemeasurementInterval;
}

void SharedLinkEstimator::HandleNodeLimits(Rate node_rate, Instant now) {
  if (GetUpperBound() >= max_rate_ || node_rate >= max_rate_.ScaleBy(kMaxDroppedFraction) ||
      GetUpperBound() < node_rate.ScaleBy(kMaxDroppedFraction)) {
    return;
  }
  ResetLimit();
  ExpireMeasurements(now);
}

void SharedLinkEstimator::HandleRemeasurement(const LinkObservation& observation, Instant now) {
  const Rate rate = observation.carried.ScaleBy(1 - kLongProbeError);
  const bool is_backlogged = observation.kind == LinkObservation::Kind::kBacklogged;
  if (rate < std::min(GetUpperBound().ScaleBy(1 + kMinLimitIncrease),
                      max_rate_.ScaleBy(1 - kMinLimitIncrease))) {
    if (is_backlogged) recovery_start_.reset();
    // A long probe for another link may have offered less than the limit.
    if (is_backlogged || now >= next_remeasurement_time_) {
      next_remeasurement_time_ = now + kRemeasurementInterval;
    }
    return;
  }
  recovery_start_ = recovery_start_.value_or(now);
  next_remeasurement_time_ = now + kRecoveryProbeInterval;
  if (now - *recovery_start_ < hold_down_) return;
  RaiseLimit(rate, now);
  if (is_backlogged) recovery_start_.reset();
  next_remeasurement_time_ = is_backlogged ? now + kRemeasurementInterval : now;
}

void SharedLinkEstimator::RaiseLimit(Rate limit, Instant now) {
  last_increase_time_ = now;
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
  recovery_start_.reset();
}

}  // namespace wavelength
