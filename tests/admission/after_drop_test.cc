// The background changes that follow a capacity drop: backups and upgrades.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

void PlayStreams(TestNetwork& network, int count) {
  for (int index = 0; index < count; ++index) {
    ASSERT_FALSE(GetRefusalReason(network.PlayTitle(index % 12, network.MakeRequest())));
    network.RunFor(500ms);
  }
}

TEST(AfterDropTest, BackupsLeaveADroppedLinkForNodesWithCapacity) {
  const ResourceId links[] = {
      {0, ResourceKind::kEgress}, {3, ResourceKind::kEgress}, {3, ResourceKind::kIngress}};
  for (const ResourceId link : links) {
    TestNetwork network({.admission = {.max_cache_fraction = 0}});
    PlayStreams(network, 30);
    network.SetLimit(link, 5_Mbps);
    network.RunFor(10s);
    EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
    EXPECT_THAT(network.FindStreams([](const auto& summary) { return !summary.is_protected; }),
                testing::IsEmpty());
  }
}

TEST(AfterDropTest, EveryViewerResumesIfAPartialRecoveryCarriesAllFloors) {
  constexpr ResourceId kLink{0, ResourceKind::kEgress};
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_count = 1});
  PlayStreams(network, 30);
  const Rate floor_sum(network.planner.GetUsage(kLink, network.now).floor_sum);
  network.SetLimit(kLink, 50_kbps);
  network.RunFor(15s);
  network.SetLimit(kLink, floor_sum * 2);
  for (int second = 0; second < 60; ++second) {
    network.RunFor(1s);
    for (const StreamId id : network.FindStreamsInState(pb::STREAM_SUSPENDED)) {
      network.ConfirmOutcome(network.planner.ContinueStream(
          network.planner.EstimateProgress(id, network.now), {}, network.now));
    }
  }
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), testing::IsEmpty());
}

TEST(AfterDropTest, StreamKeepsItsBackupIfNoOtherNodeHasCapacity) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_count = 2});
  PlayStreams(network, 30);
  const std::vector<StreamId> ids = network.FindStreamsOn(network.GetRelay(0));
  ASSERT_FALSE(ids.empty());
  network.SetLimit({network.GetRelay(1)}, 20_Mbps);
  network.RunFor(10s);
  for (const StreamId id : ids) EXPECT_TRUE(network.planner.SummarizeStream(id).is_protected);
  const size_t change_count = network.history.size();
  network.RunFor(3s);
  EXPECT_EQ(network.history.size(), change_count);
}

// A known bug: the floors of all streams exceed the only link that remains.
TEST(AfterDropTest, NoFailoverIsRefusedAfterADeepDropOfTheOnlyBackup) {
  TestNetwork network(
      {.admission = {.max_cache_fraction = 0}, .relay_count = 2, .relay_egress = 100_Mbps});
  ReachFullLoad(network);
  constexpr Rate kLimit = 10_Mbps;
  network.SetLimit({network.GetRelay(1)}, kLimit);
  network.RunFor(10s);
  const NodeIndex relay = network.GetRelay(0);
  ASSERT_GT(network.planner.GetUsage({relay}, network.now).floor_sum, kLimit.count());
  network.SetAvailability(relay, NodeAvailability::kDown);
  int refusal_count = 0;
  for (const StreamId id : network.FindStreamsOn(relay)) {
    const PlanOutcome outcome = network.ConfirmOutcome(network.planner.ContinueStream(
        network.planner.EstimateProgress(id, network.now), relay, network.now));
    refusal_count += GetRefusalReason(outcome) ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

TEST(AfterDropTest, ViewerGetsAnIntermediateRenditionUntilItsBestFits) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_count = 1});
  ASSERT_FALSE(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(0s, 16_MiB))));
  const RenditionLadder ladder = network.titles[0]->title->renditions();
  const int lowest = static_cast<int>(ladder.size()) - 1;
  const auto run_with_limit = [&](Rate limit) {
    network.SetLimit({network.GetRelay(0)}, limit);
    network.RunFor(22s);
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
    return network.planner.SummarizeStream(network.last_id).rendition;
  };
  network.RunFor(20s);
  ASSERT_EQ(run_with_limit(ladder[lowest].mean_rate().ScaleBy(1.3)), lowest);
  int rendition = lowest;
  for (Rate limit = ladder[0].mean_rate().ScaleBy(0.8); rendition == lowest; limit += 300_kbps) {
    ASSERT_LT(limit, ladder[0].mean_rate() * 2);
    rendition = run_with_limit(limit);
  }
  EXPECT_GT(rendition, 0);
  EXPECT_EQ(run_with_limit(1_Gbps), 0);
}

}  // namespace
}  // namespace wavelength
