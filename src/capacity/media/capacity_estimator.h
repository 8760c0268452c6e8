#pragma once

#include <deque>
#include <optional>

#include "capacity/media/drop_confirmation.h"
#include "capacity/media/lasting_delay.h"
#include "capacity/media/limit_correction.h"
#include "capacity/media/limit_recovery.h"
#include "protocol/node.pb.h"

namespace wavelength {

// A rate that media and padding together must reach on a link until `end_time`.
struct LinkOffer {
  Instant start_time;
  Instant end_time;
  Rate rate;
  bool is_immediate = false;  // It does not begin with a batch.

  bool operator==(const LinkOffer&) const = default;
};

enum class LinkKind {
  kNode,
  kDeclared,    // A shared link with a configured rate.
  kUndeclared,  // A shared link without one.
};

// The capacity of one link, which is a node's or a shared one. Rates are goodput.
//
// `measured` is at most the best rate that the link has recently delivered, and `limit` is the rate
// that it delivered while it had a queue. In each cycle the link is offered more than its demand,
// so it either proves that rate or gets a queue. Pure and single-threaded.
class CapacityEstimator {
 public:
  // `max_rate` is the configured rate, or else the most that the link's nodes can carry.
  CapacityEstimator(LinkKind kind, Rate max_rate, double byte_scale);

  // Continues from the log, after a takeover.
  void RestoreLimit(Rate limit, Instant now);
  // The peak of the reservations, with the requests that wait for a proof.
  void SetDemand(Rate demand, Instant now);
  // Call when a batch of media begins. In a drain cycle, a link whose offers keep failing gets
  // none. They may sustain a queue that is older than the timestamps' baseline, and so is
  // invisible.
  void StartCycle(Instant now, bool is_drain_cycle = false);
  void AddSlot(LinkSlot slot);
  // Call while no slot arrives.
  void ExpireProofs(Instant now);

  // Absent while the link needs no padding.
  std::optional<LinkOffer> GetOffer(Instant now) const;
  // The padding that is needed even if media fills the pacer; see DropDetector.
  Rate GetMinPaddingRate() const { return detector_.GetMinPaddingRate(); }
  // The most that may be handed to the link.
  Rate GetPacingRate(Instant now) const;
  pb::LinkCapacity GetCapacity() const;

  // The best of the valid proofs, which is at least measured().
  Rate GetProvenRate(Instant now) const { return std::min(FindProvenRate(now), GetUsableLimit()); }
  Rate measured() const { return measured_; }
  Rate limit() const { return limit_; }
  Rate max_rate() const { return max_rate_; }
  // The rate that each cycle should prove.
  Rate target() const { return target_; }
  bool is_measuring_drop() const { return detector_.GetMeasuringRate().has_value(); }

 private:
  struct TimedRate {
    Instant time;
    Rate rate;
  };

  struct Proof {
    Instant expiry_time;
    Rate rate;
    Rate min_rate;  // If the relays' queues have released bytes into its window.
  };

  Rate GetUsableLimit() const;
  Rate FindProvenRate(Instant time) const;  // By the proofs that are valid at `time`.
  std::optional<Rate> GetMeasuringRate() const;
  void HandleDrop(const MeasuredDrop& drop, Instant now);
  void CorrectLimit(const LinkSlot& slot);
  void SetLimit(Rate limit);
  void RaiseLimit(const LinkSlot& slot);
  void UpdateTarget();
  void StartOffer(Instant now, bool is_immediate);

  const LinkKind kind_;
  const Rate max_rate_;
  const Rate min_headroom_;
  Rate limit_;
  Rate measured_;
  Rate target_;
  Rate sufficient_rate_;           // A proof of it needs no padding towards target_.
  std::deque<TimedRate> demands_;  // Of the last second, ascending in both fields.
  std::deque<Proof> proofs_;
  Instant queue_time_ = Instant::min();  // When a shared link last had a queue.
  SlotHistory history_;
  LastingDelay lasting_delay_;
  DropDetector detector_;
  DropConfirmation confirmation_;
  bool is_starved_ = false;  // Severely, in the last slot.
  Instant measurement_start_time_;
  LimitCorrection correction_;
  LimitRecovery recovery_;
  LinkOffer offer_;
  Rate offer_target_;                   // The target_ for which offer_ was started.
  int short_cycle_count_ = 0;           // The last cycles that began without a sufficient proof.
  Instant test_time_ = Instant::min();  // When the last test began.
  std::optional<Rate> test_proof_;      // While offer_ tests a higher limit.
};

}  // namespace wavelength
