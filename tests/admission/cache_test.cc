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
    network.Play(0, network.MakeRequest());
    network.RunFor(100ms);
  }
  EXPECT_GE(network.log.size() - FindFills(network).size(), 10 * (3 * 30 / 2));
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());

  const NodeIndex relay = network.GetRelay(0);
  network.SetAvailability(relay, NodeAvailability::kDown);
  network.RunFor(200ms);
  for (const StreamId id : network.FindStreamsOn(relay)) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    network.Confirm(network.planner.Continue(progress, relay, network.now));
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
  network.Play(0, network.MakeRequest(100s));
  for (NodeIndex origin = 0; origin < 3; ++origin) {
    EXPECT_EQ(network.planner.GetUsage({origin}, network.now).reserved, 0);
  }

  network.planner.SetTitlePinned(network.titles[0], false);
  network.RunFor(3min);
  EXPECT_EQ(FindFills(network).size(), 2 * 2);
  network.Confirm(network.planner.End(network.last_id, pb::CAUSE_STOP, network.now));
  network.RunFor(3min);
  EXPECT_THAT(network.log, IsEmpty());
}

TEST(CacheTest, ReservesTheOriginForAStreamAheadOfTheFill) {
  TestNetwork network({});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2s);
  network.Play(0, network.MakeRequest(0s));
  network.Play(0, network.MakeRequest(250s));
  EXPECT_NE(network.log.at(1).cache_fill_id(), 0);
  EXPECT_TRUE(network.log.at(2).has_fetch_schedule());
  network.RunFor(30s);
  EXPECT_NE(network.log.at(2).cache_fill_id(), 0);
}

TEST(CacheTest, ServesSeeksAheadOfTheFillWhileTheOriginsAdmitNobody) {
  TestNetwork network({.origin_egress = 60_Mbps, .relay_egress = 1500_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2s);
  constexpr StreamId kCachedCount = 20;
  for (StreamId id = 1; id <= kCachedCount; ++id) network.Play(0, network.MakeRequest(0s));
  network.Saturate();
  for (StreamId id = 1; id <= kCachedCount; ++id) {
    ASSERT_NE(network.log.at(id).cache_fill_id(), 0);
    const PlanOutcome outcome = network.planner.Seek(id, 280s, network.now);
    ASSERT_EQ(GetRefusalReason(outcome), std::nullopt);
    network.Confirm(outcome);
    EXPECT_TRUE(network.log.at(id).has_fetch_schedule());
  }
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

}  // namespace
}  // namespace wavelength
