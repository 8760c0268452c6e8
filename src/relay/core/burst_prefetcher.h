#pragma once

#include "node/core/deadline_queue.h"
#include "relay/core/origin_fetcher.h"

namespace wavelength {

// Reads the start burst of a prepared plan while the controller logs that plan, which saves a round
// trip to the origin. The bytes wait in a stream of their own, which has no viewer and sends no
// report, so a plan that is never committed changes nothing else. The planner has reserved the
// burst on its links before the prepare. The constructor's arguments must outlive this object.
class BurstPrefetcher {
 public:
  BurstPrefetcher(RelayStreamTable& streams, RelayResources& resources, OriginFetcher& fetcher)
      : streams_(streams), resources_(resources), fetcher_(fetcher) {}

  // Replaces the prefetch of stream `id`. Reads nothing unless `plan` has a burst from an origin,
  // and the path and the pool have unused capacity.
  void StartPrefetch(StreamId id, const RelayPlan& plan, Instant now);
  // Gives `stream`, whose plan has just been activated, the bytes and the reads of its prefetch.
  void AdoptPrefetch(RelayStream& stream);
  void DiscardPrefetch(StreamId id);
  void DiscardAllPrefetches();
  void DiscardExpiredPrefetches(Instant now);

  size_t prefetch_count() const { return prefetch_count_; }

 private:
  RelayStreamTable& streams_;
  RelayResources& resources_;
  OriginFetcher& fetcher_;
  DeadlineQueue<StreamId> expirations_;
  size_t prefetch_count_ = 0;
};

}  // namespace wavelength
