#include "cli/huge_page_heap.h"

#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

namespace wavelength {

#ifdef WAVELENGTH_USES_TCMALLOC

namespace {

constexpr size_t kHugePageSize = size_t{2} << 20;

class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(SysAllocator& base) : base_(base) {}

  // The base allocator rounds `size` up to the alignment.
  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    void* address = base_.Alloc(size, actual_size, std::max(alignment, kHugePageSize));
    if (address != nullptr) madvise(address, *actual_size, MADV_HUGEPAGE);  // Only a hint.
    return address;
  }

 private:
  SysAllocator& base_;
};

}  // namespace

void EnableHugePageHeap() {
  MallocExtension& heap = *MallocExtension::instance();
  // Never destroyed, because static destructors can allocate.
  heap.SetSystemAllocator(new HugePageAllocator(*heap.GetSystemAllocator()));
}

#else

void EnableHugePageHeap() {}

#endif

}  // namespace wavelength
