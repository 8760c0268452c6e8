#include "base/huge_page_mapping.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>

namespace wavelength {
namespace {

// Within these bounds, the lookahead is a quarter of the used size.
constexpr size_t kMinLookahead = 2 * kHugePageSize;
constexpr size_t kMaxLookahead = size_t{256} << 20;

}  // namespace

Result<std::unique_ptr<HugePageMapping>> HugePageMapping::Create(size_t size, size_t used_size) {
  void* data = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (data == MAP_FAILED) return MakeSystemError(fmt::format("map {} bytes of memory", size));
  // Both are only hints.
  madvise(data, size, MADV_HUGEPAGE);
  madvise(data, used_size, MADV_POPULATE_WRITE);
  return std::unique_ptr<HugePageMapping>(
      new HugePageMapping(static_cast<char*>(data), size, used_size));
}

HugePageMapping::HugePageMapping(char* data, size_t size, size_t used_size)
    : data_(data),
      size_(size),
      used_size_(used_size),
      thread_(&HugePageMapping::PopulatePagesAhead, this) {}

HugePageMapping::~HugePageMapping() {
  ExtendUsedSize(size_);
  thread_.join();
  munmap(data_, size_);
}

void HugePageMapping::ExtendUsedSize(size_t size) {
  size_t used_size = used_size_.load(std::memory_order_relaxed);
  while (used_size < size) {
    if (used_size_.compare_exchange_weak(used_size, size)) return used_size_.notify_one();
  }
}

void HugePageMapping::PopulatePagesAhead() {
  pthread_setname_np(pthread_self(), "populate");
  size_t offset = 0;
  for (size_t used_size = used_size_; used_size < size_; used_size = used_size_) {
    const size_t end =
        std::min(used_size + std::clamp(used_size / 4, kMinLookahead, kMaxLookahead), size_);
    offset = std::max(offset, used_size - used_size % kHugePageSize);
    for (; offset + kHugePageSize <= end; offset += kHugePageSize) {
      madvise(data_ + offset, kHugePageSize, MADV_POPULATE_WRITE);  // Only a hint.
    }
    used_size_.wait(used_size);
  }
}

}  // namespace wavelength
