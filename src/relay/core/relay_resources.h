#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "base/units.h"
#include "node/core/batch_clock.h"
#include "node/core/controller_session.h"
#include "node/core/delivery_meter.h"
#include "node/core/link_pacer.h"
#include "protocol/stream_id.h"
#include "relay/core/block_allocator.h"
#include "relay/core/lead_pacer.h"
#include "relay/core/splice_map.h"
#include "relay/core/stream_buffer.h"

namespace wavelength {

// The bytes of a cache fill. One worker appends, and the streams of all workers read.
struct CachedRendition {
  CachedRendition(BlockAllocator& allocator, uint64_t title_version, SourcePosition start,
                  Bytes max_size)
      : title_version(title_version), start(start), max_size(max_size), buffer(allocator) {}

  // True if the fill holds or will hold the bytes from `source`.
  bool CoversPosition(uint64_t source_title_version, SourcePosition source) const {
    return title_version == source_title_version && start.rendition == source.rendition &&
           start.offset + discarded_size.load() <= source.offset;
  }

  const uint64_t title_version;
  const SourcePosition start;  // The source of the buffer's offset 0.
  // A fill that is longer than this is a window, and discards its oldest bytes. Only the appending
  // worker uses it.
  Bytes max_size;
  StreamBuffer buffer;
  // A reader holds it from its check of discarded_size until it has copied the bytes.
  mutable std::shared_mutex discard_mutex;
  std::atomic<Bytes> discarded_size{};
  std::atomic<Bytes> filled_size{};
  // The end of the bytes that streams are about to send. Any reader may increase it.
  mutable std::atomic<Bytes> demanded_size{};
};

// What the workers of one relay share. Thread-safe; it must outlive their cores.
class RelayResources {
 public:
  // `buffer_size` is what admission may reserve. The pool is slightly larger, for partial blocks.
  RelayResources(Bytes buffer_size, Rate ingress_rate, Rate egress_rate, double byte_scale);

  BlockAllocator& allocator() { return allocator_; }
  LinkPacer& ingress_pacer() { return ingress_pacer_; }
  LinkPacer& egress_pacer() { return egress_pacer_; }
  BatchClock& batch_clock() { return batch_clock_; }
  LeadPacer& lead_pacer() { return lead_pacer_; }
  DeliveryMeter& delivery_meter() { return delivery_meter_; }
  // The largest read from an origin.
  Bytes max_transfer_size() const { return max_transfer_size_; }
  // The largest write to a viewer. It is at most twice that.
  Bytes max_write_size() const { return max_write_size_; }

  // A link of the relay is overcommitted, and the leader, which runs, cannot send it new plans.
  void RecordIsolation(Instant now) { isolation_end_ = now + 3 * kForwardingInterval; }
  bool IsIsolated(Instant now) const { return now < isolation_end_.load(); }

  void PublishCacheFill(StreamId id, std::shared_ptr<const CachedRendition> cache);
  void EraseCacheFill(StreamId id);
  std::shared_ptr<const CachedRendition> FindCacheFill(StreamId id) const;  // Null if unknown.
  // Of the fills that cover `source`, the one that has fetched furthest; null if there is none.
  std::shared_ptr<const CachedRendition> FindCacheFill(uint64_t title_version,
                                                       SourcePosition source) const;

 private:
  BlockAllocator allocator_;
  LinkPacer ingress_pacer_;
  LinkPacer egress_pacer_;
  BatchClock batch_clock_;
  LeadPacer lead_pacer_{ingress_pacer_, egress_pacer_};
  DeliveryMeter delivery_meter_;
  std::atomic<Instant> isolation_end_{Instant::min()};
  const Bytes max_transfer_size_;
  const Bytes max_write_size_;
  mutable std::mutex cache_mutex_;
  std::unordered_map<StreamId, std::shared_ptr<const CachedRendition>> cache_fills_;
};

}  // namespace wavelength
