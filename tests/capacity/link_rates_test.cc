#include "capacity/link_rates.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(LinkRatesTest, ShortSegmentsThatFillALinkCountAsItsGoodput) {
  constexpr int64_t kSegmentCount = 1514;
  const Bytes payload_size = 500_B * kSegmentCount;
  const Rate wire_rate = (500_B + 66_B) * kSegmentCount / 1s;
  EXPECT_EQ((payload_size + ComputeShortSegmentOverhead(payload_size, kSegmentCount)) / 1s,
            ConvertWireRateToGoodput(wire_rate));
}

TEST(LinkRatesTest, FullAndJumboSegmentsHaveNoOverhead) {
  EXPECT_EQ(ComputeShortSegmentOverhead(1448_B * 10, 10), 0_B);
  EXPECT_EQ(ComputeShortSegmentOverhead(8948_B * 10, 10), 0_B);
}

}  // namespace
}  // namespace wavelength
