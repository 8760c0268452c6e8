#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "base/units.h"

namespace wavelength {

using BlockIndex = uint32_t;

// Allocates the blocks of a relay's fixed pool by index; the driver owns the memory. A freed block
// is reused before an unused one, so the resident memory follows the peak demand. Thread-safe.
class BlockAllocator {
 public:
  BlockAllocator(Bytes block_size, Bytes pool_size);

  Bytes block_size() const { return block_size_; }
  Bytes pool_size() const { return block_size_ * block_count_; }
  Bytes GetAllocatedSize() const;

  // Absent if the pool is exhausted.
  std::optional<BlockIndex> Allocate();
  void Release(BlockIndex block);

 private:
  const Bytes block_size_;
  const size_t block_count_;
  mutable std::mutex mutex_;  // Guards the remaining members.
  BlockIndex first_unused_block_ = 0;
  std::vector<BlockIndex> free_blocks_;
};

}  // namespace wavelength
