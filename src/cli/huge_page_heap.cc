#include "cli/huge_page_heap.h"

#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <boost/align/align_up.hpp>
#include <memory>
#include <thread>

namespace wavelength {

#ifdef WAVELENGTH_USES_TCMALLOC

namespace {

constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr size_t kMaxHeapSize = size_t{1} << 40;
// The heap is populated beyond its end by a quarter of its size, and at most by this much.
constexpr size_t kMaxLookahead = size_t{256} << 20;

// Gives tcmalloc consecutive parts of one mapping of kMaxHeapSize bytes.
class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(void* mapping) : mapping_(static_cast<char*>(mapping)) {}

  // tcmalloc serializes the calls.
  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    if (size > kMaxHeapSize) return nullptr;
    *actual_size = boost::alignment::align_up(size, kHugePageSize);
    void* address = mapping_ + used_size_;
    size_t free_size = kMaxHeapSize - used_size_;
    if (!std::align(std::max(alignment, kHugePageSize), *actual_size, address, free_size)) {
      return nullptr;
    }
    used_size_ = kMaxHeapSize - free_size + *actual_size;
    used_size_.notify_one();
    return address;
  }

  // The first touch of a huge page can take 8 ms in a virtual machine.
  [[noreturn]] void PopulatePagesAhead() {
    pthread_setname_np(pthread_self(), "heap");
    size_t offset = 0;
    while (true) {
      const size_t used_size = used_size_;
      const size_t end = std::min(used_size + std::min(used_size / 4, kMaxLookahead), kMaxHeapSize);
      for (offset = std::max(offset, used_size); offset + kHugePageSize <= end;
           offset += kHugePageSize) {
        madvise(mapping_ + offset, kHugePageSize, MADV_POPULATE_WRITE);  // Only a hint.
      }
      used_size_.wait(used_size);
    }
  }

 private:
  char* const mapping_;
  std::atomic<size_t> used_size_ = 0;
};

}  // namespace

void EnableHugePageHeap() {
  void* mapping = mmap(nullptr, kMaxHeapSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  madvise(mapping, kMaxHeapSize, MADV_HUGEPAGE);  // Only a hint.
  // Never destroyed, because static destructors can allocate.
  auto* allocator = new HugePageAllocator(mapping);
  MallocExtension::instance()->SetSystemAllocator(allocator);
  std::thread(&HugePageAllocator::PopulatePagesAhead, allocator).detach();
}

#else

void EnableHugePageHeap() {}

#endif

}  // namespace wavelength
