#pragma once

#include "admission/ledger/ledger_updater.h"
#include "admission/ledger/wait_lists.h"
#include "base/prefetch.h"

namespace wavelength {

// The bytes of start bursts that a link's idle rate has yet to carry.
struct BurstBacklog {
  LedgerTime time{};
  Bytes size;
  Rate idle_rate;  // Measured and not reserved, at `time`.
};

// An OtherShardsState in the ledger's units.
struct OtherShards {
  LoadUnits measured = 0;
  LoadUnits limit = 0;
  LoadUnits limit_in_transit = 0;
  LoadUnits floor_limit = 0;
  double spare_fraction = 0;
  double transient_fraction = 0;
  LedgerTime first_arrival_time = LedgerTime::max();
  bool has_returning_viewers = false;
  LedgerTime expiry{};
};

// The capacity of one resource, and what besides reservations keeps streams off it.
struct ResourceBudget {
  // What new streams leave free for seeks and resumes. The fraction is enough for the startup of
  // one or two streams on a large link; see journal/admission-tuning.md.
  LoadUnits GetSeekHeadroom() const { return static_cast<LoadUnits>(0.004 * limit) + seek_reserve; }
  // What they leave free besides after a mass pause, because a prompt resume can need twice its
  // floor; see journal/bursts.md.
  LoadUnits GetResumeHeadroom() const { return std::max(paused_floor - GetSeekHeadroom(), 0); }
  // Why the resource takes no request that arrived at `arrival_time`, if so.
  std::optional<ClosureReason> FindClosure(LedgerTime now,
                                           LedgerTime arrival_time = LedgerTime::max()) const {
    for (size_t i = 0; now < closed_until && i < closure_end_times.size(); ++i) {
      if (now < closure_end_times[i]) return static_cast<ClosureReason>(i);
    }
    const bool is_behind_queue =
        std::min(first_arrival_time, GetOtherShards(now).first_arrival_time) < arrival_time;
    return is_behind_queue ? std::optional(ClosureReason::kQueue) : std::nullopt;
  }
  OtherShards GetOtherShards(LedgerTime now) const {
    return now < other_shards.expiry ? other_shards : OtherShards();
  }
  void EndClosure(ClosureReason reason) { closure_end_times[static_cast<size_t>(reason)] = {}; }
  // The load up to which a change may raise the resource when it enters the log.
  LoadUnits GetAvailableRate() const { return std::max(measured - withheld, 0); }

  LoadUnits measured = 0;
  LoadUnits withheld = 0;  // See LinkBudget.
  LoadUnits limit = 0;
  // The highest sum of floors that a link still carries after a drop of max_capacity_drop.
  LoadUnits floor_limit = 0;
  LoadUnits held = 0;  // The sum of the CapacityHolds.
  // Kept free for seeks ahead of unfinished cache fills.
  LoadUnits seek_reserve = 0;
  // Of a buffer: what cache fills are about to need, and smoother fetches therefore leave free.
  LoadUnits cache_reserve = 0;
  LoadUnits paused_floor = 0;  // The sum of the floors of paused streams.
  // The sums of PlannedStream::GetUnreservedFloor, of all streams and of the paused ones.
  LoadUnits unreserved_floor = 0;
  LoadUnits unreserved_paused_floor = 0;
  LoadUnits catch_up_load = 0;  // The sum of PlannedStream::GetCatchUpRate.
  BurstBacklog burst_backlog;   // As of the last burst.

  LedgerTime closed_until{};  // No earlier than any of closure_end_times.
  // The arrival of the oldest request that is queued for this link. Later ones must wait.
  LedgerTime first_arrival_time = LedgerTime::max();
  // Until then, the limit has fallen too recently for an upgrade.
  LedgerTime hold_down_until = LedgerTime::min();
  LedgerTime congested_until{};     // Until then, a large drop may have left its streams late.
  LoadUnits limit_before_drop = 0;  // The highest since the last large drop.
  bool may_lack_spare = false;      // From a large drop until the link's backups fit again.
  // How long the bytes that the node had handed to the link at its last report delay later ones.
  Duration queue_delay{};
  bool is_saturated = false;  // See LinkBudget.
  // Until then, the backlog of a deep drop needs all of the rate that is not reserved.
  LedgerTime backlogged_until = LedgerTime::min();
  LedgerTime min_backlogged_until = LedgerTime::min();  // That time without a reported queue.
  // When the measurement last fell, or a change with priority over admissions last added load.
  LedgerTime capacity_lost_at = LedgerTime::min();

  // See Ledger::RestrictLimit.
  LoadUnits unrestricted_limit = 0;
  LedgerTime restricted_until = LedgerTime::min();

  // The load of recent requests that fitted only the limit.
  LoadUnits unmeasured_demand = 0;
  LedgerTime unmeasured_demand_until = LedgerTime::min();
  std::array<LedgerTime, kClosureReasonNames.size()> closure_end_times{};  // By ClosureReason.
  OtherShards other_shards;
  // The most that they have required under this leader, which bounds their suspended floors.
  LoadUnits max_other_shards_load = 0;
  LedgerTime spare_request_time = LedgerTime::min();  // When a play last waited for their spare.
};

// One link or buffer. While it has queued updates, its series belong to the updater's worker, and
// every method but GetLoad answers from upper bounds unless the resource is nearly full.
class LedgerResource {
 public:
  // `updater` must outlive this object.
  LedgerResource(LedgerUpdater& updater, ResourceId resource_id)
      : id(resource_id),
        scope(id.is_shared_link() ? std::make_unique<LinkScope>() : nullptr),
        updater_(updater) {}

  bool is_link() const { return id.kind != ResourceKind::kBuffer; }
  // True if what `relay` fetches from `origin` crosses this link.
  bool CarriesFetch(NodeIndex origin, NodeIndex relay) const {
    if (scope != nullptr) return scope->Contains(origin) && scope->Contains(relay);
    return is_link() && id.node == (id.kind == ResourceKind::kEgress ? origin : relay);
  }

  // Waits for the queued updates. The result is valid until the ledger's next update or advance.
  ResourceLedger& GetLoad() {
    if (queued_count_ > 0) updater_.FinishUpdates();
    bounds_expiry_.reset();
    load_.AdvanceTo(updater_.now());
    return load_;
  }

  // The blocks of the reserved load, for a heuristic. With a worker it is a copy: from earlier in
  // the present slot, or while there are queued updates, from the present quarter of a block. Each
  // wait for those updates would move the worker's whole backlog to this thread.
  const BlockLoad& GetRecentPeaks() {
    if (!updater_.has_worker()) return GetLoad().reserved().peaks;
    const int64_t slot = updater_.now() / kSlotDuration;
    const int64_t slot_count = queued_count_ == 0 ? 1 : kSlotsPerBlock / 4;
    if (slot / slot_count != recent_peaks_slot_ / slot_count) {
      recent_peaks_slot_ = slot;
      recent_peaks_ = GetLoad().reserved().peaks;
    }
    return recent_peaks_;
  }

  // Its `floor` is what floor_limit bounds: the sum of the floors at their means, or at their
  // common peak if that is higher.
  LoadBounds GetBounds() {
    if (queued_count_ == 0 && updater_.now() >= bounds_expiry_) {
      SetBounds(GetLoad().ComputeBounds(), updater_.now());
    }
    const LoadUnits floor_excess = std::max(
        budget.unreserved_floor, bounds_.peak_floor_excess + budget.unreserved_paused_floor);
    return {bounds_.floor + floor_excess - budget.catch_up_load + queued_peak_,
            bounds_.peak_load + queued_peak_, bounds_.peak_demand + queued_peak_,
            bounds_.imminent_demand + queued_peak_};
  }

  // Above this demand the resource is nearly full, and decisions need its exact load.
  LoadUnits GetNearlyFullLoad() const { return budget.limit - budget.limit / 8; }

  // The capacity that neither reservations nor the spare need in the near future. Exact if small.
  LoadUnits FindHeadroom() {
    if (updater_.has_worker()) {
      const LoadUnits demand = GetBounds().imminent_demand;
      if (demand <= GetNearlyFullLoad()) return budget.limit - demand;
    }
    return budget.limit - GetLoad().FindImminentDemand(GetNearlyFullLoad());
  }

  // The part of FindHeadroom that the waiters ahead of `kind` do not claim.
  LoadUnits FindUnclaimedHeadroom(WaiterKind kind) { return FindHeadroom() - SumClaimedLoad(kind); }
  // At most the limit.
  LoadUnits SumClaimedLoad(WaiterKind kind) const {
    return static_cast<LoadUnits>(
        std::min<int64_t>(waiters.SumClaimsAhead(kind).load, budget.limit));
  }

  // An upper bound of the peak of the reserved load. Exact if it exceeds the limit.
  LoadUnits FindPeakLoad() {
    // A peak only falls with time, so expired bounds suffice.
    const LoadUnits bound = bounds_.peak_load + queued_peak_;
    return bounds_expiry_ && bound <= GetNearlyFullLoad() ? bound : GetLoad().peak_load();
  }
  // By how much the peak of the reserved load exceeds the limit; not positive if it does not.
  LoadUnits FindOvercommitment() { return FindPeakLoad() - budget.limit; }

  // An upper bound of the reserved load plus spare at any time.
  LoadUnits FindPeakDemand() {
    if (updater_.has_worker()) {
      const LoadBounds bounds = GetBounds();
      // A spare above the load may be left over from streams that have ended.
      if (bounds.peak_demand <= std::min(2 * bounds.peak_load, GetNearlyFullLoad())) {
        return bounds.peak_demand;
      }
    }
    return GetLoad().FindPeakDemand();
  }

  const ResourceId id;
  const std::unique_ptr<LinkScope> scope;  // Null unless this is a shared link.
  // Of the streams that have a primary claim here.
  int32_t stream_count = 0;
  int32_t cache_fill_count = 0;   // A part of stream_count.
  int32_t unprotected_count = 0;  // Without cache fills.
  ResourceBudget budget;
  WaitList waiters;

 private:
  friend class LedgerUpdater;

  void SetBounds(const LoadBounds& bounds, LedgerTime time) {
    bounds_ = bounds;
    bounds_expiry_ = time - time % kSlotDuration + kSlotDuration;
  }
  void BeginUpdate(LoadUnits added_peak) {
    if (!bounds_expiry_) GetBounds();
    ++queued_count_;
    queued_peak_ += added_peak;
  }
  void EndUpdate(LoadUnits added_peak, const LoadBounds& bounds, LedgerTime time) {
    --queued_count_;
    queued_peak_ -= added_peak;
    SetBounds(bounds, time);
  }

  LedgerUpdater& updater_;
  int queued_count_ = 0;
  LoadUnits queued_peak_ = 0;                // The sum of the peaks that the queued updates add.
  LoadBounds bounds_;                        // Before those updates.
  std::optional<LedgerTime> bounds_expiry_;  // Empty if load_ may have changed since bounds_.
  BlockLoad recent_peaks_;
  int64_t recent_peaks_slot_ = -kSlotsPerBlock;
  alignas(kCacheLineSize) ResourceLedger load_;
};

}  // namespace wavelength
