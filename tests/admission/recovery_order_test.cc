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
