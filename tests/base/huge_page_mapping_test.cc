#include "base/huge_page_mapping.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/units.h"

namespace wavelength {
namespace {

TEST(HugePageMappingTest, PopulatesOnlyJustBeyondTheUsedSize) {
  const auto mapping = HugePageMapping::Create(64 * kHugePageSize, 4 * kHugePageSize).value();
  const auto is_resident = [&](size_t page_index) {
    unsigned char flags = 0;
    EXPECT_EQ(mincore(mapping->data() + page_index * kHugePageSize, 1, &flags), 0);
    return (flags & 1) != 0;
  };
  EXPECT_TRUE(is_resident(3));
  mapping->ExtendUsedSize(16 * kHugePageSize);
  mapping->ExtendUsedSize(kHugePageSize);
  EXPECT_EQ(mapping->used_size(), 16 * kHugePageSize);
  for (const Instant deadline = ReadClock() + 30s; !is_resident(19);) {
    ASSERT_LT(ReadClock(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_FALSE(is_resident(22));
}

}  // namespace
}  // namespace wavelength
