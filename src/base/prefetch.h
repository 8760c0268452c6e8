#pragma once

#include <cstddef>

namespace wavelength {

inline constexpr size_t kCacheLineSize = 64;

// Starts loading `size` bytes into the cache. A cache miss costs as much as hundreds of
// instructions, and prefetching for a group of objects lets their misses overlap.
[[gnu::always_inline]] inline void PrefetchBytes(const void* data, size_t size) {
  const auto* bytes = static_cast<const char*>(data);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

[[gnu::always_inline]] inline void PrefetchObject(const auto& object) {
  PrefetchBytes(&object, sizeof object);
}

}  // namespace wavelength
