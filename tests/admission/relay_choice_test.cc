#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// Returns the relay of the new stream, or nothing if the play is refused.
std::optional<NodeIndex> PlayThroughRelay(TestNetwork& network, NodeIndex preferred_relay,
                                          size_t title_index = 0) {
  pb::StreamRequest request = network.MakeRequest();
  request.set_region("region-0");
  network.now += 20ms;
  const PlanOutcome outcome = network.ConfirmOutcome(network.planner.AdmitStream(
      ++network.last_id, network.titles[title_index], request, 0s, network.now, /*viewer_key=*/0,
      /*queues_for_probe=*/false, preferred_relay));
  if (std::holds_alternative<Refusal>(outcome)) return std::nullopt;
  return network.planner.SummarizeStream(network.last_id).path->relay;
}

TEST(RelayChoiceTest, PlayAndSeekStayOnThePreferredRelay) {
  TestNetwork network({.relay_count = 12});
  for (int i = 0; i < 100; ++i) {
    const NodeIndex relay = network.GetRelay(network.random.DrawIndex(3));
    ASSERT_EQ(PlayThroughRelay(network, relay), relay);
    network.ConfirmOutcome(network.planner.SeekStream(network.last_id, 60s, network.now));
    EXPECT_EQ(network.planner.SummarizeStream(network.last_id).path->relay, relay);
  }
}

TEST(RelayChoiceTest, RedirectsFromAnUnfitRelay) {
  TestNetwork network(
      {.admission = {.min_streams_for_cpu_limit = 0}, .relay_count = 14, .region_count = 2});
  network.SetAvailability(network.GetRelay(0), NodeAvailability::kDown);
  network.SetAvailability(network.GetRelay(2), NodeAvailability::kDraining);
  network.planner.RecordCpuLoad(network.GetRelay(4), 1, network.now);
  network.planner.CloseLink({network.GetRelay(6)}, network.now, ClosureReason::kLateDelivery);
  network.SetLimit({network.GetRelay(8)}, 500_kbps);
  for (const NodeIndex unfit_relay :
       {network.GetRelay(0), network.GetRelay(1), network.GetRelay(2), network.GetRelay(4),
        network.GetRelay(6), network.GetRelay(8), NodeIndex{0}, NodeIndex{1'000'000}}) {
    const auto relay = PlayThroughRelay(network, unfit_relay);
    EXPECT_TRUE(relay == network.GetRelay(10) || relay == network.GetRelay(12)) << unfit_relay;
  }
}

TEST(RelayChoiceTest, CallsToOneRelayDoNotFillItBesideIdleRelays) {
  TestNetwork network({.relay_count = 12, .relay_egress = 200_Mbps});
  const NodeIndex relay = network.GetRelay(0);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(PlayThroughRelay(network, relay));
  const int64_t reserved_rate = network.planner.GetUsage({relay}, network.now).reserved;
  EXPECT_LT(Rate(reserved_rate), 140_Mbps);
  EXPECT_GT(network.FindStreamsOn(relay).size(), 200 / 12);
}

TEST(RelayChoiceTest, ClosedRelaysWithTheFewestBackupsCauseNoRefusal) {
  TestNetwork network({.admission = {.min_streams_for_cpu_limit = 0}, .relay_count = 12});
  for (int i = 0; i < 200; ++i) {
    for (NodeIndex index = 0; index < 8; ++index) {
      network.planner.RecordCpuLoad(network.GetRelay(index), 1, network.now);
    }
    ASSERT_GE(PlayThroughRelay(network, network.GetRelay(i % 12)), network.GetRelay(8));
  }
}

TEST(RelayChoiceTest, FindsTheOnlyRelaysThatFitBehindEmptierOnes) {
  TestNetwork network({.relay_count = 20});
  for (NodeIndex index = 2; index < 20; ++index)
    network.SetLimit({network.GetRelay(index)}, 100_kbps);
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(PlayThroughRelay(network, network.GetRelay(5)));
}

TEST(RelayChoiceTest, RegionWithoutARelayRefusesEveryCall) {
  TestNetwork network({});
  ASSERT_TRUE(PlayThroughRelay(network, network.GetRelay(0)));
  const StreamId id = network.last_id;
  network.RunFor(5s);
  for (NodeIndex index = 0; index < 3; ++index) {
    network.SetAvailability(network.GetRelay(index), NodeAvailability::kDown);
  }
  Planner& planner = network.planner;
  const StreamProgress progress = planner.EstimateProgress(id, network.now);
  for (const PlanOutcome& outcome :
       {network.PlayTitle(0, network.MakeRequest()), planner.SeekStream(id, 60s, network.now),
        planner.ContinueStream(progress, network.GetRelay(0), network.now)}) {
    EXPECT_EQ(std::get<Refusal>(outcome).reason, RefusalReason::kNodeUnavailable);
  }
  network.SetAvailability(network.GetRelay(1), NodeAvailability::kUp);
  EXPECT_TRUE(std::holds_alternative<StreamChange>(
      planner.ContinueStream(progress, network.GetRelay(0), network.now)));
}

}  // namespace
}  // namespace wavelength
