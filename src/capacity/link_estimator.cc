#include "capacity/link_estimator.h"

#include <algorithm>

#include "capacity/backlog_detector.h"
#include "capacity/link_rates.h"
#include "capacity/probe_target.h"

namespace wavelength {
namespace {

// A resume waits for no probe, so after a mass pause the former demand is still tested.
constexpr Duration kDemandRetentionTime = 10s;
constexpr double kMinRetainedFraction =
    0.25;  // Of the headroom. A smaller decrease applies at once.

constexpr Duration kDemandSmoothingTime = 1s;

// From the end of one probe to the start of the next.
constexpr Duration kLoadedProbeInterval = 250ms;
constexpr Duration kUnloadedProbeInterval = 450ms;
constexpr Duration kUnconnectedPollInterval = 50ms;
constexpr Duration kMeasurementLifetime = 1s;
// The rest of that lifetime is for the report and the log. Only a failing probe lasts until then.
constexpr Duration kMaxUnconfirmedTime = 800ms;
constexpr Duration kMaxRaiseDelay = 4s;

constexpr Duration kBacklogCheckInterval = 50ms;
// Slow peers cause a backlog too, and must not multiply the probes.
constexpr Duration kMinEarlyProbeInterval = 1500ms;
// The most that the bursts of paced media and padding add to the queue of a link at its limit.
constexpr Duration kMaxBurstQueueDelay = 50ms;

// A smaller increase of the limit is within the measurement error, and is ignored.
constexpr double kMinLimitIncrease = 0.06;

// A queue of the opposite direction delays the timestamps that show it, or loses them.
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

// Only a relay's own ingress delays both origins and other relays. Its padding is then backlogged
// even if the sources report that they are busy, or its requests wait in its egress.
bool HasOwnIngressQueue(const LinkSample& sample) {
  const QueueDelays& delays = sample.queue_delays;
  return sample.padding.state == PaddingState::kDraining && sample.padding.outstanding > 0_B &&
         std::min(delays.forward, delays.local_forward.value_or(0us)) > kMaxBurstQueueDelay;
}

}  // namespace

LinkEstimator::LinkEstimator(Rate configured_wire_rate, double byte_scale)
    : configured_(ConvertWireRateToGoodput(configured_wire_rate)),
      byte_scale_(byte_scale),
      limit_(configured_),
      pacing_(configured_),
      hold_down_(kMinRecoveryHoldDown) {}

void LinkEstimator::SetDemand(Rate demand) {
  current_demand_ = AddSlack(demand);
  demand_ = std::max(demand_, current_demand_);
}

Rate LinkEstimator::GetMaxCoveredDemand() const {
  return (measured_ - ComputeHeadroom().ScaleBy(kMinMarginFraction))
      .ScaleBy(kUsableGoodputFraction);
}

Instant LinkEstimator::GetNextSampleTime() const {
  return IsLoaded() ? std::min(GetProbeTime(), next_backlog_check_time_) : GetProbeTime();
}

bool LinkEstimator::HasUntestedDemand() const {
  return has_last_probe_met_demand_ && measured_ > Rate() && std::min(demand_, limit_) > measured_;
}

Instant LinkEstimator::GetProbeTime() const {
  if (!probe_ && HasUntestedDemand()) return measurement_time_;
  const bool needs_raise = !probe_ && measured_ > Rate() && ComputeTarget() > measured_;
  return needs_raise ? std::clamp(next_raise_time_, measurement_time_, next_probe_time_)
                     : next_probe_time_;
}

bool LinkEstimator::NeedsEarlyProbe(const LinkSample& sample) const {
  const bool contradicts_pass = has_last_probe_passed_ &&
                                sample.queue_delays.forward > kMaxBurstQueueDelay &&
                                !pacing_.HasDropSince(sample.time - kMinRecoveryHoldDown);
  return pacing_.HasUnexplainedBacklog() &&
         (contradicts_pass || sample.time >= next_early_probe_time_);
}

PaddingOrder LinkEstimator::HandleSample(LinkSample sample) {
  next_backlog_check_time_ = sample.time + kBacklogCheckInterval;
  if (sample.time - measurement_time_ > kMeasurementLifetime) measured_ = Rate();
  pacing_.AddSample(sample);
  CheckRevocableDrop(sample);
  if (sample.time < GetProbeTime()) {
    if (!NeedsEarlyProbe(sample)) return {};
    next_early_probe_time_ = sample.time + kMinEarlyProbeInterval;
  }
  // Padding would keep the queue of a drop from draining. Without padding, a backlog does not show
  // that the link is busy: most connections may be waiting for a retransmission.
  const bool is_draining =
      std::min(sample.queue_delays.forward, pacing_.GetQueueDelay()) > kMaxBurstQueueDelay * 2;
  if (is_draining) {
    sample.padding.state = PaddingState::kDraining;
    sample.is_media_backlogged = false;
  } else if (HasOwnIngressQueue(sample)) {
    sample.padding.state = PaddingState::kBacklogged;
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
  if (sample.time - measurement_time_ > kMaxUnconfirmedTime && sample.time > probe_start_->time) {
    measured_ =
        std::min(measured_, (sample.GetTotalDelivered() - probe_start_->GetTotalDelivered()) /
                                (sample.time - probe_start_->time));
  }
  if (is_draining) return {};
  PaddingOrder order = probe_->ComputeOrder(sample);
  // Media slows down to drain the queue, and padding must not take its place.
  if (pacing_.is_media_waiting() && !probe_->goal().tests_recovery() &&
      !probe_->goal().is_remeasurement)
    order.size -= std::min(order.size, pacing_.queue_size());
  return order;
}

Rate LinkEstimator::GetIdleRate() const {
  const double max_fraction = pacing_.is_media_waiting() ? PacingPolicy::kMaxUnusedFraction : 1;
  return std::clamp(GetPacingRate() - media_rate_, Rate(), limit_.ScaleBy(max_fraction));
}

pb::LinkCapacity LinkEstimator::GetCapacity() const {
  pb::LinkCapacity capacity = MakeLinkCapacity(measured_, limit_, configured_);
  capacity.set_used_bps(media_rate_.count());
  capacity.set_carried_bps(pacing_.GetCarriedRate().count());
  capacity.set_is_media_waiting(pacing_.is_media_waiting());
  capacity.set_queue_delay_us(pacing_.GetQueueDelay().count());
  return capacity;
}

Rate LinkEstimator::ComputeHeadroom() const {
  return ComputeProbeHeadroom(configured_, demand_ - smoothed_demand_, byte_scale_);
}

Rate LinkEstimator::ComputeTarget() const {
  return ComputeProbeTarget(demand_, ComputeHeadroom(), measured_, limit_);
}

void LinkEstimator::StartProbe(const LinkSample& sample) {
  const Instant now = sample.time;
  if (probe_start_) {
    const Duration interval = now - probe_start_->time;
    media_rate_ = (sample.media_delivered - probe_start_->media_delivered) / interval;
    smoothed_demand_ +=
        (demand_ - smoothed_demand_)
            .ScaleBy(ToSeconds(interval) / ToSeconds(interval + kDemandSmoothingTime));
  }
  if (demand_ - current_demand_ < ComputeHeadroom().ScaleBy(kMinRetainedFraction) ||
      now - demand_time_ > kDemandRetentionTime) {
    demand_ = current_demand_;
    demand_time_ = now;
  }
  // Requests wait for this probe. With headroom that has failed repeatedly, it would time out.
  const bool omits_headroom = HasUntestedDemand() && raise_delay_ > kLoadedProbeInterval;
  const Rate target = now >= next_raise_time_ && !omits_headroom
                          ? ComputeTarget()
                          : std::min(ComputeTarget(), std::max(measured_, demand_));
  ProbeGoal goal{.offered = target,
                 .required = target,
                 .media = media_rate_,
                 .limit = limit_,
                 .is_loaded = IsLoaded()};
  // Waiting media gets only what padding leaves, so its past rate understates its supply.
  if (pacing_.is_media_waiting()) goal.media = std::max(media_rate_, target);
  const bool is_at_capacity =
      pacing_.is_media_waiting() && sample.queue_delays.forward > kMaxBurstQueueDelay / 2;
  goal.is_confirmation = unconfirmed_limit_.has_value();
  if (limit_ < configured_ && !goal.is_confirmation && !is_at_capacity) {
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
  if (!rate) rate = probe_->EstimateProvisionalRate();
  pacing_.SetProvisionalRate(rate);
  if (rate && *rate < measured_.ScaleBy(1 - LinkProbe::kMinImmediateDrop)) measured_ = *rate;
}

void LinkEstimator::FinishProbe(const ProbeResult& result, Instant now) {
  const ProbeGoal goal = probe_->goal();
  probe_.reset();
  // A remeasurement does not lower measured_, so it renews only a rate that it has reached.
  if (!goal.is_remeasurement || result.rate >= measured_.ScaleBy(kUsableGoodputFraction))
    measurement_time_ = now;
  has_last_probe_passed_ = result.kind == ProbeResult::Kind::kPassed;
  next_probe_time_ = now + (IsLoaded() ? kLoadedProbeInterval : kUnloadedProbeInterval);
  const std::optional<Rate> previous_rate = std::exchange(unconfirmed_limit_, std::nullopt);
  if (goal.is_remeasurement) {
    HandleRemeasurement(result.rate, now);
  } else if (result.kind == ProbeResult::Kind::kPassed) {
    HandlePass(goal, result, now);
  } else if (result.kind == ProbeResult::Kind::kSaturated) {
    HandleSaturation(result, previous_rate, now);
  } else {
    HandleLowerBound(result.rate, now);
  }
  has_last_probe_met_demand_ = has_last_probe_passed_ || measured_ >= demand_;
  if (!unconfirmed_limit_) pacing_.EndProbe();
}

void LinkEstimator::HandlePass(const ProbeGoal& goal, const ProbeResult& result, Instant now) {
  if (goal.tests_recovery()) {
    if (result.rate >= limit_.ScaleBy(kRecoveryRequiredRatio)) {
      recovery_start_ = recovery_start_.value_or(now);
      next_remeasurement_time_ = now + kRemeasurementInterval;  // It must not bypass the hold-down.
    } else if (pacing_.is_media_waiting() ||
               result.undelivered_padding > limit_ * kMinBacklogTime) {
      HandleRecoveryFailure(now);
    }
  }
  if (goal.required >= ComputeTarget()) raise_delay_ = {};
  measured_ = std::min(goal.required, ComputeTarget());
}

void LinkEstimator::HandleSaturation(const ProbeResult& result, std::optional<Rate> previous_rate,
                                     Instant now) {
  HandleRecoveryFailure(now);
  const Rate rate =
      result.is_certain_drop ? result.rate : std::max(result.rate, previous_rate.value_or(Rate()));
  if (rate < limit_.ScaleBy(kUsableGoodputFraction)) {
    if (!result.is_certain_drop && !previous_rate) {
      unconfirmed_limit_ = rate;
      measured_ = std::min(measured_, rate);
      next_probe_time_ = now;
      return;
    }
    const Rate former_limit = limit_;
    SetLimit(rate, now);
    if (result.is_revocable) revocable_drop_ = {former_limit, now + kMaxRevocationDelay};
  }
  measured_ = ComputeTarget();
}

void LinkEstimator::HandleRemeasurement(Rate rate, Instant now) {
  if (rate >= configured_.ScaleBy(kUsableGoodputFraction)) {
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
    hold_down_ = ChooseHoldDown(limit, configured_, last_increase_time_, now);
  }
  // The floor keeps the padding of recovery probes above zero.
  limit_ = std::max(limit, configured_ / 100);
  measured_ = std::min(measured_, limit_);
  pacing_.SetLimit(limit_);
  recovery_start_.reset();
  revocable_drop_.reset();
  next_recovery_probe_time_ = now + kRecoveryProbeInterval;
  next_remeasurement_time_ = now + kRemeasurementInterval;
}

void LinkEstimator::CheckRevocableDrop(const LinkSample& sample) {
  if (!revocable_drop_) return;
  if (sample.time > revocable_drop_->expiry || sample.queue_delays.forward >= kMinQueueingDelay) {
    revocable_drop_.reset();
  } else if (sample.queue_delays.reverse >= kMaxBurstQueueDelay) {
    SetLimit(revocable_drop_->former_limit, sample.time);
  }
}

}  // namespace wavelength
