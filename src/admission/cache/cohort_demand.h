#pragma once

#include <map>

#include "admission/cache/audience_index.h"
#include "admission/cache/cache_policy.h"

namespace wavelength {

// The viewers that the copies of one cohort and rendition in one region would supply.
struct CohortDemand {
  // The number of viewers by which the cohort is compared with others.
  double GetRankedCount() const {
    return std::max(static_cast<double>(viewer_count) + expected_count, eventual_count);
  }

  CopyTarget target;
  int64_t viewer_count = 0;
  double expected_count = 0;  // Of the plays that are about to join it.
  bool is_burst = false;      // Those plays will reach each demanding scene together.
  double eventual_count = 0;  // From later plays, as many as the cohort before has, or from seeks.
  // The title's origins could not carry its audience, so a seek into the cohort needs a window.
  bool needs_seek_copies = false;
  double audience_count = 0;           // Of the title in the region, with the expected plays.
  int min_copy_count = kMinCopyCount;  // 1 if the viewers are to have uncached backups.
};

// Estimates the demand of each cohort from the present streams and the recent play requests.
class DemandEstimator {
 public:
  using Key = AudienceIndex::Key;

  // A burst is detected within this time.
  static constexpr Duration kBurstInterval = 100ms;
  // From the decision to open a window until it can supply a start, with a margin.
  static constexpr Duration kOpeningTime = 4s;

  // The arguments must outlive this object.
  DemandEstimator(Ledger& ledger, CachePolicy& fills) : ledger_(ledger), fills_(fills) {}

  // A StreamTable::Listener.
  void CountReservation(const PlannedStream& stream, int sign) {
    audiences_.CountReservation(stream, sign);
  }
  // Counts a play request, and returns true if it begins a burst. The refusals of one nonzero
  // `viewer_key` count once.
  bool CountPlay(const PlannedStream& stream, bool is_refused, uint64_t viewer_key);
  void ClearPlays(std::string_view title_id);
  void EndBursts();
  void EraseOldPlays();

  // The audiences whose plays arrive faster than a ranking of all cohorts could follow.
  const std::set<Key>& burst_keys() const { return burst_keys_; }
  // The audiences that may be worth a copy.
  std::set<Key> ListLargeKeys() const;
  // Appends the cohorts of an audience that have viewers, expect some, or need seek copies. It
  // appends them in ascending order, and none if the title is pinned, or if its origins have ample
  // capacity for it.
  void AppendDemands(Key key, std::vector<CohortDemand>& demands);

 private:
  // The play requests for a title in one region, with exponential decay.
  struct RecentPlays {
    void AdvanceTo(LedgerTime now);
    double EstimatePlaysPerSecond() const;

    std::shared_ptr<const PlacedTitle> title;
    const Region* region = nullptr;
    double start_count = 0;         // Of those from the title's beginning.
    double fast_start_count = 0;    // The same with a shorter time constant.
    double refused_count = 0;       // Within about the span of a cohort.
    double fast_refused_count = 0;  // Within the horizon of a burst.
    // By PlannedStream::demanded_rendition, within the horizon of a burst. Only the ratios matter.
    boost::container::small_vector<double, 4> rendition_counts;
    LedgerTime time{};
    LedgerTime last_request_time{};
  };

  using RenditionCounts = boost::container::small_vector<double, 4>;

  // Divides `count` among the renditions as the recent plays are.
  RenditionCounts DividePlayCount(Key key, double count, size_t rendition_count) const;
  double EstimateExpectedCount(Key key);
  // The rate of the title's origins that no stream has reserved, or only a window that catches up.
  Rate SumFreeOriginRate(const PlacedTitle& title);

  Ledger& ledger_;
  CachePolicy& fills_;
  AudienceIndex audiences_;
  boost::unordered_flat_map<Key, RecentPlays> recent_plays_;
  std::set<Key> burst_keys_;
  std::set<Key> refused_keys_;  // Those with at least AudienceIndex::kMinViewerCount refusals.
  // A direct-mapped cache of the hashes of viewer and title of recent refusals.
  std::vector<uint64_t> refusal_hashes_ = std::vector<uint64_t>(4096);
};

}  // namespace wavelength
