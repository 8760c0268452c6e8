#include "smoothing/packed_column.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/check.h"

namespace wavelength {
namespace {

// A residual and its offset within a byte fit one 64-bit load.
constexpr uint32_t kMaxBitWidth = 56;

// The extra word keeps that load in bounds for the last element.
size_t CountResidualWords(size_t size, size_t bit_width) {
  return (size * bit_width + 63) / 64 + 1;
}

}  // namespace

void PackedColumn::Encode(std::span<const int64_t> values, std::vector<uint64_t>& words) {
  const int64_t size = std::ssize(values);
  // The step ignores the last element, which often follows a shorter interval.
  const int64_t step = size > 2 ? (values[size - 2] - values[0]) / (size - 2) : 0;
  const auto remove_trend = [&](int64_t index) { return values[index] - index * step; };
  const auto [base, maximum] =
      std::ranges::minmax(std::views::iota(int64_t{0}, size) | std::views::transform(remove_trend));
  const uint64_t bit_width = std::bit_width(static_cast<uint64_t>(maximum - base));
  WL_CHECK(bit_width <= kMaxBitWidth);

  words.push_back(bit_width << 32 | size);
  words.push_back(base);
  words.push_back(step);
  size_t first_bit = words.size() * 64;
  words.resize(words.size() + CountResidualWords(size, bit_width));
  for (int64_t index = 0; index < size; ++index, first_bit += bit_width) {
    const uint64_t residual = remove_trend(index) - base;
    const size_t shift = first_bit % 64;
    words[first_bit / 64] |= residual << shift;
    if (shift + bit_width > 64) words[first_bit / 64 + 1] = residual >> (64 - shift);
  }
}

PackedColumn PackedColumn::Decode(WordReader& reader) {
  PackedColumn column;
  const uint64_t dimensions = reader.ReadWord();
  column.size_ = static_cast<uint32_t>(dimensions);
  column.bit_width_ = dimensions >> 32;
  column.base_ = reader.ReadWord();
  column.step_ = reader.ReadWord();
  if (column.size_ == 0 || column.bit_width_ > kMaxBitWidth) reader.MarkFailed();
  column.residuals_ =
      ViewAsBytes(reader.ReadWords(CountResidualWords(column.size_, column.bit_width_))).data();
  return reader.has_failed() ? PackedColumn() : column;
}

size_t PackedColumn::CountAtMost(int64_t value) const {
  const auto indices = std::views::iota(uint32_t{0}, size_);
  const auto is_at_most = [&](uint32_t index) { return (*this)[index] <= value; };
  return std::ranges::partition_point(indices, is_at_most) - indices.begin();
}

}  // namespace wavelength
