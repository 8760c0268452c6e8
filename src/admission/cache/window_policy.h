#pragma once

#include <map>

#include "admission/cache/audience_index.h"
#include "admission/cache/cache_policy.h"

namespace wavelength {

// With AdmissionConfig::cache_windows, decides which relays cache which cohorts of the titles that
// are not pinned. CachePolicy starts, completes and evicts the fills.
class WindowPolicy {
 public:
  // The arguments must outlive this object.
  WindowPolicy(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, CachePolicy& fills)
      : ledger_(ledger), streams_(streams), placer_(placer), fills_(fills) {}

  // A StreamTable::Listener.
  void CountReservation(const PlannedStream& stream, int sign) {
    if (ledger_.config().cache_windows) audiences_.CountReservation(stream, sign);
  }
  // Counts a play request, whatever its outcome. In a burst, it opens the first windows at once.
  void CountPlay(const PlannedStream& stream);
  // True if a copy that has just started will soon supply the requested position of `stream`.
  bool IsWindowOpening(const PlannedStream& stream);
  // Opens and accelerates windows, and moves streams off the origins that those lack.
  void MaintainWindows(std::vector<StreamChange>& changes);

 private:
  struct CohortDemand {
    CopyTarget target;
    int64_t viewer_count = 0;
    double expected_count = 0;   // Of the plays that a burst is about to add.
    int64_t previous_count = 0;  // Of the cohort before one that still gains viewers.

    double GetTotalCount() const { return static_cast<double>(viewer_count) + expected_count; }
    double GetRank() const {
      return std::max(GetTotalCount(), static_cast<double>(previous_count));
    }
  };

  // The plays from a title's beginning in one region, with exponential decay.
  struct RecentPlays {
    void AdvanceTo(LedgerTime now);
    double EstimatePlaysPerSecond() const;

    std::shared_ptr<const PlacedTitle> title;
    const Region* region = nullptr;
    double count = 0;
    double fast_count = 0;  // With a shorter time constant.
    LedgerTime time{};
  };

  // 0 if the title is cached whole.
  Duration ChooseSpan(const PlacedTitle& title, const Region& region);
  Bytes GetSlotSize(const Region& region);
  // Appends the cohorts of an audience that are worth a copy.
  void AppendDemands(AudienceIndex::Key key, std::vector<CohortDemand>& demands);
  // The rate of the title's origins that no stream has reserved.
  Rate SumFreeOriginRate(const PlacedTitle& title);
  // Gives each region's cache to the cohorts with the most viewers.
  void SupplyAllCohorts();
  void SupplyBurst(AudienceIndex::Key key);
  void SupplyCohort(const CohortDemand& demand);
  Rate FindFreeEgress(NodeIndex relay);
  // Lets the windows that began behind their cohorts catch up, within a share of the origins.
  void AccelerateWindows(std::vector<StreamChange>& changes);
  // Moves other streams to their other replicas until the waiting fills fit `origin`.
  void ClearOrigin(NodeIndex origin, std::vector<StreamChange>& changes);

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  CachePolicy& fills_;
  AudienceIndex audiences_;
  boost::unordered_flat_map<AudienceIndex::Key, RecentPlays> recent_plays_;
  std::set<AudienceIndex::Key>
      burst_keys_;                    // Of the recent_plays_ that are supplied at every call.
  std::set<NodeIndex> full_origins_;  // Since the last MaintainWindows.
  LedgerTime next_burst_time_{};
  LedgerTime next_ranking_time_{};
};

}  // namespace wavelength
