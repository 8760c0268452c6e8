#include "relay/core/block_allocator.h"

namespace wavelength {

BlockAllocator::BlockAllocator(Bytes block_size, Bytes pool_size)
    : block_size_(block_size), reference_counts_(pool_size.count() / block_size.count()) {
  free_blocks_.reserve(reference_counts_.size());
}

Bytes BlockAllocator::GetAllocatedSize() const {
  const std::lock_guard lock(mutex_);
  return block_size_ * (first_unused_block_ - free_blocks_.size());
}

std::optional<BlockIndex> BlockAllocator::Allocate() {
  const std::lock_guard lock(mutex_);
  if (free_blocks_.empty()) {
    if (first_unused_block_ == reference_counts_.size()) return std::nullopt;
    free_blocks_.push_back(first_unused_block_++);
  }
  const BlockIndex block = free_blocks_.back();
  free_blocks_.pop_back();
  reference_counts_[block].store(1, std::memory_order_relaxed);
  return block;
}

void BlockAllocator::Release(BlockIndex block) {
  if (--reference_counts_[block] > 0) return;
  const std::lock_guard lock(mutex_);
  free_blocks_.push_back(block);
}

}  // namespace wavelength
