#include "admission/ending_rates.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(EndingRatesTest, SumsTheRatesOfEachSecond) {
  EndingRates rates;
  rates.AddRate(511s, 1_Mbps, 0s);
  rates.AddRate(512s, 2_Mbps, 0s);
  rates.AddRate(512'999ms, 4_Mbps, 0s);
  rates.AddRate(512s, 2_Mbps * -1, 0s);
  EXPECT_EQ(rates.GetRate(511s), 1_Mbps);
  EXPECT_EQ(rates.GetRate(512s), 4_Mbps);
  EXPECT_EQ(rates.GetRate(1024s), Rate());
}

TEST(EndingRatesTest, RemovalOfAStreamPastItsEndChangesNoLaterSecond) {
  EndingRates rates;
  rates.AddRate(10s, 1_Mbps, 0s);
  rates.AddRate(1034s, 2_Mbps, 1030s);
  rates.AddRate(10s, 1_Mbps * -1, 1030s);
  EXPECT_EQ(rates.GetRate(1034s), 2_Mbps);
}

}  // namespace
}  // namespace wavelength
