#include "admission/cache/pinned_space.h"

#include <algorithm>
#include <set>

#include "admission/cache/copy_size.h"

namespace wavelength {

Bytes GetCacheSize(Ledger& ledger, NodeIndex relay) {
  return ComputeCacheSize(ledger.config(), Bytes(ledger.GetLimit({relay, ResourceKind::kBuffer})));
}

Bytes ComputeMissingPinnedSize(Ledger& ledger, const CacheIndex& cache, const PinnedTitles& titles,
                               NodeIndex relay) {
  Bytes free_size = GetCacheSize(ledger, relay);
  Bytes missing_size;
  for (const auto& [version, title] : titles) {
    const Bytes size = ComputeCopySize(*title);
    if (size > free_size) continue;
    free_size -= size;
    const CachedCopy* copy = cache.FindCopy(version, relay);
    missing_size += size - (copy == nullptr ? 0_B : copy->SumSizes());
  }
  return missing_size;
}

void MarkDisplacedCopies(Ledger& ledger, StreamTable& streams, const PinnedTitles& titles) {
  const CacheIndex& cache = streams.cache();
  std::map<NodeIndex, std::vector<const CachedCopy*>> unpinned_copies;
  const std::vector<const PlannedStream*> fills = cache.ListFills();
  std::set<const PlannedStream*> displaced_fills;
  for (const PlannedStream* fill : fills) {
    if (ledger.now() < streams.GetEntry(fill->id).displaced_until) displaced_fills.insert(fill);
    if (titles.empty() || titles.contains(fill->title_version())) continue;
    const NodeIndex relay = fill->reservation.path.relay;
    const CachedCopy* copy = &cache.GetCopy(*fill);
    if (fill == copy->fills.front()) unpinned_copies[relay].push_back(copy);
  }
  for (auto& [relay, copies] : unpinned_copies) {
    const Bytes missing_size = ComputeMissingPinnedSize(ledger, cache, titles, relay);
    if (missing_size == 0_B) continue;
    Bytes excess = cache.ComputeCachedSize(relay) + missing_size - GetCacheSize(ledger, relay);
    std::ranges::stable_sort(copies, {}, &CachedCopy::user_count);
    for (const CachedCopy* copy : copies) {
      if (excess <= 0_B) break;
      if (copy->user_count > 0 && !CanOriginSupplyUsers(ledger, cache, *copy->fills.front())) {
        continue;
      }
      excess -= copy->SumSizes();
      displaced_fills.insert(copy->fills.begin(), copy->fills.end());
    }
  }
  for (const PlannedStream* fill : fills) {
    if (fill->is_displaced == displaced_fills.contains(fill)) continue;
    streams.SetFillDisplaced(fill->id, !fill->is_displaced);
  }
}

}  // namespace wavelength
