#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "admission/cache/copy_size.h"
#include "admission/cache/pinned_space.h"
#include "admission/placement/placement.h"

namespace wavelength {

// What the copies of one cohort in one region have in common.
struct CopyTarget {
  // The renditions of a copy's fills, in the order in which they start.
  RenditionList ListRenditions() const {
    RenditionList renditions = ListCachedRenditions(*title, rendition);
    if (is_lowest_only) renditions.resize(1);
    return renditions;
  }

  Rate GetViewerRate() const { return title->title->renditions()[rendition].mean_rate(); }

  Rate SumMeanRates() const {
    Rate sum;
    for (const uint32_t index : ListRenditions())
      sum += title->title->renditions()[index].mean_rate();
    return sum;
  }

  std::shared_ptr<const PlacedTitle> title;
  const Region* region = nullptr;
  Cohort cohort;
  uint32_t rendition = 0;  // The best that its viewers can play.
  bool is_lowest_only = false;
};

// Starts, slows, accelerates and evicts cache fills, and caches pinned titles on all relays. It
// evicts a copy that is in use only after its users have left. WindowPolicy chooses the others.
class CachePolicy {
 public:
  // The arguments must outlive this object.
  CachePolicy(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, Random& random,
              uint32_t shard)
      : ledger_(ledger), streams_(streams), placer_(placer), random_(random), shard_(shard) {}

  void SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned);
  void UnpinTitle(std::string_view title_id);  // Every version.
  // Starts, accelerates, completes and evicts cache fills.
  void MaintainFills(std::vector<StreamChange>& changes);
  // A link that has regained the capacity for a stopped fill since the last MaintainFills, if any.
  std::optional<ResourceId> FindLinkWithRestartableFill();

  bool IsPinned(uint64_t title_version) const { return pinned_titles_.contains(title_version); }
  // Starts the fills that the relay's copy lacks, as pending changes.
  PlacementFailure CompleteCopy(const CopyTarget& target, NodeIndex relay);
  // The buffer that the fills of one copy reserve together, on average over their lives.
  Bytes GetCopySize(const CopyTarget& target);
  // The buffer of the fills that `copy` lacks, or of all fills if it is null.
  CacheOccupancy ComputeMissingOccupancy(const CopyTarget& target, const CachedCopy* copy);
  // The longest span of a cohort whose copy fits a slot of the region's caches: 0 if the whole
  // title does, and empty if no copy fits a cache.
  std::optional<Duration> ChooseSpan(const PlacedTitle& title, const Region& region);
  // Postpones the eviction of the target's fills in `copy` for lack of users, by a few seconds.
  void KeepCopy(const CachedCopy& copy, const CopyTarget& target);
  // Moves the copy's users to other sources, and then evicts it.
  void DisplaceCopy(const CachedCopy& copy);
  // The rate at which the title's origins can supply all relays, through the region's shared links.
  Rate SumOriginLimits(const CopyTarget& target);
  // Adds to what plays leave free on `origin` for seeks, until the rates are cleared.
  void AddWindowSeekRate(NodeIndex origin, Rate rate) { window_seek_rates_[origin] += rate; }
  void ClearWindowSeekRates() { window_seek_rates_.clear(); }
  void ReportStartedFills(std::vector<StreamChange>& changes);
  // As AwaitFillLinks, because a fill serves more viewers than the streams that would take its
  // capacity. Where those hold less than one fill needs, it waits for other fills and claims
  // nothing. Returns whether it has claimed a link.
  bool AwaitViewerLinks(const CopyTarget& target, std::set<ResourceId> full_links, Rate rate);

 private:
  using DemandKey = std::pair<uint64_t, uint32_t>;  // A title version and a region index.

  struct TitleDemand {
    CopyTarget target;
    size_t copy_count = 0;   // That the region should have; 0 if it needs no more.
    int64_t user_count = 0;  // Of its existing copies.
  };

  // The pinned and the wholly cached titles of each region, those with the most users first.
  std::vector<TitleDemand> ListDemands();
  // Adds and accelerates fills. While a title with more viewers than its origins could carry lacks
  // capacity for that, those origins take no other title's fills.
  void SupplyDemands(std::vector<StreamChange>& changes);
  // Returns the origin links whose capacity a fill lacks.
  std::set<ResourceId> AddCopies(const CopyTarget& target, size_t copy_count);
  // Claims `rate` for the target's fills on each of `full_links`, and on all of its origins if one
  // of those is full: a fill needs a backup origin too.
  void AwaitFillLinks(const CopyTarget& target, const std::set<ResourceId>& full_links, Rate rate);
  // The part of the link's peak load that is not a fill's.
  Rate ComputeViewerLoad(ResourceId link);
  Rate ChooseFillRate(const CopyTarget& target, NodeIndex relay, uint32_t rendition);
  // Without a path or a rate.
  Reservation DraftFill(const CopyTarget& target, uint32_t rendition);
  // The same for each fill that `copy` lacks. It may be null.
  std::vector<Reservation> DraftMissingFills(const CopyTarget& target, const CachedCopy* copy);
  WindowSizes GetFillSizes(const PlacedTitle& title, uint32_t rendition, Duration span);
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
  PinnedTitles pinned_titles_;
  // Results of WindowBounds, by title version, rendition and span.
  boost::unordered_flat_map<std::tuple<uint64_t, uint32_t, int64_t>, WindowSizes> window_sizes_;
  // Results of ChooseSpan, by title version and cache size.
  boost::unordered_flat_map<std::pair<uint64_t, int64_t>, std::optional<Duration>> spans_;
  std::map<NodeIndex, Rate> window_seek_rates_;  // By origin.
  std::vector<StreamChange> started_fills_;      // Until MaintainFills reports them.
  // By link, the first stopped fill that lacked its capacity in the last MaintainFills.
  std::map<ResourceId, StreamId> blocked_fills_;
  LedgerTime next_maintenance_time_{};
};

}  // namespace wavelength
