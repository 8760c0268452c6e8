#include "relay/core/stream_buffer.h"

#include <algorithm>
#include <bit>

namespace wavelength {

void StreamBuffer::Reset(Bytes offset) {
  DiscardBefore(base_offset_ + allocator_.block_size() * end_block_number_);
  base_offset_ = offset;
  first_block_number_ = end_block_number_ = 0;
}

void StreamBuffer::SwapBlocks(StreamBuffer& other) {
  std::swap(base_offset_, other.base_offset_);
  std::swap(first_block_number_, other.first_block_number_);
  std::swap(end_block_number_, other.end_block_number_);
  ring_.swap(other.ring_);
}

Bytes StreamBuffer::Extend(Bytes end_offset) {
  const Bytes block_size = allocator_.block_size();
  Reserve(end_offset - base_offset_ - block_size * first_block_number_);
  while (base_offset_ + block_size * end_block_number_ < end_offset) {
    const std::optional<BlockIndex> block = allocator_.Allocate();
    if (!block) return base_offset_ + block_size * end_block_number_;
    GetSlot(end_block_number_++) = *block;
  }
  return end_offset;
}

void StreamBuffer::DiscardBefore(Bytes offset) {
  const int64_t block_number = (offset - base_offset_).count() / allocator_.block_size().count();
  while (first_block_number_ < std::min(block_number, end_block_number_)) {
    allocator_.Release(GetSlot(first_block_number_++));
  }
}

PoolExtent StreamBuffer::LocateOffset(Bytes offset) const {
  const Bytes block_size = allocator_.block_size();
  const int64_t block_number = (offset - base_offset_).count() / block_size.count();
  const Bytes offset_in_block = offset - base_offset_ - block_size * block_number;
  const BlockIndex block = ring_[block_number & (ring_.size() - 1)];
  return {block, block_size * block + offset_in_block, block_size - offset_in_block};
}

void StreamBuffer::Reserve(Bytes size) {
  const size_t block_count = size.count() / allocator_.block_size().count() + 1;
  if (block_count <= ring_.size()) return;
  std::vector<BlockIndex> ring(std::bit_ceil(block_count));
  for (int64_t number = first_block_number_; number < end_block_number_; ++number) {
    ring[number & (ring.size() - 1)] = GetSlot(number);
  }
  ring_ = std::move(ring);
}

}  // namespace wavelength
