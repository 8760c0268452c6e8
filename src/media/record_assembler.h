#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

namespace wavelength {

// Assembles records of kSize bytes from input that is divided at arbitrary bytes. It copies only
// a record that spans two inputs.
template <size_t kSize>
class RecordAssembler {
 public:
  // Removes up to one record from `input`. Returns the record, valid until the next call and while
  // the input is, or null if it is incomplete.
  const std::byte* TakeRecord(std::span<const std::byte>& input) {
    const auto part = input.first(std::min(input.size(), kSize - pending_size_));
    input = input.subspan(part.size());
    if (part.size() == kSize) return part.data();
    std::ranges::copy(part, pending_.begin() + pending_size_);
    pending_size_ += part.size();
    if (pending_size_ < kSize) return nullptr;
    pending_size_ = 0;
    return pending_.data();
  }

  size_t pending_size() const { return pending_size_; }
  std::span<const std::byte> pending_bytes() const { return {pending_.data(), pending_size_}; }

 private:
  std::array<std::byte, kSize> pending_{};
  size_t pending_size_ = 0;
};

}  // namespace wavelength
