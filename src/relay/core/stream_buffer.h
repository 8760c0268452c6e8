#pragma once

#include <vector>

#include "base/prefetch.h"
#include "base/units.h"
#include "relay/core/block_allocator.h"

namespace wavelength {

// Contiguous bytes of one block.
struct PoolExtent {
  BlockIndex block = 0;
  Bytes offset;  // In the pool.
  Bytes size;
};

// The pool blocks behind a sliding window of one stream's offsets. It owns them, and does not know
// which of their bytes are filled. `allocator` must outlive it.
class StreamBuffer {
 public:
  explicit StreamBuffer(BlockAllocator& allocator) : allocator_(allocator) {}
  StreamBuffer(const StreamBuffer&) = delete;
  ~StreamBuffer() { Reset(0_B); }

  // Frees all blocks and starts the window at `offset`.
  void Reset(Bytes offset);

  // Exchanges the windows of two buffers that have the same allocator.
  void SwapBlocks(StreamBuffer& other);

  // Grows the window to `end_offset`, or as far as the pool allows, and returns the offset reached.
  Bytes Extend(Bytes end_offset);

  // Frees the blocks that lie wholly before `offset`.
  void DiscardBefore(Bytes offset);

  // The bytes from `offset`, which is in the window, to the end of its block.
  PoolExtent LocateOffset(Bytes offset) const;

  // Starts loading the indexes of the first blocks.
  void Prefetch() const {
    if (!ring_.empty()) PrefetchObject(ring_[first_block_number_ & (ring_.size() - 1)]);
  }

  // After this, and until the window exceeds `size` or shrinks, other threads may call LocateOffset
  // for offsets that an earlier Extend reached.
  void Reserve(Bytes size);

 private:
  BlockIndex& GetSlot(int64_t block_number) { return ring_[block_number & (ring_.size() - 1)]; }

  BlockAllocator& allocator_;
  Bytes base_offset_;  // The offset of block number 0.
  int64_t first_block_number_ = 0;
  int64_t end_block_number_ = 0;
  std::vector<BlockIndex> ring_;  // Its size is 0 or a power of two.
};

// A range of a buffer's window. Valid until the next call into the core.
struct BufferRange {
  const StreamBuffer* buffer = nullptr;
  Bytes offset;
  Bytes size;

  BufferRange DropPrefix(Bytes prefix_size) const {
    return {buffer, offset + prefix_size, size - prefix_size};
  }
};

}  // namespace wavelength
