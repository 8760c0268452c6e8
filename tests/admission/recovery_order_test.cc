#include <gtest/gtest.h>

#include "catalog/catalog_file.h"
#include "tests/admission/test_network.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

TEST(RecoveryOrderTest, DowngradedViewersPrecedePlaysThatAcceptALowerRendition) {
  TestNetwork network({.admission = {.max_initial_rendition = 3, .max_cache_fraction = 0},
                       .origin_count = 1,
                       .origin_egress = 200_Mbps});
  ReachFullLoad(network);
  const std::vector<StreamId> best_ids =
      network.FindStreams([](const StreamSummary& summary) { return summary.rendition == 0; });
  const auto count_downgraded = [&] {
    return std::ranges::count_if(
        best_ids, [&](StreamId id) { return network.planner.SummarizeStream(id).rendition > 0; });
  };
  network.SetLimit({0}, 125_Mbps);
  network.RunFor(8s);
  ASSERT_GT(count_downgraded(), 10);
  network.SetLimit({0}, 210_Mbps);
  for (int second = 0; second < 60; ++second) {
    network.SaturateLinks();
    network.RunFor(1s);
  }
  EXPECT_EQ(count_downgraded(), 0);
}

TEST(RecoveryOrderTest, ADowngradedViewerClosesEachLinkThatItWaitsFor) {
  TestNetwork network({.admission = {.max_cache_fraction = 0},
                       .origin_count = 1,
                       .relay_count = 1,
                       .origin_egress = 200_Mbps});
  ReachFullLoad(network);
  network.SetLimit({0}, 125_Mbps);
  network.RunFor(1s);
  network.SetLimit({network.GetRelay(0), ResourceKind::kIngress}, 80_Mbps);
  network.RunFor(5s);
  EXPECT_EQ(network.planner.GetUsage({0}, network.now).closure, ClosureReason::kUpgrade);
}

TEST(RecoveryOrderTest, AParkedStreamAsksForAProbeAboveWhatOtherShardsMayUse) {
  TestNetwork network({});
  const ResourceId link = network.AddSharedLink(280_Mbps);
  network.PlayTitle(0, network.MakeRequest());
  network.RunFor(5s);
  network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(1), network.now));
  network.ConfirmOutcome(network.planner.ParkStream(1, network.now));
  network.links[0].budget = {.measured = 35_Mbps, .limit = 280_Mbps, .withheld = 35_Mbps};
  network.planner.SetSharedLink(0, network.links[0], network.now);
  ASSERT_TRUE(std::holds_alternative<StreamChange>(network.planner.ContinueStream(
      network.planner.EstimateProgress(1, network.now), std::nullopt, network.now)));
  ASSERT_FALSE(network.planner.FitsWithHolds(1, network.now));
  network.planner.AbortChange(1, network.now);
  EXPECT_GT(network.planner.GetDemand(link, network.now), 35_Mbps);
}

TEST(RecoveryOrderTest, ASeekLeavesAnOriginWhoseRateOtherShardsMayUse) {
  TestNetwork network({});
  network.PlayTitle(0, network.MakeRequest());
  network.RunFor(30s);
  const NodeIndex origin = network.planner.SummarizeStream(1).path->origin;
  network.nodes[origin].egress.withheld = network.nodes[origin].egress.measured;
  network.planner.SetNode(origin, network.nodes[origin], network.now);
  ASSERT_TRUE(std::holds_alternative<StreamChange>(network.planner.SeekStream(1, 0s, network.now)));
  EXPECT_TRUE(network.planner.FitsWithHolds(1, network.now));
}

TEST(DrainTest, MovesViewersWhoseBuffersNeverHoldTheFailoverGuardTime) {
  const FrameIndex frames = MakeConstantRateFrames(300s, 2_Mbps);
  const PrecomputedTitle title = PrecomputeTitle({.id = "film"}, {&frames, 1}).value();
  TestNetwork network({}, LoadTitlesInMemory({&title, 1}));
  network.PlayTitle(0, network.MakeRequest(0s, 1_MiB));
  network.RunFor(15s);
  const NodeIndex relay = network.planner.SummarizeStream(1).path->relay;
  network.SetAvailability(relay, NodeAvailability::kDraining);
  network.RunFor(2s);
  EXPECT_NE(network.planner.SummarizeStream(1).path->relay, relay);
}

}  // namespace
}  // namespace wavelength
