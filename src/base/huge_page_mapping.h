#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <thread>

#include "base/result.h"

namespace wavelength {

inline constexpr size_t kHugePageSize = size_t{2} << 20;

// Anonymous memory on transparent huge pages, for an allocator that uses it from its start. A
// thread populates the pages just beyond the used part, because the first touch of a huge page can
// take 8 ms in a virtual machine. Thread-safe.
class HugePageMapping {
 public:
  // The first `used_size` bytes are resident on return.
  static Result<std::unique_ptr<HugePageMapping>> Create(size_t size, size_t used_size = 0);
  ~HugePageMapping();

  char* data() const { return data_; }
  size_t used_size() const { return used_size_; }

  // Raises used_size() to at least `size`. Does not allocate.
  void ExtendUsedSize(size_t size);

 private:
  HugePageMapping(char* data, size_t size, size_t used_size);

  void PopulatePagesAhead();

  char* const data_;
  const size_t size_;
  std::atomic<size_t> used_size_;  // The thread exits when this reaches size_.
  std::thread thread_;
};

}  // namespace wavelength
