#include "base/units.h"

#include <gmock/gmock.h>

#include "base/unit_text.h"

namespace wavelength {
namespace {

TEST(UnitsTest, ConversionsRoundTowardsTheSafeSide) {
  EXPECT_EQ(Rate(15) * 1s, 1_B);
  EXPECT_EQ(1_B / 3s, Rate(3));
  EXPECT_EQ(1_B / Rate(3), 2'666'667us);
}

TEST(UnitsTest, ConversionsDoNotOverflow) {
  EXPECT_EQ(400_Gbps * 24h, Bytes(4'320'000'000'000'000));
  EXPECT_EQ(Bytes(4'320'000'000'000'000) / 24h, 400_Gbps);
}

TEST(UnitTextTest, ParsesCommonSpellings) {
  for (const char* text : {"4 MiB", "4mib", " 4096 KiB ", "4194304", "4Mi"}) {
    EXPECT_EQ(ParseBytes(text).value(), 4_MiB) << text;
  }
  for (const char* text : {"2.5 Gb/s", "2500Mbps", "2.5 gbit/s", "2500000000"}) {
    EXPECT_EQ(ParseRate(text).value(), 2500_Mbps) << text;
  }
}

TEST(UnitTextTest, ErrorsNameTheValue) {
  for (const char* text : {"-1", "nan", "inf", "1e30", "2,5 G", "4 frames", "10 MB/s"}) {
    EXPECT_THAT(ParseBytes(text).error().message, testing::HasSubstr(text));
    EXPECT_THAT(ParseRate(text).error().message, testing::HasSubstr(text));
  }
}

TEST(UnitTextTest, FormatsWithTheLargestUnit) {
  EXPECT_EQ(FormatBytes(1536_KiB), "1.5 MiB");
  EXPECT_EQ(FormatRate(2500_Mbps), "2.5 Gb/s");
}

}  // namespace
}  // namespace wavelength
