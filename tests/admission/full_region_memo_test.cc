#include "admission/placement/full_region_memo.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

int CountShortcuts(FullRegionMemo& memo, const Region& region, LedgerTime now) {
  int count = 0;
  while (memo.TakeShortcut(region, now)) ++count;
  return count;
}

TEST(FullRegionMemoTest, PermitsAFewShortcutsOnlyDuringManyForcedFailoversOfTheRegion) {
  FullRegionMemo memo;
  const std::array<Region, 2> regions;
  for (int i = 0; i < 31; ++i) memo.RecordForcedFailover(regions[0], 10s);
  EXPECT_EQ(CountShortcuts(memo, regions[0], 10s), 0);

  memo.RecordForcedFailover(regions[0], 10s);
  EXPECT_EQ(CountShortcuts(memo, regions[1], 10s), 0);
  EXPECT_EQ(CountShortcuts(memo, regions[0], 11s), 0);
  EXPECT_EQ(CountShortcuts(memo, regions[0], 10s), 7);

  memo.RecordForcedFailover(regions[0], 10s);
  memo.RecordForcedFailover(regions[0], 11s);
  EXPECT_EQ(CountShortcuts(memo, regions[0], 11s), 0);
}

}  // namespace
}  // namespace wavelength
