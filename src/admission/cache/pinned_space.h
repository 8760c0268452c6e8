#pragma once

#include <map>

#include "admission/stream_table.h"

// The part of each relay's cache that pinned titles take from other copies.
namespace wavelength {

using PinnedTitles = std::map<uint64_t, std::shared_ptr<const PlacedTitle>>;  // By version.

Bytes GetCacheSize(Ledger& ledger, NodeIndex relay);

// The size of the fills that `relay` lacks of the pinned titles that its cache can hold.
Bytes ComputeMissingPinnedSize(Ledger& ledger, const CacheIndex& cache, const PinnedTitles& titles,
                               NodeIndex relay);

// Sets is_displaced of every fill. Besides those before their displaced_until, the copies with the
// fewest users make room for `titles`, if an origin can supply those users.
void MarkDisplacedCopies(Ledger& ledger, StreamTable& streams, const PinnedTitles& titles);

}  // namespace wavelength
