#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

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

TEST(DrainTest, MovesViewersWhoseBuffersNeverHoldTheFailoverGuardTime) {
  TestNetwork network({});
  for (const Bytes size : {512_KiB, 768_KiB, 1_MiB}) {
    for (size_t title = 0; title < network.titles.size(); ++title) {
      network.PlayTitle(title, network.MakeRequest(0s, size));
    }
  }
  network.RunFor(15s);
  const NodeIndex relay = network.GetRelay(0);
  ASSERT_GT(network.FindStreamsOn(relay).size(), 5);
  network.SetAvailability(relay, NodeAvailability::kDraining);
  network.RunFor(20s);
  EXPECT_EQ(network.FindStreamsOn(relay).size(), 0);
}

}  // namespace
}  // namespace wavelength
