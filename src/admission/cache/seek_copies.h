#pragma once

#include <set>

#include "admission/placement/placement.h"

namespace wavelength {

// The capacity kept for seeks, as a fraction of the lowest rendition's mean rate for each viewer
// whose seek may find no cached bytes. It is the share that seeks in a minute, until a fill
// arrives.
inline constexpr double kSeekDemandFraction = 0.05;

// True if a fill on `relay` failed because an origin link is full.
bool IsOriginShortage(const PlacementFailure& failure, NodeIndex relay);

// True if a link from the path's origin to its relay is short of capacity for seeks and fills.
bool AreFetchLinksShort(Ledger& ledger, const StreamPath& path);

// True if the stream reads from an origin that is short of capacity for seeks and fills, although
// two other relays could supply it from their caches. If they cannot, it postpones the next test.
bool ShouldMoveToCachingRelay(Ledger& ledger, const CacheIndex& cache, StreamTableEntry& entry);

// When a stream that has just failed to move to a cache may try again.
LedgerTime ComputeNextAbsorptionTime(const CacheIndex& cache, const StreamTableEntry& entry,
                                     LedgerTime now);

// A cached stream has no floor on an origin link, so a seek ahead of its fills needs another
// source. Some of a region's copies are therefore seek copies: they fetch the lowest rendition
// quickly, and their relays keep egress free. See journal/seeks-ahead-of-a-fill.md.
class SeekCopies {
 public:
  // The arguments must outlive this object, and no fill may start or end during its lifetime.
  SeekCopies(Ledger& ledger, StreamTable& streams, const PlacedTitle& title, const Region& region);

  // Adds to the seek reserves of their relays, and of the origins until all seek copies are
  // finished.
  void ReserveCapacity();
  // Raises the rates of the next unfinished ones, to at most a share of `origin_rate`. Returns
  // the origin links whose capacity one of them lacks.
  std::set<ResourceId> AccelerateFills(StreamPlacer& placer, Rate origin_rate,
                                       std::vector<StreamChange>& changes);

 private:
  Ledger& ledger_;
  StreamTable& streams_;
  const PlacedTitle& title_;
  std::vector<const PlannedStream*> fills_;  // Of the lowest rendition, by completion time.
  Rate seek_demand_;
};

}  // namespace wavelength
