#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "admission/cache/pinned_space.h"
#include "admission/placement/placement.h"

namespace wavelength {

// What the copies of one cohort in one region have in common.
struct CopyTarget {
  std::shared_ptr<const PlacedTitle> title;
  const Region* region = nullptr;
  Cohort cohort;
};

// Decides which relays cache which titles: pinned titles on all, and popular titles on enough for
// their demand. It caches the top and the lowest rendition, and never evicts a copy that is in use.
class CachePolicy {
 public:
  // The arguments must outlive this object.
  CachePolicy(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, Random& random,
              uint32_t shard)
      : ledger_(ledger), streams_(streams), placer_(placer), random_(random), shard_(shard) {}

  void SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned);
  void ClearTitleDemand(std::string_view title_id);
  // Counts a play request, whatever its outcome. If that makes the title popular, its first fills
  // are reserved at once, before a burst of requests takes the origin links. A request that was not
  // admitted has its viewer's key, so that the viewer's retries count once; any other has 0.
  void CountRequest(const PlannedStream& stream, uint64_t retrying_viewer_key);
  // Starts, accelerates, completes and evicts cache fills.
  void MaintainFills(std::vector<StreamChange>& changes);
  // A link that has regained the capacity for a stopped fill since the last MaintainFills, if any.
  std::optional<ResourceId> FindLinkWithRestartableFill();

  bool IsPinned(uint64_t title_version) const { return pinned_titles_.contains(title_version); }
  // Starts the fills that the relay's copy lacks, as pending changes.
  PlacementFailure CompleteCopy(const CopyTarget& target, NodeIndex relay);
  // The buffer that the fills of one copy reserve together, for a cohort of `span`.
  Bytes GetCopySize(const PlacedTitle& title, Duration span);
  void ReportStartedFills(std::vector<StreamChange>& changes);
  // Claims `rate` for the target's fills on each of `full_links`, and on all of its origins if one
  // of those is full: a fill needs a backup origin too.
  void AwaitFillLinks(const CopyTarget& target, const std::set<ResourceId>& full_links, Rate rate);

 private:
  using DemandKey = std::pair<uint64_t, uint32_t>;  // A title version and a region index.

  struct PopularTitle : CopyTarget {
    LedgerTime last_request_time{};
  };

  struct TitleDemand {
    PopularTitle popular;
    size_t copy_count = 0;   // That the region should have; 0 if it needs no more.
    int64_t user_count = 0;  // Of its existing copies.
  };

  // The pinned, popular and cached titles of each region, those with the most users first.
  std::vector<TitleDemand> ListDemands();
  // Adds and accelerates fills. While a title with more viewers than its origins could carry lacks
  // capacity for that, those origins take no other title's fills.
  void SupplyDemands(std::vector<StreamChange>& changes);
  // The rate at which the title's origins can supply all relays, through the region's shared links.
  Rate SumOriginLimits(const CopyTarget& popular);
  bool IsPopular(const PopularTitle& popular, int64_t request_count);
  void DecayRequestCounts();
  size_t ComputeCopyCount(const PopularTitle& popular, int64_t request_count);
  // Returns the origin links whose capacity a fill lacks.
  std::set<ResourceId> AddCopies(const PopularTitle& popular, size_t copy_count);
  // The part of the link's peak load that is not a fill's.
  Rate ComputeViewerLoad(ResourceId link);
  Rate ChooseFillRate(const CopyTarget& target, NodeIndex relay, uint32_t rendition);
  // Without a path or a rate.
  Reservation DraftFill(const CopyTarget& target, uint32_t rendition);
  Bytes GetFillSize(const PlacedTitle& title, uint32_t rendition, Duration span);
  PlacementFailure StartFill(const CopyTarget& target, NodeIndex relay, Reservation draft,
                             Rate rate);
  void RetireFills(std::vector<StreamChange>& changes);
  // Restores kMinFillSpeed where the links have capacity for it again.
  void AccelerateSlowFills(std::vector<StreamChange>& changes);
  // Leaves a pending change to kMinFillSpeed unless it fails.
  PlacementFailure AccelerateFill(const PlannedStream& fill);
  // Until the next AccelerateSlowFills, resumes and upgrades leave room on `link` for `fill`.
  void ReserveRestart(const PlannedStream& fill, ResourceId link);
  bool CanAccelerateFill(const PlannedStream& fill) const;
  bool ShouldEvict(const PlannedStream& fill, const CachedCopy& copy) const;

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  Random& random_;
  const uint32_t shard_;
  boost::unordered_flat_map<DemandKey, int64_t> request_counts_;
  // A direct-mapped cache of the hashes of viewer and title of recent requests without admission.
  std::vector<uint64_t> unadmitted_requests_ = std::vector<uint64_t>(4096);
  std::map<DemandKey, PopularTitle> popular_titles_;
  PinnedTitles pinned_titles_;
  // Results of WindowBounds, by title version, rendition and span. Cleared with each decay.
  std::map<std::tuple<uint64_t, uint32_t, Duration>, Bytes> window_sizes_;
  std::vector<StreamChange> started_fills_;  // Until MaintainFills reports them.
  // By link, the first stopped fill that lacked its capacity in the last MaintainFills.
  std::map<ResourceId, StreamId> blocked_fills_;
  LedgerTime next_maintenance_time_{};
  LedgerTime next_decay_time_{};
};

}  // namespace wavelength
