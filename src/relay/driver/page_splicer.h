#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "relay/driver/pool_memory.h"

namespace wavelength {

// Sends pool memory without copying it: the socket refers to the pool's pages, so their blocks
// must not be reused before the peer has acknowledged them. One worker's connections share it.
//
// A peer on the same machine acknowledges pages that its receive queue still refers to, so this is
// safe only for peers on other machines. See journal/relay-data-path.md.
class PageSplicer {
 public:
  // `memory` and `allocator` must outlive the splicer.
  static Result<std::unique_ptr<PageSplicer>> Create(const PoolMemory& memory,
                                                     BlockAllocator& allocator,
                                                     Bytes max_allocated_size);

  // False if a copy is cheaper, or if max_allocated_size of the pool is in use, so that blocks that
  // await acknowledgement would displace reserved ones.
  bool CanSend(Bytes size) const;
  // Returns the size that `socket` accepted, and retains its blocks in `retained_blocks`.
  Bytes Send(int socket, BufferRange range, std::vector<BlockIndex>& retained_blocks);

  // Both clear `blocks`. The second is for pages that the kernel may still refer to, such as the
  // queued packets of a closed socket.
  void ReleaseBlocks(std::vector<BlockIndex>& blocks);
  void ReleaseBlocksLater(std::vector<BlockIndex>& blocks);

  // Completes the delayed releases that are due.
  void ReleaseExpiredBlocks(Instant now);

  Bytes sent_size() const { return sent_size_; }

 private:
  PageSplicer(const PoolMemory& memory, BlockAllocator& allocator, Bytes max_allocated_size)
      : memory_(memory), allocator_(allocator), max_allocated_size_(max_allocated_size) {}

  const PoolMemory& memory_;
  BlockAllocator& allocator_;
  const Bytes max_allocated_size_;
  Pipe pipe_;  // Empty between calls.
  FileDescriptor null_device_;
  std::deque<std::pair<Instant, std::vector<BlockIndex>>> delayed_releases_;
  Bytes sent_size_;
};

}  // namespace wavelength
