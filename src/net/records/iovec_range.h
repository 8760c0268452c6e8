#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <span>
#include <string_view>

namespace wavelength {

inline iovec MakeIovec(std::string_view data) {
  return {const_cast<char*>(data.data()), data.size()};
}

// A view of consecutive bytes of an iovec array, which must outlive it.
class IovecRange {
 public:
  IovecRange() = default;
  explicit IovecRange(std::span<const iovec> buffers) : first_(buffers.data()) {
    for (const iovec& buffer : buffers) size_ += buffer.iov_len;
    TakePrefix(0);  // Skips empty buffers.
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  IovecRange GetPrefix(size_t max_size) const {
    IovecRange prefix = *this;
    prefix.size_ = std::min(size_, max_size);
    return prefix;
  }

  // Removes and returns up to `max_size` bytes.
  IovecRange TakePrefix(size_t max_size) {
    const IovecRange prefix = GetPrefix(max_size);
    size_ -= prefix.size_;
    offset_ += prefix.size_;
    for (; size_ > 0 && offset_ >= first_->iov_len; ++first_) offset_ -= first_->iov_len;
    return prefix;
  }

  // The longest contiguous prefix. Requires !empty(), and is not empty.
  std::span<char> GetFirstPart() const {
    return {static_cast<char*>(first_->iov_base) + offset_,
            std::min(size_, first_->iov_len - offset_)};
  }

  // Calls `visit` with each contiguous, non-empty part as a std::span<char>.
  void VisitParts(const auto& visit) const {
    for (IovecRange rest = *this; !rest.empty();) {
      const std::span<char> part = rest.GetFirstPart();
      visit(part);
      rest.TakePrefix(part.size());
    }
  }

  // These copy size() bytes.
  void CopyFrom(const char* source) const {
    VisitParts([&](std::span<char> part) {
      std::copy_n(source, part.size(), part.data());
      source += part.size();
    });
  }
  void CopyTo(char* destination) const {
    VisitParts([&](std::span<char> part) {
      destination = std::copy_n(part.data(), part.size(), destination);
    });
  }

  void FillWithZeros() const {
    VisitParts([](std::span<char> part) { std::fill_n(part.data(), part.size(), '\0'); });
  }

 private:
  const iovec* first_ = nullptr;
  size_t offset_ = 0;  // Within *first_.
  size_t size_ = 0;
};

}  // namespace wavelength
