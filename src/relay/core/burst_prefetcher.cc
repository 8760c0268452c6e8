#include "relay/core/burst_prefetcher.h"

#include "protocol/timing.h"

namespace wavelength {
namespace {

// An aborted plan gets no release, and loses its buffer reservation. So a prefetch starts only if
// the free pool holds all that the ingress link can deliver until that prefetch has expired.
constexpr Duration kPrefetchLifetime = kStartTolerance;

// All streams of a relay have the same shard bits, and a range probe has the complement of an ID.
constexpr StreamId GetPrefetchId(StreamId id) { return id ^ (StreamId{1} << 63); }

}  // namespace

void BurstPrefetcher::StartPrefetch(StreamId id, const RelayPlan& plan, Instant now) {
  DiscardPrefetch(id);
  if (plan.burst_end_offset == 0_B || plan.clock_mode != pb::CLOCK_STARTS_ON_CONNECT ||
      plan.cache_fill_id != 0 || fetcher_.IsCongested(plan.origin, now)) {
    return;
  }
  const BlockAllocator& allocator = resources_.allocator();
  const Bytes free_size = allocator.pool_size() - allocator.GetAllocatedSize();
  if (free_size < resources_.ingress_pacer().GetRate() * kPrefetchLifetime) return;

  const StreamId prefetch_id = GetPrefetchId(id);
  RelayStream& prefetch = streams_.try_emplace(prefetch_id, prefetch_id, resources_).first->second;
  ++prefetch_count_;
  RelayPlan prefetch_plan = plan;
  prefetch_plan.is_prefetch = true;
  prefetch.ActivatePlan(std::move(prefetch_plan), now);
  fetcher_.EnqueueStream(prefetch, now);
  expirations_.Push(now + kPrefetchLifetime, id);
}

void BurstPrefetcher::AdoptPrefetch(RelayStream& stream) {
  RelayStream* prefetch = FindStream(streams_, GetPrefetchId(stream.id()));
  if (!prefetch) return;
  StreamWindow& window = stream.window();
  if (prefetch->plan().generation == stream.plan().generation &&
      prefetch->window().sent_offset() == window.sent_offset() &&
      prefetch->window().GetRequestedOffset() > window.GetRequestedOffset()) {
    window.SwapBytes(prefetch->window());
    fetcher_.ReassignReads(*prefetch, stream.id());
  }
  DiscardPrefetch(stream.id());
}

void BurstPrefetcher::DiscardPrefetch(StreamId id) {
  prefetch_count_ -= streams_.erase(GetPrefetchId(id));
}

void BurstPrefetcher::DiscardAllPrefetches() {
  while (!expirations_.empty()) DiscardPrefetch(expirations_.Pop());
}

void BurstPrefetcher::DiscardExpiredPrefetches(Instant now) {
  while (expirations_.GetEarliestDeadline() <= now) {
    const StreamId id = expirations_.Pop();
    const RelayStream* prefetch = FindStream(streams_, GetPrefetchId(id));
    if (prefetch && now - prefetch->plan().arrival_time >= kPrefetchLifetime) DiscardPrefetch(id);
  }
}

}  // namespace wavelength
