#include "relay/driver/pool_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/unit_text.h"

namespace wavelength {

Result<PoolMemory> PoolMemory::Map(Bytes size) {
  void* address = mmap(nullptr, size.count(), PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return MakeSystemError("map a buffer of " + FormatBytes(size));
  madvise(address, size.count(), MADV_HUGEPAGE);  // Only a hint.
  PoolMemory pool;
  pool.memory_.reset(static_cast<char*>(address),
                     [size](char* memory) { munmap(memory, size.count()); });
  return pool;
}

void PoolMemory::AppendIovecs(BufferRange range, TransferIovecs& iovecs) const {
  while (range.size > 0_B) {
    const PoolExtent extent = range.buffer->LocateOffset(range.offset);
    const Bytes size = std::min(extent.size, range.size);
    iovecs.push_back({memory_.get() + extent.offset.count(), static_cast<size_t>(size.count())});
    range = range.DropPrefix(size);
  }
}

}  // namespace wavelength
