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
  BlockAllocator(Bytes block_size, Bytes pool_size)
      : block_size_(block_size), block_count_(pool_size.count() / block_size.count()) {
    free_blocks_.reserve(block_count_);
  }

  Bytes block_size() const { return block_size_; }
  Bytes pool_size() const { return block_size_ * block_count_; }

  Bytes GetAllocatedSize() const {
    const std::lock_guard lock(mutex_);
    return block_size_ * (first_unused_block_ - free_blocks_.size());
  }

  // Absent if the pool is exhausted.
  std::optional<BlockIndex> Allocate() {
    const std::lock_guard lock(mutex_);
    if (free_blocks_.empty()) {
      if (first_unused_block_ == block_count_) return std::nullopt;
      return first_unused_block_++;
    }
    const BlockIndex block = free_blocks_.back();
    free_blocks_.pop_back();
    return block;
  }

  void Free(BlockIndex block) {
    const std::lock_guard lock(mutex_);
    free_blocks_.push_back(block);
  }

 private:
  const Bytes block_size_;
  const BlockIndex block_count_;
  mutable std::mutex mutex_;
  BlockIndex first_unused_block_ = 0;
  std::vector<BlockIndex> free_blocks_;
};

}  // namespace wavelength
