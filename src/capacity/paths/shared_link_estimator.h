#pragma once

#include <deque>
#include <optional>

#include "base/units.h"

namespace wavelength {

// What one probe of all paths showed about one shared link.
struct LinkObservation {
  enum class Kind {
    kOnTime,
    kLimitedElsewhere,  // Each of its paths crosses another resource that was full.
    kBacklogged,
  };

  Kind kind = Kind::kOnTime;
  Rate carried;
  bool is_long = false;
};

// The durable part of a SharedLinkEstimator. Rates are goodput, before the slack is subtracted.
struct SharedLinkEstimate {
  Rate measured;
  std::optional<Rate> limit;  // Absent if the link has no configured rate and never was full.
  Rate nominal;               // See pb::LinkCapacity.
  bool is_suspected = false;  // See pb::SharedLinkRecord.
};

// The capacity of one shared link, and the rate at which the next probe should test it.
// Deterministic, with no I/O and no clock. Not thread-safe.
class SharedLinkEstimator {
 public:
  // `max_rate` is the configured rate, or else the most that the nodes behind the link can carry.
  SharedLinkEstimator(Rate max_rate, bool has_configured_rate, double byte_scale);

  // Continues from the estimate of a former leader. `measured` stays 0 until the next probe,
  // because the link may have dropped during the takeover.
  void RestoreEstimate(const SharedLinkEstimate& estimate, Instant now);
  // The rate that all shards have reserved or requested, with the slack subtracted.
  void SetDemand(Rate demand);

  // Whether a higher probe would let the link admit more, and the last one raised `measured`.
  bool NeedsRaise() const;
  // When a long probe should test whether the limit is too low. May be Instant::max().
  Instant GetRemeasurementTime() const;
  // The rate that a probe should offer, and the most that it may offer for the sake of other links.
  Rate ComputeOfferedRate(Instant now) const;
  Rate ComputeMaxOfferedRate(bool is_remeasurement, Instant now) const;

  void HandleObservation(const LinkObservation& observation, Instant now);
  // The link may be saturated at `carried`. Stops admissions above it.
  void HandleSuspicion(Rate carried, Instant now);
  // A long probe has found the link saturated at `carried`.
  void HandleSaturation(Rate carried, Instant now);
  // Forgets a limit that `node_rate`, the sum of its nodes' limits, explains.
  void HandleNodeLimits(Rate node_rate, Instant now);
  void ExpireMeasurements(Instant now);

  // The former leader's `measured` during the first second after a takeover, and otherwise 0.
  Rate GetRestoredRate(Instant now) const;
  bool IsFull(Rate carried) const;
  const SharedLinkEstimate& estimate() const { return estimate_; }
  Rate demand() const { return demand_; }

 private:
  struct Measurement {
    Instant expiry;
    Rate rate;
  };

  Rate GetUpperBound() const { return estimate_.limit.value_or(max_rate_); }
  Rate ComputeHeadroom() const;
  // The rate that probes should confirm: the demand plus headroom, changed only in large steps.
  Rate ComputeTarget() const;
  void HandleRemeasurement(const LinkObservation& observation, Instant now);
  void RaiseLimit(Rate limit, Instant now);
  void ResetLimit();

  Rate max_rate_;
  bool has_configured_rate_;
  double byte_scale_;
  Rate demand_;
  SharedLinkEstimate estimate_;
  std::deque<Measurement> measurements_;
  Measurement restored_measurement_;  // Of the former leader. It admits nothing.
  bool is_rising_ = true;
  bool is_binding_ = false;  // The limit restricted the last probe.

  Instant next_remeasurement_time_;
  std::optional<Instant> recovery_start_;  // Since then, remeasurements have exceeded the limit.
  std::optional<Instant> last_increase_time_;
  Duration hold_down_{};
};

}  // namespace wavelength
