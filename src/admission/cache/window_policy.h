#pragma once

#include "admission/cache/cohort_demand.h"

namespace wavelength {

// Decides which relays cache which cohorts of the titles that are not pinned. CachePolicy starts,
// completes and evicts the fills. See journal/cache-windows.md.
class WindowPolicy {
 public:
  // The arguments must outlive this object.
  WindowPolicy(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, CachePolicy& fills)
      : ledger_(ledger), streams_(streams), placer_(placer), fills_(fills) {}

  // A StreamTable::Listener.
  void CountReservation(const PlannedStream& stream, int sign) {
    estimator_.CountReservation(stream, sign);
  }
  // Counts a play request as DemandEstimator does. In a burst, it opens the first windows at once.
  void CountPlay(const PlannedStream& stream, bool is_refused, uint64_t viewer_key);
  void ClearPlays(std::string_view title_id) { estimator_.ClearPlays(title_id); }
  // True if a copy that has just started will soon supply the requested position of `stream`.
  bool IsWindowOpening(const PlannedStream& stream);
  // Opens and accelerates windows, and moves streams off the origins that those lack.
  void MaintainWindows(std::vector<StreamChange>& changes);

 private:
  struct Deficit {
    int copy_count = 0;              // Of a primary and a backup.
    std::optional<NodeIndex> relay;  // One that has a copy.
    Rate egress_rate;                // What the relays with a copy cannot carry.
  };

  struct Candidate {
    auto operator<=>(const Candidate&) const = default;

    bool is_started = false;  // It has the lowest rendition already.
    int free_slot_count = 0;  // Only for a copy of the lowest rendition.
    Rate usable_rate;
    NodeIndex relay = 0;
    Bytes missing_size;  // What its cache lacks for the copy.
  };

  void SupplyBurst(AudienceIndex::Key key);
  // Gives a region's cache to the cohorts that save the most origin rate for each byte.
  void SupplyRegion(std::vector<CohortDemand>& demands);
  // If two copies of every cohort exceed `max_size`, gives small cohorts uncached backups instead.
  void ChooseCopyCounts(std::span<CohortDemand> demands, Bytes max_size);
  // Gives the lowest rendition of every position its windows, in the order of the audiences.
  // Returns the size of the demands' copies.
  Bytes SupplySeekCopies(std::span<const CohortDemand> demands, Bytes max_size);
  // Keeps the copies that the demand needs from eviction, and returns what they lack.
  Deficit KeepCopies(const CohortDemand& demand);
  // The relays that lack the copy, best first.
  std::vector<Candidate> RankRelays(const CohortDemand& demand, const Deficit& deficit);
  // Those of `candidates` that have space for it, in the order in which they get it.
  std::vector<Candidate> SelectCandidates(const CohortDemand& demand, const Deficit& deficit,
                                          std::vector<Candidate> candidates) const;
  // If plays are joining the cohort, evicts unused seek copies from the first of `relays` where
  // that makes space for it.
  void DisplaceSeekCopies(const CohortDemand& demand, std::span<const Candidate> relays);
  // Returns false if the cohort lacks a primary or a backup copy because the caches are full.
  bool SupplyCohort(const CohortDemand& demand);
  // Evicts a copy for `demand` that is worth less than half as much, once its viewers have an
  // origin. A cohort's last two copies go together.
  // `demands` are all those of the region.
  void DisplaceCopy(const CohortDemand& demand, std::span<const CohortDemand> demands);
  // The origin rate that the demand's copy saves for each byte.
  double ComputeValue(const CohortDemand& demand);
  // Keeps origin rate free for the seeks from windows to positions that have none.
  void ReserveSeekRate(std::span<const CohortDemand> demands);
  // Keeps the unused cache of each relay free of smoothing, or else releases it.
  void ReserveCaches(const Region& region, bool has_demand);
  // Whether an earlier cohort of this round waits for them. Windows for later seeks yield to it.
  bool AreOriginsAwaited(const PlacedTitle& title) const;
  // The part of the relay's free egress on which one cohort can count.
  Rate FindUsableEgress(NodeIndex relay);
  // Whether the origins of the window's title could not carry the readers of its copies.
  bool ExceedsOrigins(const PlannedStream& window);
  // For each title that exceeds its origins, lets one window in each region wait for its rate.
  void ClaimCatchUpRates(std::span<const PlannedStream* const> slow_windows);
  // Moves other streams to their other replicas until the waiting fills fit `origin`.
  void ClearOrigin(NodeIndex origin, std::vector<StreamChange>& changes);

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  CachePolicy& fills_;
  DemandEstimator estimator_{ledger_, fills_};
  std::set<NodeIndex> full_origins_;  // Since the last MaintainWindows.
  // By relay. Until then, the space of its displaced seek copies is for another cohort.
  boost::unordered_flat_map<NodeIndex, LedgerTime> next_seek_copy_times_;
  LedgerTime next_burst_time_{};
  LedgerTime next_ranking_time_{};
};

}  // namespace wavelength
