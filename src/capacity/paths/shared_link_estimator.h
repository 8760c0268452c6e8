#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/units.h"

namespace wavelength {

// What one probe of all paths showed about one shared link.
struct LinkObservation {
  Rate carried;  // Acknowledged in the window. A later queue that drains can inflate it.
  Rate proven;   // See pb::RegionDelivery.
  bool is_backlogged = false;  // Its paths were late, and carried clearly less than the offer.
  bool is_long = false;
  // A queue delayed its paths throughout, and no known full resource explains that.
  bool has_standing_queue = false;
  Instant start_time;  // Of the probe.
  // A full link that carries all of its paths, and others, left little capacity for padding.
  bool is_within_full_link = false;
  Rate unreported_media;  // The last known media of origins that did not report.
  // As has_standing_queue, but also if the link carried nearly all of the offer.
  bool is_queued = false;
  bool has_pause = false;  // See ProbeEvidence::HasPause.
};

// The durable part of a SharedLinkEstimator. Rates are goodput, before the slack is subtracted.
struct SharedLinkEstimate {
  Rate measured;              // Proven within the last second.
  std::optional<Rate> limit;  // Absent if the link has no configured rate and never was full.
  Rate nominal;               // See pb::LinkCapacity.
  bool is_suspected = false;  // See pb::SharedLinkRecord.
  // The highest of the last second, up to what its queued probes carried. It can exceed the link's
  // rate.
  Rate carried;
  // A recent probe has filled the link or what contains it, and the last one proved no more.
  bool is_fully_probed = false;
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
  // The part of the demand that streams have reserved, without backups and waiting requests.
  void SetReservedRate(Rate rate) { reserved_rate_ = rate; }
  bool CoversReservations(Rate goodput) const;

  // Whether a higher probe would let the link admit more, and the last one raised `measured`.
  bool NeedsRaise() const;
  // Whether `measured` is below a forecast demand that the limit allows, or the former leader's.
  bool DelaysRequests(Instant now) const;
  // Whether requests need a rate that short probes carry, but cannot prove. A link with a lowered
  // limit gets its long probes as remeasurements.
  bool NeedsLongProof(Instant now) const;
  // When a long probe should test whether the limit is too low. May be Instant::max().
  Instant GetRemeasurementTime() const;
  // The rate that a probe should offer, and the most that it may offer for the sake of other links.
  Rate ComputeOfferedRate(Instant now) const;
  Rate ComputeMaxOfferedRate(bool is_remeasurement, Instant now) const;
  // The part of the offered rate that confirms the forecast demand, without headroom.
  Rate ComputeRequiredOffer(Instant now) const;

  void HandleObservation(const LinkObservation& observation, Instant now);
  // The part of HandleObservation that takes its rates as lower bounds, and ignores any backlog.
  void AddMeasurement(const LinkObservation& observation, Instant now);
  // The link may be saturated at `carried`. Stops admissions above it.
  void HandleSuspicion(Rate carried, Instant now);
  // A long probe has found the link saturated at `carried`.
  void HandleSaturation(Rate carried, Instant now);
  // Forgets a limit that `node_rate`, the sum of its nodes' limits, explains. A limit from before
  // `valid_since` stays, because more nodes were up then.
  void HandleNodeLimits(Rate node_rate, std::optional<Instant> valid_since, Instant now);
  // Undoes the decreases of the limit since `time`, because another link was the bottleneck.
  void ForgetLimitSince(Instant time, Instant now);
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
    Rate carried;
    Rate demand;
    bool is_full = false;  // Its probe filled the link, or what contains it.
    bool is_queued = false;
  };

  struct Decrease {
    Instant time;
    std::optional<Rate> former_limit;
    Rate former_nominal;
  };

  Rate GetUpperBound() const { return estimate_.limit.value_or(max_rate_); }
  // The demand after as much growth as in the last second.
  Rate ForecastDemand() const;
  Rate ComputeHeadroom() const;
  // The rate that probes should confirm: the demand plus headroom, changed only in large steps.
  Rate ComputeTarget() const;
  // If several probes of the last second had a queue, their mean rate, up to that of the newest.
  std::optional<Rate> EstimateQueuedRate() const;
  void HandleRemeasurement(const LinkObservation& observation, Instant now);
  // Lowers a lowered limit that is a few percent too high, and so explains the link's queue.
  void CorrectLimit(const LinkObservation& observation, Instant now);
  // The same for a limit that probes have carried. A low `carried` starts another long probe.
  void CorrectConfirmedLimit(Rate carried, Instant now);
  // A saturated link carries its capacity, so any higher measurement is outdated.
  void CapMeasurements(Rate max_rate);
  void RaiseLimit(Rate limit, Instant now);
  void ResetLimit();

  Rate max_rate_;
  bool has_configured_rate_;
  double byte_scale_;
  Rate demand_;
  std::optional<Rate> reserved_rate_;  // If absent, all of demand_.
  SharedLinkEstimate estimate_;
  std::deque<Measurement> measurements_;
  Measurement restored_measurement_;  // Of the former leader. It admits nothing.
  Rate max_proven_rate_;              // Since the last drop.
  std::vector<Rate> queued_rates_;    // Of the last long probes, if the link is still queued.
  int confirming_probe_count_ = 0;    // The long probes that have carried the current limit.
  bool is_rising_ = true;
  bool is_binding_ = false;  // The limit restricted the last probe.

  Instant next_remeasurement_time_;
  std::optional<Instant> recovery_start_;  // Since then, remeasurements have exceeded the limit.
  std::optional<Instant> last_increase_time_;
  std::optional<Instant> last_decrease_time_;
  std::vector<Decrease> decreases_;  // Since the limit last rose. The oldest is first.
  Duration hold_down_{};
};

}  // namespace wavelength
