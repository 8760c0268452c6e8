#include "relay/core/relay_resources.h"

#include <algorithm>

#include "node/core/range_read.h"

namespace wavelength {
namespace {

constexpr Bytes kBlockSize = 32_KiB;
constexpr Bytes kMinBlockSize = 1_KiB;
constexpr Bytes kPoolHeadroom = 48_MiB;
// The longest step of a stream of 8 Mb/s is one write.
constexpr Bytes kMaxWriteSize = kMaxReadSize * 2;

Bytes ScaleSize(Bytes size, double byte_scale) {
  return std::clamp(size.ScaleBy(byte_scale), kMinBlockSize, size);
}

// A transfer cannot be preempted, so on a slow link a large one would delay more urgent ones.
Bytes ComputeMaxTransferSize(Rate link_rate, Bytes max_size, double byte_scale) {
  constexpr Duration kMaxTransferTime = 40ms;
  return std::clamp(link_rate * kMaxTransferTime, ScaleSize(kBlockSize, byte_scale),
                    ScaleSize(max_size, byte_scale));
}

}  // namespace

RelayResources::RelayResources(Bytes buffer_size, Rate ingress_rate, Rate egress_rate,
                               double byte_scale)
    : allocator_(ScaleSize(kBlockSize, byte_scale),
                 buffer_size + ScaleSize(kPoolHeadroom, byte_scale)),
      ingress_pacer_(ingress_rate),
      egress_pacer_(egress_rate),
      max_transfer_size_(
          ComputeMaxTransferSize(std::min(ingress_rate, egress_rate), kMaxReadSize, byte_scale)),
      max_write_size_(
          ComputeMaxTransferSize(std::min(ingress_rate, egress_rate), kMaxWriteSize, byte_scale)) {}

void RelayResources::PublishCacheFill(StreamId id, std::shared_ptr<const CachedRendition> cache) {
  const std::lock_guard lock(cache_mutex_);
  cache_fills_[id] = std::move(cache);
}

void RelayResources::EraseCacheFill(StreamId id) {
  const std::lock_guard lock(cache_mutex_);
  cache_fills_.erase(id);
}

std::shared_ptr<const CachedRendition> RelayResources::FindCacheFill(StreamId id) const {
  const std::lock_guard lock(cache_mutex_);
  const auto entry = cache_fills_.find(id);
  return entry == cache_fills_.end() ? nullptr : entry->second;
}

std::shared_ptr<const CachedRendition> RelayResources::FindCacheFill(uint64_t title_version,
                                                                     SourcePosition source) const {
  const std::lock_guard lock(cache_mutex_);
  const auto get_end = [](const CachedRendition& fill) {
    return fill.start.offset + fill.filled_size.load();
  };
  std::shared_ptr<const CachedRendition> best;
  for (const auto& [id, fill] : cache_fills_) {
    if (fill->CoversPosition(title_version, source) && (!best || get_end(*fill) > get_end(*best)))
      best = fill;
  }
  return best;
}

}  // namespace wavelength
