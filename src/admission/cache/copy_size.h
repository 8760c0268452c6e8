#pragma once

#include <boost/container/static_vector.hpp>

#include "base/admission_config.h"
#include "catalog/title_registry.h"

// What a relay caches of a title, and how much it may cache.
namespace wavelength {

// A relay's cache holds this many windows at their largest sizes. More would take more origin rate
// and margins, and fewer would leave a relay too few cohorts to fill its egress.
inline constexpr int kCacheSlotCount = 4;

inline constexpr int kMinCopyCount = 2;  // A primary and a backup.

using RenditionList = boost::container::static_vector<uint32_t, 2>;

// The fills of one copy for viewers of `rendition`, in the order in which they start.
inline RenditionList ListCachedRenditions(const PlacedTitle& title, uint32_t rendition = 0) {
  const auto lowest = static_cast<uint32_t>(title.title->rendition_count() - 1);
  return lowest == rendition ? RenditionList{lowest} : RenditionList{lowest, rendition};
}

inline Rate GetTopRate(const PlacedTitle& title) {
  return title.title->renditions()[0].mean_rate();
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
