#include "relay/driver/page_splicer.h"

#include <fcntl.h>

#include <algorithm>

#include "base/check.h"
#include "node/core/range_read.h"

namespace wavelength {
namespace {

// Far longer than a packet waits in a device queue.
constexpr Duration kReleaseDelay = 2s;

// Below this, a copy costs less than the additional system calls.
constexpr Bytes kMinSpliceSize = 16_KiB;

int64_t SpliceBytes(int input, int output, int64_t size) {
  return std::max<int64_t>(splice(input, nullptr, output, nullptr, size, SPLICE_F_NONBLOCK), 0);
}

}  // namespace

Result<std::unique_ptr<PageSplicer>> PageSplicer::Create(const PoolMemory& memory,
                                                         BlockAllocator& allocator,
                                                         Bytes max_allocated_size) {
  std::unique_ptr<PageSplicer> splicer(new PageSplicer(memory, allocator, max_allocated_size));
  WL_ASSIGN_OR_RETURN(splicer->pipe_, OpenPipe());
  // If the system refuses this size, Send accepts less at a time.
  fcntl(splicer->pipe_.writer.get(), F_SETPIPE_SZ, static_cast<int>(kMaxReadSize.count()));
  WL_ASSIGN_OR_RETURN(splicer->null_device_, OpenFile("/dev/null", O_WRONLY));
  return splicer;
}

Bytes PageSplicer::Send(int socket, BufferRange range, std::vector<BlockIndex>& retained_blocks) {
  TransferIovecs iovecs;
  memory_.AppendIovecs(range, iovecs);
  const int64_t piped_size =
      vmsplice(pipe_.writer.get(), iovecs.data(), iovecs.size(), SPLICE_F_NONBLOCK);
  if (piped_size <= 0) return 0_B;
  const Bytes size(SpliceBytes(pipe_.reader.get(), socket, piped_size));
  if (const int64_t unsent_size = piped_size - size.count(); unsent_size > 0) {
    WL_CHECK(SpliceBytes(pipe_.reader.get(), null_device_.get(), unsent_size) == unsent_size);
  }
  for (Bytes offset = range.offset; offset < range.offset + size;) {
    const PoolExtent extent = range.buffer->LocateOffset(offset);
    allocator_.Retain(retained_blocks.emplace_back(extent.block));
    offset += extent.size;
  }
  sent_size_ += size;
  return size;
}

bool PageSplicer::CanSend(Bytes size) const {
  return size >= kMinSpliceSize && allocator_.GetAllocatedSize() < max_allocated_size_;
}

void PageSplicer::ReleaseBlocks(std::vector<BlockIndex>& blocks) {
  for (const BlockIndex block : blocks) allocator_.Release(block);
  blocks.clear();
}

void PageSplicer::ReleaseBlocksLater(std::vector<BlockIndex>& blocks) {
  delayed_releases_.emplace_back(ReadClock() + kReleaseDelay, std::exchange(blocks, {}));
}

void PageSplicer::ReleaseExpiredBlocks(Instant now) {
  while (!delayed_releases_.empty() && delayed_releases_.front().first <= now) {
    ReleaseBlocks(delayed_releases_.front().second);
    delayed_releases_.pop_front();
  }
}

}  // namespace wavelength
