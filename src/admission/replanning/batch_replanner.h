#pragma once

#include <map>

#include "admission/replanning/access_limits.h"
#include "admission/replanning/renegotiator.h"
#include "admission/replanning/stream_scan.h"
#include "admission/replanning/upgrade_waiters.h"

namespace wavelength {

// Makes the background changes that start from a relay's report: renegotiation, new plans for
// streams that are off plan, moves off draining relays and onto caching ones, returns from fallback
// regions, and upgrades.
class BatchReplanner {
 public:
  // The arguments must outlive this object.
  BatchReplanner(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, Random& random)
      : ledger_(ledger),
        streams_(streams),
        placer_(placer),
        renegotiator_(ledger, streams, placer, random) {}

  std::vector<StreamId> SelectStreams(size_t batch_size);
  std::vector<StreamChange> ReplanStreams(std::span<const StreamProgress> reports);
  void ClearIdleLinks(std::vector<StreamChange>& changes) { renegotiator_.ClearIdleLinks(changes); }
  void LimitAccessRate(StreamId id, Rate rate) { access_limits_.SetLimit(id, rate); }
  Rate GetAccessLimit(StreamId id) const { return access_limits_.GetLimit(id); }

 private:
  // The headroom of each link that the upgrades selected so far are expected to take.
  using ExpectedLoads = std::map<ResourceId, LoadUnits>;

  // False if only a change of the stream, of a node or of the cache can make SelectStreams take it.
  bool MayNeedReplan(const StreamTableEntry& entry) const;
  bool MayUpgrade(const PlannedStream& stream, ExpectedLoads& expected_loads);
  // `link` if it has capacity for `added_load`, or else that of another node with free capacity for
  // the stream.
  std::optional<ResourceId> FindUpgradeLink(const PlannedStream& stream, ResourceId link,
                                            LoadUnits added_load,
                                            const ExpectedLoads& expected_loads);
  void AwaitUpgrade(const PlannedStream& stream, ResourceId resource);
  void ReplanOffPlanStream(ReportedStream& reported);
  void SuspendStream(ReportedStream& reported, std::optional<ResourceId> link);
  // Gives a stream that its cache fill cannot supply an origin or a lower rendition, or suspends it
  // just before it runs out of bytes. Returns whether it has changed the stream.
  bool TryReplaceCacheFill(ReportedStream& reported);
  void DrainStream(ReportedStream& reported);
  void MoveToCachingRelay(ReportedStream& reported);
  void ReturnToRegion(ReportedStream& reported);
  void UpgradeStream(ReportedStream& reported);
  // Removes or postpones the stream's next scene downgrade if it is due and no longer needed.
  void UpgradeScene(ReportedStream& reported);

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  PlaybackPlanner playback_{ledger_, streams_, placer_};
  Renegotiator renegotiator_;
  UpgradeWaiters upgrade_waiters_{ledger_, streams_.cache()};
  AccessLimits access_limits_{ledger_, streams_, placer_};
  StreamScan scan_;
  uint64_t availability_change_count_ = 0;
};

}  // namespace wavelength
