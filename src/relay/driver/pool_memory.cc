#include "relay/driver/pool_memory.h"

#include <algorithm>

namespace wavelength {

Result<PoolMemory> PoolMemory::Map(Bytes size, Bytes preallocated_size) {
  PoolMemory pool;
  WL_ASSIGN_OR_RETURN(pool.mapping_, HugePageMapping::Create(
                                         size.count(), std::min(preallocated_size, size).count()));
  return pool;
}

void PoolMemory::AppendIovecs(BufferRange range, TransferIovecs& iovecs) const {
  while (range.size > 0_B) {
    const PoolExtent extent = range.buffer->LocateOffset(range.offset);
    const Bytes size = std::min(extent.size, range.size);
    mapping_->ExtendUsedSize(extent.offset.count());
    iovecs.push_back({mapping_->data() + extent.offset.count(), static_cast<size_t>(size.count())});
    range = range.DropPrefix(size);
  }
}

}  // namespace wavelength
