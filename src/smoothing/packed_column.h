#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "smoothing/word_stream.h"

namespace wavelength {

// A view of a compressed integer array with constant-time access. Element i is
// base + i * step + residual[i], and every residual takes the same number of bits.
class PackedColumn {
 public:
  // Appends the encoding of `values`, which is not empty and holds values in [0, 2^48).
  static void Encode(std::span<const int64_t> values, std::vector<uint64_t>& words);
  // The result points into the reader's input, and is empty if the reader has failed.
  static PackedColumn Decode(WordReader& reader);

  size_t size() const { return size_; }

  int64_t operator[](size_t index) const {
    const size_t first_bit = index * bit_width_;
    uint64_t bits = 0;
    std::memcpy(&bits, residuals_ + first_bit / 8, sizeof bits);
    const uint64_t residual = (bits >> first_bit % 8) & ((uint64_t{1} << bit_width_) - 1);
    return static_cast<int64_t>(base_ + index * step_ + residual);
  }

  // The number of elements that are at most `value`, in a column that never decreases.
  size_t CountAtMost(int64_t value) const;

 private:
  const char* residuals_ = nullptr;
  uint64_t base_ = 0;
  uint64_t step_ = 0;
  uint32_t size_ = 0;
  uint32_t bit_width_ = 0;
};

}  // namespace wavelength
