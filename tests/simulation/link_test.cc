#include "simulation/model/link.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(SimulatedLinkTest, QueuedBytesPassAtANewRate) {
  SimulatedLink link;
  link.SetGoodput(8_Mbps, 0s);
  EXPECT_EQ(link.TransmitBytes(Bytes(2'000'000), 0s), 2s);
  link.SetGoodput(4_Mbps, 1s);
  EXPECT_EQ(link.GetBacklogDelay(1s), 2s);
  EXPECT_EQ(link.ReadTotals(2s).media, Bytes(1'500'000));
  link.SetGoodput(40_Mbps, 2s);
  EXPECT_EQ(link.GetBacklogDelay(2s), 100ms);
}

}  // namespace
}  // namespace wavelength
