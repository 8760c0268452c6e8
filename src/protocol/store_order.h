#pragma once

#include <algorithm>

#include "protocol/node.pb.h"

namespace wavelength {

// Whether a restore has replaced `other` with `store`; see docs/store.md. The creation times
// decide, unless the earlier store has restored a backup of the later one.
inline bool SupersedesStore(const pb::StoreIdentity& store, const pb::StoreIdentity& other) {
  if (!store.is_restored() || other.creation_time_us() == 0) return false;
  if (store.creation_time_us() > other.creation_time_us())
    return std::ranges::count(other.replaced_times_us(), store.creation_time_us()) == 0;
  return std::ranges::count(store.replaced_times_us(), other.creation_time_us()) > 0;
}

// Whether `store` is the same store as `other`, after a further restore. Both fields only grow.
inline bool HasLaterRestore(const pb::StoreIdentity& store, const pb::StoreIdentity& other) {
  return store.creation_time_us() == other.creation_time_us() &&
         std::pair(store.is_restored(), store.replaced_times_us_size()) >
             std::pair(other.is_restored(), other.replaced_times_us_size());
}

}  // namespace wavelength
