#pragma once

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

  // Drops all bytes, and continues at `offset`.
  void Reset(Bytes offset);
  // Continues at `offset`, and keeps the bytes from there if it has them.
  void Seek(Bytes offset);
  // Drops the bytes from `offset`.
  void Truncate(Bytes offset);

  // Makes the window, which must be new, a cache fill that other streams can find.
  void PublishAsCacheFill(const RelayPlan& plan);
  // Looks up the plan's cache fill, and those of the unsent splices directly before the last.
  // All other bytes come from the origin, as do those of a stream that is ahead of its fill.
  void ResolveCacheFill(const RelayPlan& plan);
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
  // The next bytes to send, up to `end_offset` or the next splice. Absent if there are none.
  std::optional<MediaWrite> GetNextWrite(const RelayPlan& plan, Bytes end_offset) const;

  // One read at a time appends to the window. Dropping all bytes that it would supply cancels it.
  bool has_pending_read() const { return read_id_.has_value(); }
  // Allocates space up to `end_offset` and returns the size to read; 0 if the pool is exhausted.
  Bytes BeginRead(ReadId id, Bytes end_offset);
  // Absent if read `id` was cancelled.
  std::optional<BufferRange> FindReadDestination(ReadId id);
  void CompleteRead();
  void CancelRead() { read_id_.reset(); }

 private:
  struct CachedSplice {
    Bytes stream_offset;
    Bytes shift;  // Added to a stream offset, it gives the offset in `fill`.
    std::shared_ptr<const CachedRendition> fill;
  };

  // Null if no cache fill supplies the byte at `offset`.
  const CachedSplice* FindCachedSplice(Bytes offset) const;
  StreamBuffer& GetFetchBuffer() { return published_fill_ ? published_fill_->buffer : own_buffer_; }

  const StreamId id_;
  RelayResources& resources_;
  StreamBuffer own_buffer_;
  Bytes sent_offset_;
  Bytes fetched_offset_;  // At least sent_offset_.
  std::optional<ReadId> read_id_;
  Bytes read_end_offset_;
  Bytes valid_read_end_offset_;  // Truncate has dropped the rest of the pending read.
  std::shared_ptr<CachedRendition> published_fill_;
  std::vector<CachedSplice> cached_splices_;  // By descending stream offset.
};

}  // namespace wavelength
