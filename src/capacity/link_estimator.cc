#include "capacity/link_estimator.h"

#include <algorithm>

#include "capacity/link_rates.h"
#include "capacity/probe_target.h"

namespace wavelength {
namespace {

// A resume waits for no probe, so after a mass pause the former demand is still tested.
constexpr Duration kDemandRetentionTime = 10s;
constexpr double kMinRetainedFraction =
    0.25;  // Of the headroom. A smaller decrease applies at once.

// From the end of one probe to the start of the next.
constexpr Duration kLoadedProbeInterval = 250ms;
constexpr Duration kUnloadedProbeInterval = 450ms;
constexpr Duration kUnconnectedPollInterval = 50ms;
constexpr Duration kMeasurementLifetime = 1s;
constexpr Duration kMaxRaiseDelay = 4s;

constexpr Duration kBacklogCheckInterval = 50ms;
// Slow peers cause a backlog too, and must not multiply the probes.
constexpr Duration kMinEarlyProbeInterval = 1500ms;

// A smaller change of the limit is within the measurement error, and is ignored.
constexpr double kMinLimitDecrease = 0.035;
constexpr double kMinLimitIncrease = 0.06;
// A smaller drop is measured twice before it is reported.
constexpr double kMinImmediateDrop = 0.15;
// For this long, a drop of the opposite direction counts as the second measurement.
constexpr Duration kRecentDropTime = 600ms;
// After a deep drop of the opposite direction, acknowledgements can limit a probe. A bottleneck
// differs from that by its steady rate, within one probe or else over several.
constexpr size_t kRepeatedProbeCount = 3;
constexpr double kMinRepeatedRateFraction = 0.85;  // Of the highest rate.
// An imprecise drop is undone if a deep drop of the opposite direction is found within this time.
constexpr Duration kMaxRevocationDelay = 1s;

constexpr Duration kRecoveryProbeInterval = 1s;
constexpr double kRecoveryOfferedRatio = 1.25;
constexpr double kRecoveryRequiredRatio = 1.12;
// A recovery probe that ends with less backlog has not found the limit.
constexpr Duration kMinBacklogTime = 3ms;
// One failed recovery probe may be noise. A second within this time restarts the hold-down.
constexpr Duration kRecoveryFailureWindow = 1500ms;
// Finds the increases that recovery probes cannot resolve.
constexpr Duration kRemeasurementInterval = 20s;
constexpr Duration kRemeasurementRetryDelay = 2s;

}  // namespace

LinkEstimator::LinkEstimator(Rate configured_wire_rate, double byte_scale)
    : configured_(ConvertWireRateToGoodput(configured_wire_rate)),
      headroom_(ComputeProbeHeadroom(configured_, byte_scale)),
      limit_(configured_),
      pacing_(configured_),
      hold_down_(kMinRecoveryHoldDown) {}

void LinkEstimator::SetDemand(Rate demand) {
  current_demand_ = AddSlack(demand);
  demand_ = std::max(demand_, current_demand_);
}

Rate LinkEstimator::GetMaxCoveredDemand() const {
  return (measured_ - headroom_.ScaleBy(kMinMarginFraction)).ScaleBy(kUsableGoodputFraction);
}

Instant LinkEstimator::GetNextSampleTime() const {
  return IsLoaded() ? std::min(GetProbeTime(), next_backlog_check_time_) : GetProbeTime();
}

Instant LinkEstimator::GetProbeTime() const {
  const bool needs_raise = !probe_ && measured_ > Rate() && ComputeTarget() > measured_;
  return needs_raise ? std::clamp(next_raise_time_, measurement_time_, next_probe_time_)
                     : next_probe_time_;
}

// Both directions often drop together. Each one's queue then delays the other's acknowledgements,
// which makes results uncertain and lets probes pass by chance.
void LinkEstimator::HandleOppositeDrop(Instant now) {
  next_probe_time_ = now;
  if (!unconfirmed_limit_ || !probe_) return;
  FinishProbe({.kind = ProbeResult::Kind::kSaturated, .rate = *unconfirmed_limit_}, now);
}

void LinkEstimator::RevokeImpreciseDrop(Instant now) {
  const std::optional<ImpreciseDrop> drop = std::exchange(imprecise_drop_, std::nullopt);
  if (drop && now - drop->time <= kMaxRevocationDelay) SetLimit(drop->former_limit, now);
}

void LinkEstimator::DescribeAsOpposite(LinkSample& sample) const {
  sample.has_opposite_drop = pacing_.HasDropSince(sample.time - kRecentDropTime);
  sample.has_opposite_deep_drop = IsDeepDrop(limit_, configured_);
}

PaddingOrder LinkEstimator::HandleSample(const LinkSample& sample) {
  next_backlog_check_time_ = sample.time + kBacklogCheckInterval;
  if (sample.time - measurement_time_ > kMeasurementLifetime) measured_ = Rate();
  pacing_.AddSample(sample);
  if (!std::exchange(has_opposite_deep_drop_, sample.has_opposite_deep_drop) &&
      has_opposite_deep_drop_) {
    RevokeImpreciseDrop(sample.time);
  }
  if (sample.has_opposite_drop && !pacing_.HasDropSince(sample.time - kMinRecoveryHoldDown))
    HandleOppositeDrop(sample.time);
  if (sample.time < GetProbeTime()) {
    if (sample.time < next_early_probe_time_ || !pacing_.HasUnexplainedBacklog()) return {};
    next_early_probe_time_ = sample.time + kMinEarlyProbeInterval;
  }
  if (probe_) {
    if (const std::optional<ProbeResult> result =
            probe_->AddSample(sample, pacing_.HasUnexplainedBacklog())) {
      FinishProbe(*result, sample.time);
      return {};
    }
  } else if (sample.padding.state == PaddingState::kUnconnected && demand_ == Rate()) {
    measured_ = Rate();
    next_probe_time_ = sample.time + kUnconnectedPollInterval;
    return {};
  } else {
    StartProbe(sample);
  }
  next_probe_time_ = sample.time + LinkProbe::kSampleInterval;
  ApplyProvisionalRate();
  return probe_->ComputeOrder(sample.padding);
}

pb::LinkCapacity LinkEstimator::GetCapacity() const {
  pb::LinkCapacity capacity = MakeLinkCapacity(measured_, limit_, configured_);
  capacity.set_used_bps(media_rate_.count());
  capacity.set_queue_delay_us(pacing_.GetQueueDelay().count());
  return capacity;
}

Rate LinkEstimator::ComputeTarget() const {
  return ComputeProbeTarget(demand_, headroom_, measured_, limit_);
}

void LinkEstimator::StartProbe(const LinkSample& sample) {
  const Instant now = sample.time;
  if (probe_start_) {
    media_rate_ =
        (sample.media_delivered - probe_start_->media_delivered) / (now - probe_start_->time);
  }
  if (demand_ - current_demand_ < headroom_.ScaleBy(kMinRetainedFraction) ||
      now - demand_time_ > kDemandRetentionTime) {
    demand_ = current_demand_;
    demand_time_ = now;
  }
  const Rate target = now >= next_raise_time_
                          ? ComputeTarget()
                          : std::min(ComputeTarget(), std::max(measured_, demand_));
  ProbeGoal goal{
      .offered = target, .required = target, .media = media_rate_, .is_loaded = IsLoaded()};
  if (limit_ < configured_) {
    if (now >= next_remeasurement_time_ ||
        (recovery_start_ && now - *recovery_start_ >= hold_down_)) {
      // With a margin over the limit alone, a link that stays slow gets little padding.
      goal.offered = goal.required =
          recovery_start_ ? configured_
                          : std::min(limit_.ScaleBy(kRecoveryRequiredRatio), configured_);
      goal.is_remeasurement = true;
      next_remeasurement_time_ = now + kRemeasurementInterval;
      // If it finds no increase, it is repeated only after further passes.
      if (recovery_start_) recovery_start_ = now - hold_down_ + kRemeasurementRetryDelay;
    } else if (recovery_start_ || now >= next_recovery_probe_time_) {
      goal.offered = limit_.ScaleBy(kRecoveryOfferedRatio);
      goal.required = limit_;
      next_recovery_probe_time_ = now + kRecoveryProbeInterval;
    }
  }
  probe_.emplace(goal, sample, pacing_.HasUnexplainedBacklog());
  probe_start_ = sample;
}

// Stops admissions and slows media. Both end with the probe if the rate proves wrong.
void LinkEstimator::ApplyProvisionalRate() {
  std::optional<Rate> rate = unconfirmed_limit_;
  if (!rate && !has_opposite_deep_drop_) rate = probe_->EstimateProvisionalRate();
  pacing_.SetProvisionalRate(rate);
  if (rate && *rate < measured_.ScaleBy(1 - kMinImmediateDrop)) measured_ = *rate;
}

void LinkEstimator::FinishProbe(const ProbeResult& result, Instant now) {
  const ProbeGoal goal = probe_->goal();
  probe_.reset();
  measurement_time_ = now;
  next_probe_time_ = now + (IsLoaded() ? kLoadedProbeInterval : kUnloadedProbeInterval);
  const std::optional<Rate> previous_rate = std::exchange(unconfirmed_limit_, std::nullopt);
  const bool is_acknowledgement_limited = CheckAcknowledgementLimit(result);
  if (goal.is_remeasurement) {
    HandleRemeasurement(result.rate, now);
  } else if (result.kind == ProbeResult::Kind::kPassed) {
    HandlePass(goal, result, now);
  } else if (result.kind == ProbeResult::Kind::kSaturated && !is_acknowledgement_limited) {
    HandleSaturation(result, previous_rate, now);
  } else {
    HandleLowerBound(result.rate, now);
  }
  if (!unconfirmed_limit_) pacing_.EndProbe();
}

bool LinkEstimator::CheckAcknowledgementLimit(const ProbeResult& result) {
  if (!has_opposite_deep_drop_ || result.kind != ProbeResult::Kind::kSaturated ||
      result.is_precise) {
    imprecise_rates_.clear();
    return false;
  }
  if (imprecise_rates_.size() == kRepeatedProbeCount)
    imprecise_rates_.erase(imprecise_rates_.begin());
  imprecise_rates_.push_back(result.rate);
  const auto [min_rate, max_rate] = std::ranges::minmax(imprecise_rates_);
  return imprecise_rates_.size() < kRepeatedProbeCount ||
         min_rate < max_rate.ScaleBy(kMinRepeatedRateFraction);
}

void LinkEstimator::HandlePass(const ProbeGoal& goal, const ProbeResult& result, Instant now) {
  if (goal.tests_recovery()) {
    if (result.rate >= limit_.ScaleBy(kRecoveryRequiredRatio)) {
      recovery_start_ = recovery_start_.value_or(now);
      next_remeasurement_time_ = now + kRemeasurementInterval;  // It must not bypass the hold-down.
    } else if (result.undelivered_padding > limit_ * kMinBacklogTime) {
      HandleRecoveryFailure(now);
    }
  }
  if (goal.required >= ComputeTarget()) raise_delay_ = {};
  measured_ = std::min(goal.required, ComputeTarget());
}

void LinkEstimator::HandleSaturation(const ProbeResult& result, std::optional<Rate> previous_rate,
                                     Instant now) {
  HandleRecoveryFailure(now);
  const bool is_certain = result.max_rate < limit_.ScaleBy(1 - kMinImmediateDrop);
  const Rate rate =
      is_certain ? result.rate : std::max(result.rate, previous_rate.value_or(Rate()));
  if (rate < limit_.ScaleBy(1 - kMinLimitDecrease)) {
    if (!is_certain && !previous_rate) {
      unconfirmed_limit_ = rate;
      measured_ = std::min(measured_, rate);
      next_probe_time_ = now;
      return;
    }
    const Rate former_limit = limit_;
    SetLimit(rate, now);
    if (!result.is_precise) imprecise_drop_ = {now, former_limit};
  }
  measured_ = ComputeTarget();
}

void LinkEstimator::HandleRemeasurement(Rate rate, Instant now) {
  if (rate >= configured_.ScaleBy(1 - kMinLimitDecrease)) {
    SetLimit(configured_, now);
  } else if (rate > limit_.ScaleBy(1 + kMinLimitIncrease)) {
    SetLimit(rate, now);
  } else {
    HandleRecoveryFailure(now);
  }
  next_probe_time_ = now;  // An ordinary probe confirms measured_, or finds a drop.
}

void LinkEstimator::HandleLowerBound(Rate rate, Instant now) {
  // Only half of the margin over the demand is claimed, so that the following probes pass.
  measured_ = std::min({rate, (rate + demand_) / 2, ComputeTarget()});
  next_raise_time_ = now + raise_delay_;
  raise_delay_ = std::clamp(raise_delay_ * 2, kLoadedProbeInterval, kMaxRaiseDelay);
}

void LinkEstimator::HandleRecoveryFailure(Instant now) {
  if (now - std::exchange(recovery_failure_time_, now) < kRecoveryFailureWindow)
    recovery_start_.reset();
}

void LinkEstimator::SetLimit(Rate limit, Instant now) {
  if (limit > limit_) {
    last_increase_time_ = now;
  } else {
    const bool is_flapping = last_increase_time_ && now - *last_increase_time_ < kFlappingWindow;
    hold_down_ = is_flapping ? kFlappingHoldDown : kMinRecoveryHoldDown;
  }
  // The floor keeps the padding of recovery probes above zero.
  limit_ = std::max(limit, configured_ / 100);
  measured_ = std::min(measured_, limit_);
  pacing_.SetLimit(limit_);
  imprecise_drop_.reset();
  recovery_start_.reset();
  next_recovery_probe_time_ = now + kRecoveryProbeInterval;
  next_remeasurement_time_ = now + kRemeasurementInterval;
}

}  // namespace wavelength
