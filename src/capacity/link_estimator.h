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
  PaddingOrder HandleSample(const LinkSample& sample);

  pb::LinkCapacity GetCapacity() const;
  // The goodput at which media may be sent now. It can change with each sample.
  Rate GetPacingRate() const { return pacing_.GetRate(); }
  // Sets the fields that describe this link in a sample of the node's other link.
  void DescribeAsOpposite(LinkSample& sample) const;
  // The goodput that media has recently left unused.
  Rate GetIdleRate() const { return std::max(GetPacingRate() - media_rate_, Rate()); }

 private:
  struct ImpreciseDrop {
    Instant time;
    Rate former_limit;
  };

  bool IsLoaded() const { return demand_ > limit_ / 2; }
  // The rate that probes should confirm: the demand plus headroom, changed only in large steps.
  Rate ComputeTarget() const;
  Instant GetProbeTime() const;
  void HandleOppositeDrop(Instant now);
  void RevokeImpreciseDrop(Instant now);
  void StartProbe(const LinkSample& sample);
  void ApplyProvisionalRate();
  void FinishProbe(const ProbeResult& result, Instant now);
  // Whether delayed acknowledgements may explain `result`. Call once for each probe.
  bool CheckAcknowledgementLimit(const ProbeResult& result);
  void HandlePass(const ProbeGoal& goal, const ProbeResult& result, Instant now);
  void HandleSaturation(const ProbeResult& result, std::optional<Rate> previous_rate, Instant now);
  void HandleRemeasurement(Rate rate, Instant now);
  void HandleLowerBound(Rate rate, Instant now);
  void HandleRecoveryFailure(Instant now);
  void SetLimit(Rate limit, Instant now);

  // All rates are goodput, before the slack is subtracted.
  Rate configured_;
  Rate headroom_;
  Rate current_demand_;
  Rate demand_;  // The highest since demand_time_.
  Instant demand_time_;
  Rate measured_;
  Rate limit_;
  Rate media_rate_;
  PacingPolicy pacing_;

  std::optional<LinkProbe> probe_;
  std::optional<LinkSample> probe_start_;  // Of the current or last probe.
  // The result of the last probe, if it needs a second one.
  std::optional<Rate> unconfirmed_limit_;
  bool has_opposite_deep_drop_ = false;
  // Of the consecutive imprecise, saturated probes during a deep drop of the opposite direction.
  std::vector<Rate> imprecise_rates_;
  std::optional<ImpreciseDrop> imprecise_drop_;  // The last change of limit_, if it was one.
  Instant measurement_time_;                     // When the last probe ended.
  Instant next_probe_time_;

  // A loaded link is sampled between probes too. An unexplained backlog starts the next one early.
  Instant next_backlog_check_time_;
  Instant next_early_probe_time_;

  // Delays the next attempt at a target that the endpoints could not supply.
  Instant next_raise_time_;
  Duration raise_delay_{};

  // While limit_ is below configured_.
  Instant next_recovery_probe_time_;
  std::optional<Instant> recovery_start_;  // Since then, probes have exceeded the limit.
  Instant recovery_failure_time_;
  Instant next_remeasurement_time_;
  std::optional<Instant> last_increase_time_;
  Duration hold_down_;
};

}  // namespace wavelength
