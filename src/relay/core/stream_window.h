#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"
#include "relay/core/relay_effects.h"
#include "relay/core/relay_plan.h"
#include "relay/core/relay_resources.h"

namespace wavelength {

// The bytes of one stream that the relay holds and has not sent: its own, from sent_offset() to
// fetched_offset(), and those of the cache fills that supply its last splices. Each `plan` argument
// is the stream's active plan.
class StreamWindow {
 public:
  StreamWindow(StreamId id, RelayResources& resources)
      : id_(id), resources_(resources), own_buffer_(resources.allocator()) {}
  ~StreamWindow();

  Bytes sent_offset() const { return sent_offset_; }
  Bytes fetched_offset() const { return fetched_offset_; }
  void Prefetch() const { own_buffer_.Prefetch(); }

  // Drops all bytes, and continues at `offset`.
  void Reset(Bytes offset);
  // Continues at `offset`, and keeps the bytes from there if it has them.
  void Seek(Bytes offset);
  // Drops the bytes from `offset`.
  void Truncate(Bytes offset);
  // Exchanges the offsets, the own bytes and the pending reads. Neither window is a cache fill.
  void SwapBytes(StreamWindow& other);

  // Makes the window, which must be new, a cache fill that other streams can find.
  void PublishAsCacheFill(const RelayPlan& plan);
  // Sets how many of its newest bytes a cache fill keeps, up to the size in its first plan.
  void SetCacheSize(Bytes size);
  // Looks up the plan's cache fill, and those of the unsent splices directly before the last.
  // Earlier bytes come from the origin. A stream waits if it is ahead of its fill or the fill is
  // absent, because it has no reservation on the origin until it gets a new plan.
  void ResolveCacheFill(const RelayPlan& plan);
  // Whether the plan needs a cache fill that ResolveCacheFill has not found.
  bool LacksCacheFill(const RelayPlan& plan) const {
    return plan.cache_fill_id != 0 && plan.clock_mode != pb::CLOCK_STOPPED &&
           cached_splices_.empty();
  }
  // Records in the resolved fills that the stream is about to send the bytes before `end_offset`.
  void RecordCacheDemand(const RelayPlan& plan, Bytes end_offset);
  // Whether the window is a cache fill that lacks bytes which a stream is about to send.
  bool HasUnmetCacheDemand() const {
    return published_fill_ && published_fill_->demanded_size.load() > fetched_offset_;
  }

  // The end of the bytes that have to be fetched from an origin.
  Bytes GetFetchEnd(const RelayPlan& plan) const;
  // The end of the bytes that can be sent now.
  Bytes GetAvailableEnd(const RelayPlan& plan) const;
  // While the result exists, no other worker discards the bytes that GetNextWrite returns.
  [[nodiscard]] std::shared_lock<std::shared_mutex> LockNextBytes() const;
  // The next bytes to send, up to `end_offset` or the next splice. Absent if there are none.
  std::optional<MediaWrite> GetNextWrite(const RelayPlan& plan, Bytes end_offset) const;

  // Reads append to the window, and may complete in any order. Dropping all bytes that a read would
  // supply cancels it. A read is pending until all earlier ones are complete too.
  size_t pending_read_count() const { return reads_.size(); }
  // Where the next read starts.
  Bytes GetRequestedOffset() const;
  // Where the newest pending read starts, or else fetched_offset().
  Bytes GetLastReadOffset() const {
    return reads_.empty() ? fetched_offset_ : reads_.back().offset;
  }
  // Allocates space up to `end_offset` and returns the size to read; 0 if the pool is exhausted.
  Bytes BeginRead(ReadId id, Bytes end_offset);
  // Absent if read `id` was cancelled.
  std::optional<BufferRange> FindReadDestination(ReadId id);
  void CompleteRead(ReadId id);
  // Also cancels the later reads.
  void CancelRead(ReadId id);

 private:
  struct CachedSplice {
    Bytes stream_offset;
    Bytes shift;  // Added to a stream offset, it gives the offset in `fill`.
    std::shared_ptr<const CachedRendition> fill;
  };

  struct Read {
    ReadId id = 0;
    Bytes offset;
    Bytes end_offset;
    Bytes valid_end_offset;  // Truncate has dropped the rest.
    bool is_complete = false;
  };

  // Keeps the cache fill within its size once it has the bytes before `end_offset`.
  void DiscardCachedBytes(Bytes end_offset);
  // Null if no cache fill supplies the byte at `offset`.
  const CachedSplice* FindCachedSplice(Bytes offset) const;
  StreamBuffer& GetFetchBuffer() { return published_fill_ ? published_fill_->buffer : own_buffer_; }

  const StreamId id_;
  RelayResources& resources_;
  StreamBuffer own_buffer_;
  Bytes sent_offset_;
  Bytes fetched_offset_;                           // At least sent_offset_.
  boost::container::small_vector<Read, 1> reads_;  // By offset, from fetched_offset_.
  std::shared_ptr<CachedRendition> published_fill_;
  std::vector<CachedSplice> cached_splices_;  // By descending stream offset.
};

}  // namespace wavelength
