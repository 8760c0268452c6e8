#pragma once

#include <optional>
#include <vector>

#include "capacity/link_probe.h"
#include "capacity/pacing_policy.h"
#include "protocol/node.pb.h"

namespace wavelength {

// Schedules the probes of one link and derives its capacity from them; see docs/capacity.md.
// Deterministic, with no I/O and no clock. Not thread-safe.
class LinkEstimator {
 public:
  LinkEstimator(Rate configured_wire_rate, double byte_scale);

  // The rate that controllers have reserved or requested. May advance GetNextSampleTime().
  void SetDemand(Rate demand);

  // A higher demand may need a probe at once.
  Rate GetMaxCoveredDemand() const;

  Instant GetNextSampleTime() const;
  // Call at GetNextSampleTime(), and execute the order at once.
  PaddingOrder HandleSample(LinkSample sample);

  pb::LinkCapacity GetCapacity() const;
  // The goodput at which media may be sent now. It can change with each sample.
  Rate GetPacingRate() const { return pacing_.GetRate(); }
  // The goodput that media has recently left unused.
  Rate GetIdleRate() const;

 private:
  struct RevocableDrop {
    Rate former_limit;
    Instant expiry;
  };

  bool IsLoaded() const { return demand_ > limit_ / 2; }
  Rate ComputeHeadroom() const;
  // The rate that probes should confirm: the demand plus headroom, changed only in large steps.
  Rate ComputeTarget() const;
  // Whether the demand has risen above measured_, and no probe has failed to carry it.
  bool HasUntestedDemand() const;
  Instant GetProbeTime() const;
  bool NeedsEarlyProbe(const LinkSample& sample) const;
  void StartProbe(const LinkSample& sample);
  void ApplyProvisionalRate();
  void FinishProbe(const ProbeResult& result, Instant now);
  void HandlePass(const ProbeGoal& goal, const ProbeResult& result, Instant now);
  void HandleSaturation(const ProbeResult& result, std::optional<Rate> previous_rate, Instant now);
  void HandleRemeasurement(Rate rate, Instant now);
  void HandleLowerBound(Rate rate, Instant now);
  void HandleRecoveryFailure(Instant now);
  void SetLimit(Rate limit, Instant now);
  // Restores the former limit if the opposite direction turns out to have caused the last drop.
  void CheckRevocableDrop(const LinkSample& sample);

  // All rates are goodput, before the slack is subtracted.
  Rate configured_;
  double byte_scale_;
  Rate current_demand_;
  Rate demand_;  // The highest since demand_time_.
  Instant demand_time_;
  Rate smoothed_demand_;  // Follows demand_ with a lag of about a second.
  Rate measured_;
  Rate limit_;
  Rate media_rate_;
  PacingPolicy pacing_;

  std::optional<LinkProbe> probe_;
  std::optional<LinkSample> probe_start_;  // Of the current or last probe.
  // The result of the last probe, if it needs a second one.
  std::optional<Rate> unconfirmed_limit_;
  std::optional<RevocableDrop> revocable_drop_;  // See ProbeResult::is_revocable.
  Instant measurement_time_;                     // When a probe last tested measured_.
  Instant next_probe_time_;

  // A loaded link is sampled between probes too. An unexplained backlog starts the next one early.
  Instant next_backlog_check_time_;
  Instant next_early_probe_time_;
  bool has_last_probe_passed_ = false;

  // Delays the next attempt at a target that the endpoints could not supply.
  Instant next_raise_time_;
  Duration raise_delay_{};
  bool has_last_probe_met_demand_ = false;

  // While limit_ is below configured_.
  Instant next_recovery_probe_time_;
  std::optional<Instant> recovery_start_;  // Since then, probes have exceeded the limit.
  Instant recovery_failure_time_;
  Instant next_remeasurement_time_;
  std::optional<Instant> last_increase_time_;
  Duration hold_down_;
};

}  // namespace wavelength
