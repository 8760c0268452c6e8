#pragma once

#include <vector>

#include "base/admission_config.h"
#include "catalog/title_registry.h"

// What a relay caches of a title, and how much it may cache.
namespace wavelength {

// The fills of one copy, in the order in which they start.
inline std::vector<uint32_t> ListCachedRenditions(const PlacedTitle& title) {
  const auto lowest = static_cast<uint32_t>(title.title->rendition_count() - 1);
  return lowest == 0 ? std::vector<uint32_t>{0} : std::vector<uint32_t>{lowest, 0};
}

inline Bytes ComputeCopySize(const PlacedTitle& title) {
  Bytes size;
  for (const uint32_t index : ListCachedRenditions(title)) {
    size += title.title->renditions()[index].size();
  }
  return size;
}

inline Bytes ComputeCacheSize(const AdmissionConfig& config, Bytes relay_buffer_size) {
  return relay_buffer_size.ScaleBy(config.max_cache_fraction);
}

}  // namespace wavelength
