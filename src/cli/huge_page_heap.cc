#include "cli/huge_page_heap.h"

#include <gperftools/malloc_extension.h>

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <memory>

#include "base/huge_page_mapping.h"

namespace wavelength {

#ifdef WAVELENGTH_USES_TCMALLOC

namespace {

constexpr size_t kMaxHeapSize = size_t{1} << 40;

// Gives tcmalloc consecutive parts of one mapping of kMaxHeapSize bytes.
class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(std::unique_ptr<HugePageMapping> mapping)
      : mapping_(std::move(mapping)) {}

  // tcmalloc serializes the calls.
  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    if (size > kMaxHeapSize) return nullptr;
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
};

}  // namespace

void EnableHugePageHeap() {
  auto mapping = HugePageMapping::Create(kMaxHeapSize);
  if (!mapping) return;
  // Never destroyed, because static destructors can allocate.
  MallocExtension::instance()->SetSystemAllocator(new HugePageAllocator(std::move(*mapping)));
}

#else

void EnableHugePageHeap() {}

#endif

}  // namespace wavelength
