// Other shards yield only on the link whose capacity a backup or a cache fill lacks.
#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

bool HasWaitingStreamsOnAnOrigin(TestNetwork& network) {
  return network.planner.HasWaitingStreams({0}, network.now) ||
         network.planner.HasWaitingStreams({1}, network.now);
}

TEST(ShareRequestTest, BackupThatASharedLinkExcludesRequestsNoOrigin) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_count = 2});
  const ResourceId link = network.AddSharedLink(1_Gbps, /*origins=*/{1});
  for (int index = 0; index < 20; ++index) network.PlayTitle(0, network.MakeRequest());
  network.SetAvailability(1, NodeAvailability::kDown);
  network.RunFor(10s);
  network.SetLimit(link, 5_Mbps);
  network.SetAvailability(1, NodeAvailability::kUp);
  network.RunFor(5s);
  ASSERT_GT(network.planner.GetUsage({0}, network.now).unprotected_count, 0);
  EXPECT_FALSE(HasWaitingStreamsOnAnOrigin(network));
}

TEST(ShareRequestTest, UpgradeThatAwaitsOnlyAProofRequestsNoOrigin) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_count = 1});
  for (int index = 0; index < 10; ++index) network.PlayTitle(0, network.MakeRequest());
  network.SetLimit({0}, 10_Mbps);
  network.RunFor(5s);
  network.nodes[0].egress = {.measured = 10_Mbps, .limit = 1_Gbps};
  network.planner.SetNode(0, network.nodes[0], network.now);
  network.RunFor(25s);
  ASSERT_EQ(network.planner.GetUsage({0}, network.now).closure, ClosureReason::kUpgrade);
  EXPECT_FALSE(network.planner.HasWaitingStreams({0}, network.now));
}

TEST(ShareRequestTest, PlayAwaitsAShareThatIsInTransitBetweenShards) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_count = 1});
  network.SetLimit({0}, 100_kbps);
  OtherShardsState others{.measured = 800_Mbps, .limit = 800_Mbps};
  const auto try_play = [&] {
    network.planner.SetOtherShards({0}, others, network.now + 1s);
    return GetRefusalReason(network.PlayTitle(0, network.MakeRequest()));
  };
  EXPECT_EQ(try_play(), RefusalReason::kNoCapacity);
  others.limit_in_transit = 199_Mbps;
  EXPECT_EQ(try_play(), RefusalReason::kUnmeasured);
  EXPECT_TRUE(network.planner.RequestsSpare({0}, network.now));
}

TEST(ShareRequestTest, BackupThatARegionsLinkExcludesClosesNoOtherRegion) {
  TestNetwork network({.admission = {.max_cache_fraction = 0},
                       .origin_count = 2,
                       .relay_count = 2,
                       .region_count = 2});
  const ResourceId link = network.AddSharedLink(1_Gbps, /*origins=*/{1}, {network.GetRelay(0)});
  const auto try_play = [&](const char* region) {
    pb::StreamRequest request = network.MakeRequest();
    request.set_region(region);
    return !GetRefusalReason(network.PlayTitle(0, request));
  };
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(try_play("region-0"));
  network.SetAvailability(1, NodeAvailability::kDown);
  network.RunFor(10s);
  network.SetLimit(link, 5_Mbps);
  network.SetAvailability(1, NodeAvailability::kUp);
  network.RunFor(5s);
  ASSERT_GT(network.planner.GetUsage({0}, network.now).unprotected_count, 0);
  EXPECT_TRUE(try_play("region-1"));
  EXPECT_FALSE(try_play("region-0"));
}

TEST(ShareRequestTest, FillWithoutABackupRequestsTheOriginThatLacksCapacity) {
  TestNetwork network({.origin_count = 2, .origin_egress = 100_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(1s);
  network.SetAvailability(1, NodeAvailability::kDown);
  network.RunFor(2s);
  network.SetLimit({1}, 20_Mbps);
  network.SetAvailability(1, NodeAvailability::kUp);
  network.RunFor(3s);
  EXPECT_TRUE(network.planner.HasWaitingStreams({1}, network.now));
  EXPECT_FALSE(network.planner.HasWaitingStreams({0}, network.now));
}

TEST(ShareRequestTest, FillThatASharedLinkExcludesRequestsNoOrigin) {
  TestNetwork network({.origin_count = 2, .relay_count = 6});
  const ResourceId link = network.AddSharedLink(40_Mbps);
  bool is_link_requested = false;
  for (int index = 0; index < 300; ++index) {
    network.PlayTitle(0, network.MakeRequest());
    network.RunFor(100ms);
    is_link_requested |= network.planner.HasWaitingStreams(link, network.now);
    ASSERT_FALSE(HasWaitingStreamsOnAnOrigin(network));
  }
  EXPECT_TRUE(is_link_requested);
}

TEST(ShareRequestTest, FillThatARegionsLinkExcludesClosesNoOtherRegion) {
  for (const Rate limit : {40_Mbps, 60_Mbps, 80_Mbps}) {
    TestNetwork network({.origin_count = 2, .relay_count = 6, .region_count = 2});
    network.AddSharedLink(limit, /*origins=*/{0, 1},
                          {network.GetRelay(0), network.GetRelay(2), network.GetRelay(4)});
    int refused_count = 0;
    for (int index = 0; index < 300; ++index) {
      pb::StreamRequest request = network.MakeRequest();
      request.set_region("region-0");
      network.PlayTitle(0, request);
      network.RunFor(100ms);
      request.set_region("region-1");
      if (index % 30 == 29 && GetRefusalReason(network.PlayTitle(1, request))) ++refused_count;
    }
    EXPECT_EQ(refused_count, 0) << "limit_bps is " << limit.count();
  }
}

}  // namespace
}  // namespace wavelength
