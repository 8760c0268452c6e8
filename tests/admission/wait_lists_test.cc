#include "admission/ledger/wait_lists.h"

#include <gtest/gtest.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

TEST(WaitListsTest, SumsTheClaimsOfEarlierKindsUntilTheyExpire) {
  using enum WaiterKind;
  WaitLists lists;
  WaitList list;
  lists.AddWaiter(list, 1, kReturningViewer, {10, 1}, 0s);
  lists.AddWaiter(list, 2, kCacheFill, {100, 2}, 0s);
  lists.AddWaiter(list, 3, kUpgrade, {1000, 0}, 0s);
  EXPECT_EQ(list.SumClaimsAhead(kReturningViewer).load, 0);
  EXPECT_EQ(list.SumClaimsAhead(kUpgrade).load, 110);
  EXPECT_EQ(list.SumClaimsAhead(kPlay).load, 1110);
  EXPECT_EQ(list.SumClaimsAhead(kPlay).floor, 3);
  EXPECT_EQ(list.FindFirstReason(), ClosureReason::kReturningViewer);

  lists.AddWaiter(list, 2, kCacheFill, {200, 2}, 1s);
  lists.RemoveWaiter(3);
  EXPECT_EQ(list.SumClaimsAhead(kPlay).load, 210);
  lists.ExpireWaiters(WaitLists::kWaiterLifetime);
  EXPECT_EQ(list.SumClaimsAhead(kPlay).load, 210);
  lists.ExpireWaiters(1s + WaitLists::kWaiterLifetime);
  EXPECT_EQ(list.SumClaimsAhead(kPlay).load, 10);
  lists.ExpireWaiters(WaitLists::kReturningViewerLifetime);
  EXPECT_TRUE(list.empty());
}

TEST(WaitListsTest, PlaysTakeWhatWaitingUpgradesDoNotClaim) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_count = 1});
  const ResourceId egress{network.GetRelay(0)};
  for (int index = 0; index < 10; ++index) network.PlayTitle(index, network.MakeRequest());
  network.RunFor(20s);
  network.SetLimit(egress, network.planner.GetPeakLoad(egress, network.now).ScaleBy(0.62));
  network.RunFor(3s);
  ASSERT_FALSE(network.FindDowngradedStreams().empty());

  network.SetLimit(egress, 300_Mbps);
  ASSERT_EQ(network.planner.GetUsage(egress, network.now).closure, ClosureReason::kUpgrade);
  const size_t former_count = network.log.size();
  for (int second = 0; second < 20; ++second) {
    network.SaturateLinks();
    EXPECT_GT(network.log.size(), former_count);
    network.RunFor(1s);
  }
  EXPECT_TRUE(network.FindDowngradedStreams().empty());
}

TEST(WaitListsTest, PlaysLeaveMeasuredCapacityToWaitingUpgrades) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_count = 1});
  const ResourceId egress{network.GetRelay(0)};
  for (int index = 0; index < 10; ++index) network.PlayTitle(index, network.MakeRequest());
  network.RunFor(20s);
  const Rate former_load = network.planner.GetPeakLoad(egress, network.now);
  network.SetLimit(egress, former_load.ScaleBy(0.62));
  network.RunFor(3s);
  ASSERT_FALSE(network.FindDowngradedStreams().empty());

  NodeDescription& relay = network.nodes[egress.node];
  relay.egress.limit = 10_Gbps;
  relay.egress.measured = former_load * 2;
  network.planner.SetNode(egress.node, relay, network.now);
  for (int second = 0; second < 20; ++second) {
    network.SaturateLinks();
    network.RunFor(1s);
  }
  EXPECT_TRUE(network.FindDowngradedStreams().empty());
}

}  // namespace
}  // namespace wavelength
