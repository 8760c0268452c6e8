#include "simulation/model/link.h"

#include <gtest/gtest.h>

#include "simulation/model/route.h"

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

TEST(SimulatedLinkTest, ATokenBucketPassesOneBurstAndRefillsWhileTheLinkIsIdle) {
  SimulatedLink link;
  link.SetGoodput(8_Mbps, 0s);
  link.bucket.SetSize(1s);
  EXPECT_EQ(link.TransmitBytes(Bytes(1'000'000), 0s), 250ms);
  EXPECT_EQ(link.TransmitBytes(Bytes(2'000'000), 0s), 2s);
  EXPECT_EQ(link.TransmitBytes(Bytes(1'000'000), 2500ms), 3s);
}

TEST(SimulatedSharedLinkTest, BytesThatArriveLaterLeaveTheLinkFreeUntilThen) {
  SimulatedSharedLink link;
  link.SetGoodput(8_Mbps, 0s);
  EXPECT_EQ(link.TransmitBytes(Bytes(1'000'000), /*arrival_time=*/2s, 0s).end_time, 3s);
  EXPECT_EQ(link.GetBacklogDelay(0s), 0s);
  EXPECT_EQ(link.TransmitBytes(Bytes(1'000'000), 0s, 0s).end_time, 1s);
  EXPECT_EQ(link.TransmitBytes(Bytes(2'000'000), 0s, 0s).end_time, 4s);
  EXPECT_EQ(link.GetBacklogDelay(1s), 3s);
}

TEST(SimulatedSharedLinkTest, TheBacklogOfASlowOriginTakesItsPartOfTheSharedLink) {
  SimulatedLink slow_egress;
  SimulatedLink egress;
  SimulatedLink ingress;
  SimulatedSharedLink link;
  PathMeter meter;
  slow_egress.SetGoodput(4_Mbps, 0s);
  link.SetGoodput(8_Mbps, 0s);
  const auto transmit = [&](SimulatedLink& first_link, Duration now) {
    const Route route{
        .links = {&first_link, &ingress}, .shared_links = {&link}, .media_meter = &meter};
    route.TransmitBytes(Bytes(2'000'000), now);
  };
  transmit(slow_egress, 0s);
  transmit(egress, 2s);
  const Bytes size = meter.ReadDeliveredSize(2s);
  EXPECT_LE(meter.ReadDeliveredSize(3s) - size, Bytes(1'010'000));
}

TEST(SimulatedSharedLinkTest, AMeterCountsTheBacklogAtALowerRate) {
  SimulatedLink egress;
  SimulatedLink ingress;
  SimulatedSharedLink link;
  PathMeter meter;
  link.SetGoodput(8_Mbps, 0s);
  link.AddMeter(meter, /*round_trip=*/0s);
  const Route route{.links = {&egress, &ingress}, .shared_links = {&link}, .media_meter = &meter};
  route.TransmitBytes(Bytes(2'000'000), 0s);
  link.SetGoodput(4_Mbps, 1s);
  EXPECT_NEAR(meter.ReadDeliveredSize(2s).count(), 1'500'000, 5'000);
}

}  // namespace
}  // namespace wavelength
