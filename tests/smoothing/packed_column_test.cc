#include "smoothing/packed_column.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

std::vector<uint64_t> EncodeColumn(std::span<const int64_t> values) {
  std::vector<uint64_t> words;
  PackedColumn::Encode(values, words);
  words.shrink_to_fit();  // AddressSanitizer then detects a load past the end.
  return words;
}

RC_GTEST_PROP(PackedColumn, ReturnsEveryValue, (bool is_sorted)) {
  Random random = MakePropertyRandom();
  const uint64_t limit = uint64_t{1} << random.DrawIndex(49);
  std::vector<int64_t> values(*rc::gen::inRange(1, 200));
  for (int64_t& value : values) value = random.DrawIndex(limit);
  if (is_sorted) std::ranges::sort(values);

  const std::vector<uint64_t> words = EncodeColumn(values);
  WordReader reader(words);
  const PackedColumn column = PackedColumn::Decode(reader);
  RC_ASSERT(column.size() == values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    RC_ASSERT(column[index] == values[index]);
    if (!is_sorted) continue;
    const size_t expected_count = std::ranges::upper_bound(values, values[index]) - values.begin();
    RC_ASSERT(column.CountAtMost(values[index]) == expected_count);
  }
}

TEST(PackedColumn, StoresAnArithmeticSequenceInFourWords) {
  std::vector<int64_t> values(1000);
  for (size_t index = 0; index < values.size(); ++index) values[index] = 7 + 60 * index;
  EXPECT_EQ(EncodeColumn(values).size(), 4);
}

}  // namespace
}  // namespace wavelength
