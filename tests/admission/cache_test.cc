#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

std::vector<StreamId> FindFills(const TestNetwork& network) {
  return network.FindStreams([](const StreamSummary& summary) { return summary.is_cache_fill; });
}

TEST(CacheTest, CarriesAPremiereFarBeyondItsOriginsAndThroughARelayFailure) {
  TestNetwork network({.relay_count = 4, .origin_egress = 30_Mbps, .relay_egress = 1500_Mbps});
  for (int i = 0; i < 600; ++i) {
    network.PlayTitle(0, network.MakeRequest());
    network.RunFor(100ms);
  }
  EXPECT_GE(network.log.size() - FindFills(network).size(), 10 * (3 * 30 / 2));
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());

  const NodeIndex relay = network.GetRelay(0);
  network.SetAvailability(relay, NodeAvailability::kDown);
  network.RunFor(200ms);
  for (const StreamId id : network.FindStreamsOn(relay)) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now));
  }
  EXPECT_THAT(network.FindStreamsOn(relay), IsEmpty());
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST(CacheTest, PreloadsAPinnedTitleAndEvictsOnlyUnusedCopies) {
  TestNetwork network({});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(3min);
  EXPECT_EQ(FindFills(network).size(), 3 * 2);
  network.PlayTitle(0, network.MakeRequest(100s));
  for (NodeIndex origin = 0; origin < 3; ++origin) {
    EXPECT_EQ(network.planner.GetUsage({origin}, network.now).reserved, 0);
  }

  network.planner.SetTitlePinned(network.titles[0], false);
  network.RunFor(3min);
  EXPECT_EQ(FindFills(network).size(), 2 * 2);
  network.ConfirmOutcome(network.planner.EndStream(network.last_id, pb::CAUSE_STOP, network.now));
  network.RunFor(3min);
  EXPECT_THAT(network.log, IsEmpty());
}

TEST(CacheTest, EvictsAPopularTitleTwoMinutesAfterItsLastRequestAndViewer) {
  TestNetwork network({.origin_egress = 30_Mbps});
  for (int i = 0; i < 200; ++i) network.PlayTitle(0, network.MakeRequest());
  network.RunFor(1s);
  ASSERT_FALSE(FindFills(network).empty());
  for (const StreamId id :
       network.FindStreams([](const StreamSummary& summary) { return !summary.is_cache_fill; })) {
    network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  network.RunFor(121s);
  EXPECT_THAT(network.log, IsEmpty());
}

TEST(CacheTest, ReservesTheOriginForAStreamAheadOfTheFill) {
  TestNetwork network({});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2s);
  network.PlayTitle(0, network.MakeRequest(0s));
  network.PlayTitle(0, network.MakeRequest(250s));
  EXPECT_NE(network.log.at(1).cache_fill_id(), 0);
  EXPECT_TRUE(network.log.at(2).has_fetch_schedule());
  network.RunFor(30s);
  EXPECT_NE(network.log.at(2).cache_fill_id(), 0);
}

TEST(CacheTest, StartsEverySeekAheadOfTheFillWithinItsStatedDelayAndKeepsTheSpare) {
  TestNetwork network({.origin_egress = 60_Mbps, .relay_egress = 1500_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2s);
  constexpr StreamId kCachedCount = 200;
  for (StreamId id = 1; id <= kCachedCount; ++id) network.PlayTitle(0, network.MakeRequest(0s));
  network.SaturateLinks();
  std::map<StreamId, LedgerTime> deadlines;
  for (StreamId id = 1; id <= kCachedCount; ++id) {
    ASSERT_NE(network.log.at(id).cache_fill_id(), 0);
    ASSERT_EQ(
        GetRefusalReason(network.ConfirmOutcome(network.planner.SeekStream(id, 280s, network.now))),
        std::nullopt);
    const StreamSummary summary = network.planner.SummarizeStream(id);
    if (summary.state == pb::STREAM_PAUSED) deadlines[id] = network.now + summary.startup_delay;
  }
  ASSERT_FALSE(deadlines.empty());
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());

  while (!deadlines.empty()) {
    network.RunFor(2s);
    std::erase_if(deadlines, [&](const auto& entry) {
      const StreamProgress progress = network.planner.EstimateProgress(entry.first, network.now);
      return !GetRefusalReason(network.ConfirmOutcome(
          network.planner.ContinueStream(progress, std::nullopt, network.now)));
    });
    for (const auto& [id, deadline] : deadlines) ASSERT_LT(network.now, deadline);
  }
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
  EXPECT_THAT(
      network.FindStreams([](const StreamSummary& summary) { return !summary.is_protected; }),
      IsEmpty());
}

TEST(CacheTest, KeepsTheOriginFloorOfAStreamThatIsPausedAheadOfTheFill) {
  TestNetwork network({});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(1s);
  network.PlayTitle(0, network.MakeRequest(280s));
  network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(1), network.now));
  network.RunFor(3s);
  EXPECT_GT(network.log.at(1).fetch_floor_bps(), 0);
  network.RunFor(30s);
  EXPECT_EQ(network.log.at(1).fetch_floor_bps(), 0);
}

}  // namespace
}  // namespace wavelength
