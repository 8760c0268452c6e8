#include "relay/core/block_allocator.h"

namespace wavelength {

BlockAllocator::BlockAllocator(Bytes block_size, Bytes pool_size)
    : block_size_(block_size), block_count_(pool_size.count() / block_size.count()) {
  free_blocks_.reserve(block_count_);
}

Bytes BlockAllocator::GetAllocatedSize() const {
  const std::lock_guard lock(mutex_);
  return block_size_ * (first_unused_block_ - free_blocks_.size());
}

std::optional<BlockIndex> BlockAllocator::Allocate() {
  const std::lock_guard lock(mutex_);
  if (free_blocks_.empty()) {
    if (first_unused_block_ == block_count_) return std::nullopt;
    free_blocks_.push_back(first_unused_block_++);
  }
  const BlockIndex block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

void BlockAllocator::Release(BlockIndex block) {
  const std::lock_guard lock(mutex_);
  free_blocks_.push_back(block);
}

}  // namespace wavelength
