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
    if (network.planner.SummarizeStream(id).is_cache_fill) continue;
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now));
  }
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  network.RunFor(2s);  // Its fills end once no stream has them as a backup.
  EXPECT_THAT(network.FindStreamsOn(relay), IsEmpty());
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST(CacheTest, DoesNotChangeACachedStreamWhileNoBackupRelayHasCapacity) {
  TestNetwork network({.relay_count = 2, .origin_egress = 100_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(10s);
  network.PlayTitle(0, network.MakeRequest());
  const StreamId id = network.last_id;
  const StreamPath path = *network.planner.SummarizeStream(id).path;
  network.SetAvailability(*path.backup_relay, NodeAvailability::kDown);
  network.RunFor(2s);
  network.SetLimit({*path.backup_relay, ResourceKind::kEgress}, 100_kbps);
  network.SetAvailability(*path.backup_relay, NodeAvailability::kUp);
  network.RunFor(2s);

  const StreamPath unprotected_path = *network.planner.SummarizeStream(id).path;
  network.SetLimit({unprotected_path.origin, ResourceKind::kEgress}, Rate());
  network.RunFor(2s);
  EXPECT_EQ(network.planner.SummarizeStream(id).path, unprotected_path);
}

TEST(CacheTest, CountsTheRetriesOfARefusedViewerOnce) {
  for (const bool is_same_viewer : {true, false}) {
    TestNetwork network({.origin_egress = 20_Mbps, .relay_egress = 1_Mbps});
    for (StreamId id = 1; id <= 30; ++id) {
      ASSERT_TRUE(GetRefusalReason(network.planner.AdmitStream(
          id, network.titles[0], network.MakeRequest(), 0s, network.now, is_same_viewer ? 1 : id)));
      network.RunFor(200ms);
    }
    EXPECT_EQ(FindFills(network).empty(), is_same_viewer);
  }
}

TEST(CacheTest, StartsEverySeekOfAnUnpinnedPremierePromptly) {
  const TitleList titles =
      GenerateTitles({.title_count = 1, .min_duration = 45min, .max_duration = 45min}).value();
  TestNetwork network(
      {.relay_count = 20, .origin_egress = 200_Mbps, .relay_egress = 1_Gbps, .relay_buffer = 4_GiB},
      titles);
  std::vector<StreamId> viewers;
  for (int step = 1; step <= 300; ++step) {
    for (int i = 0; i < 10; ++i) {
      const PlanOutcome outcome = network.PlayTitle(0, network.MakeRequest());
      if (!GetRefusalReason(outcome)) viewers.push_back(network.last_id);
    }
    network.RunFor(100ms);
    // Each viewer seeks eight times an hour.
    if (network.random.DrawIndex(1h / 100ms / 8) >= viewers.size()) continue;
    const StreamId id = viewers[network.random.DrawIndex(viewers.size())];
    const Duration position = FromSeconds(network.random.DrawUniform(0, 2400));
    network.ConfirmOutcome(network.planner.SeekStream(id, position, network.now));
    ASSERT_LT(network.planner.SummarizeStream(id).startup_delay, 1s) << "in step " << step;
  }
  EXPECT_GT(viewers.size(), 2000);
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
}

TEST(CacheTest, ContinuesAnAcceleratedFillFromItsPlannedPosition) {
  TestNetwork network({.origin_egress = 300_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(100ms);
  const auto first_records = network.log;
  network.now += 2s;
  const std::vector<StreamChange> changes = network.planner.RunMaintenance(network.now);
  ASSERT_EQ(changes.size(), 2);
  for (const StreamChange& change : changes) {
    network.ConfirmOutcome(change);
    const Rate former_rate(first_records.at(change.stream_id).fill_rate_bps());
    const Rate rate(network.log.at(change.stream_id).fetch_floor_bps());
    EXPECT_GT(rate, former_rate);
    pb::StreamPlan plan;
    network.planner.WritePlan(change, plan);
    EXPECT_EQ(plan.clock_mode(), pb::CLOCK_UNCHANGED);
    const pb::Polyline& fetch = plan.fetch_schedule();
    EXPECT_THAT(fetch.offset(),
                testing::ElementsAre((former_rate * 2s).count(), plan.end_offset()));
    EXPECT_EQ(Duration(fetch.time_us(1)), 2s + Bytes(fetch.offset(1) - fetch.offset(0)) / rate);
  }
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

TEST(CacheTest, ReservesTheOriginForALateFillAndItsViewersUntilItsRelayReportsTheBytes) {
  TestNetwork network({});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2s);
  network.PlayTitle(0, network.MakeRequest(0s));
  ASSERT_NE(network.log.at(1).cache_fill_id(), 0);
  const auto run_with_fills_at = [&](Bytes offset, Duration duration) {
    for (; duration > 0s; duration -= 500ms) {
      for (const StreamId id : FindFills(network)) {
        network.planner.RecordFillProgress(id, offset, network.now);
      }
      network.RunFor(500ms);
    }
  };
  run_with_fills_at(1_KiB, 3min);
  EXPECT_TRUE(network.log.at(1).has_fetch_schedule());
  network.PlayTitle(0, network.MakeRequest(100s));
  EXPECT_TRUE(network.log.at(2).has_fetch_schedule());
  for (const StreamId id : FindFills(network)) EXPECT_GT(network.log.at(id).fetch_floor_bps(), 0);

  run_with_fills_at(1_GiB, 5s);
  EXPECT_NE(network.log.at(2).cache_fill_id(), 0);
  for (const StreamId id : FindFills(network)) EXPECT_EQ(network.log.at(id).fetch_floor_bps(), 0);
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

TEST(CacheTest, FillsThatWaitForOtherFillsDoNotCloseTheOriginsToViewers) {
  TestNetwork network({.relay_count = 20, .origin_egress = 20_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2s);
  const PlanOutcome outcome = network.PlayTitle(1, network.MakeRequest());
  const auto* refusal = std::get_if<Refusal>(&outcome);
  EXPECT_THAT(refusal ? refusal->detail : "", testing::Not(testing::HasSubstr("cache_fill")));
}

}  // namespace
}  // namespace wavelength
