#pragma once

#include <string>
#include <string_view>

namespace wavelength {

// Bytes that one read leaves for the next.
class RemainderBuffer {
 public:
  std::string_view content() const { return std::string_view(storage_).substr(offset_); }

  // Copies nothing if `bytes` is a suffix of content().
  void SetContent(std::string_view bytes) {
    const bool is_suffix = bytes.size() <= content().size() && bytes.end() == content().end();
    if (!is_suffix) storage_.assign(bytes);
    offset_ = storage_.size() - bytes.size();
  }

  void FreeMemoryIfEmpty() {
    if (!content().empty()) return;
    std::string().swap(storage_);
    offset_ = 0;
  }

 private:
  std::string storage_;
  size_t offset_ = 0;
};

}  // namespace wavelength
