#include "ingest/build_record.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(BuildRecordTest, TellsAChangeOfSubtitlesFromOneOfTheMedia) {
  const std::string high = "1 veryfast 23 0 high.mp4 7 100 1700000000.12";
  const std::string ladder = high + " low copy.mp4 8 50 1700000000.5";
  const BuildRecord record{ladder + " high.en.SRT 9 10 1700000001.0"};
  EXPECT_TRUE(record.MatchesSources({ladder, " high.en.SRT 9 10 1700000001.0"}));
  EXPECT_FALSE(record.MatchesSources({ladder}));
  EXPECT_TRUE(record.MatchesMedia({ladder}));
  EXPECT_TRUE(record.MatchesMedia({ladder, " high.de.stl 3 10 1700000002.0"}));
  EXPECT_FALSE(record.MatchesMedia({high}));
  EXPECT_TRUE(BuildRecord{high}.MatchesMedia({high}));
  EXPECT_FALSE(BuildRecord{high + '3'}.MatchesMedia({high}));
  EXPECT_FALSE(BuildRecord{high}.MatchesMedia({ladder}));
}

}  // namespace
}  // namespace wavelength
