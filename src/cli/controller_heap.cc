#include "cli/controller_heap.h"

#include <gperftools/malloc_extension.h>

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <memory>

#include "base/huge_page_mapping.h"
#include "base/periodic_thread.h"

namespace wavelength {

#ifdef WAVELENGTH_USES_TCMALLOC

namespace {

constexpr size_t kMaxHeapSize = size_t{1} << 40;
// The kernel refills the released parts of a huge page, so a small heap uses small pages.
constexpr size_t kSmallPageHeapSize = size_t{32} << 20;

// The thread caches, and the free pages, may each have this fraction of the allocated size.
constexpr size_t kFreeSizeDivisor = 4;
constexpr size_t kMinThreadCacheSize = size_t{1} << 20;
constexpr size_t kMaxThreadCacheSize = size_t{32} << 20;  // tcmalloc's default.
constexpr Duration kTrimInterval = 1s;

// Beyond kSmallPageHeapSize, gives tcmalloc consecutive parts of one mapping of kMaxHeapSize bytes.
class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(std::unique_ptr<HugePageMapping> mapping)
      : mapping_(std::move(mapping)) {}

  // tcmalloc serializes the calls.
  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    if (size > kMaxHeapSize) return nullptr;
    if (small_page_size_ + size <= kSmallPageHeapSize) {
      small_page_size_ += size;
      return default_allocator_.Alloc(size, actual_size, alignment);
    }
    *actual_size = boost::alignment::align_up(size, kHugePageSize);
    void* address = mapping_->data() + mapping_->used_size();
    size_t free_size = kMaxHeapSize - mapping_->used_size();
    if (!std::align(std::max(alignment, kHugePageSize), *actual_size, address, free_size)) {
      return nullptr;
    }
    mapping_->ExtendUsedSize(kMaxHeapSize - free_size + *actual_size);
    return address;
  }

 private:
  const std::unique_ptr<HugePageMapping> mapping_;
  SysAllocator& default_allocator_ = *MallocExtension::instance()->GetSystemAllocator();
  size_t small_page_size_ = 0;
};

size_t GetHeapProperty(const char* name) {
  size_t value = 0;
  MallocExtension::instance()->GetNumericProperty(name, &value);
  return value;
}

Duration TrimFreeMemory(const std::stop_token& /*stop*/) {
  MallocExtension& heap = *MallocExtension::instance();
  const size_t limit = GetHeapProperty("generic.current_allocated_bytes") / kFreeSizeDivisor;
  heap.SetNumericProperty("tcmalloc.max_total_thread_cache_bytes",
                          std::clamp(limit, kMinThreadCacheSize, kMaxThreadCacheSize));
  const size_t free_size = GetHeapProperty("tcmalloc.pageheap_free_bytes");
  if (free_size > limit) heap.ReleaseToSystem(free_size - limit);
  return kTrimInterval;
}

}  // namespace

void StartHeapTrimming() {
  static const std::jthread kTrimThread = StartPeriodicThread(TrimFreeMemory);
}

void ConfigureControllerHeap() {
  StartHeapTrimming();
  auto mapping = HugePageMapping::Create(kMaxHeapSize);
  if (!mapping) return;  // The address space is limited.
  // Never destroyed, because static destructors can allocate.
  MallocExtension::instance()->SetSystemAllocator(new HugePageAllocator(std::move(*mapping)));
}

#else

void StartHeapTrimming() {}
void ConfigureControllerHeap() {}

#endif

}  // namespace wavelength
