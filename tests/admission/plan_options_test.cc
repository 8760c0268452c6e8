#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

constexpr ResourceId kOrigin{0, ResourceKind::kEgress};
const TestNetworkOptions kOneOrigin{
    .admission = {.max_cache_fraction = 0}, .origin_count = 1, .origin_egress = 100_Mbps};

TEST(PlanOptionsTest, EachChangeOfADropNamesItsOptionAndTheLink) {
  TestNetwork network(kOneOrigin);
  ReachFullLoad(network);
  network.history.clear();
  network.SetLimit(kOrigin, 10_Mbps);
  network.RunBackgroundChanges();
  std::set<std::string_view> names;
  for (const StreamChange& change : network.history) {
    EXPECT_EQ(change.resource, kOrigin);
    names.insert(change.plan_option);
  }
  EXPECT_TRUE(names.contains("suspend") && names.contains("release_floor") && !names.contains(""));
}

TEST(PlanOptionsTest, SeeksTakeLaterOptionsAsTheLinkFills) {
  TestNetwork network(kOneOrigin);
  ReachFullLoad(network);
  std::set<std::string_view> names;
  for (const StreamId id : network.FindStreamsInState(pb::STREAM_ADMITTED)) {
    const PlanOutcome outcome =
        network.ConfirmOutcome(network.planner.SeekStream(id, 200s, network.now));
    const auto& change = std::get<StreamChange>(outcome);
    names.insert(change.plan_option);
    const bool is_lowered = network.planner.SummarizeStream(id).rendition > 0;
    EXPECT_EQ(change.resource, is_lowered ? std::optional<ResourceId>(kOrigin) : std::nullopt);
  }
  EXPECT_TRUE(names.contains("same_rendition") && names.contains("lower_rendition"));
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST(PlanOptionsTest, ADropSuspendsAStreamWhoseViewerHasNotConnected) {
  TestNetwork network(kOneOrigin);
  network.PlayTitle(0, network.MakeRequest());
  network.SetLimit(kOrigin, 1_kbps);
  ASSERT_EQ(network.planner.SelectStreamsToReplan(network.now).size(), 1);
  const std::array reports{network.planner.EstimateProgress(1, network.now)};
  ASSERT_EQ(network.planner.ReplanStreams(reports, network.now).size(), 1);
  EXPECT_EQ(network.planner.SummarizeStream(1).state, pb::STREAM_SUSPENDED);
}

TEST(PlanOptionsTest, ADropSuspendsAMovedStreamWhoseViewerHasNotReconnected) {
  TestNetwork network({.relay_count = 2});
  network.PlayTitle(0, network.MakeRequest());
  network.RunFor(5s);
  const auto get_egress = [&] {
    return ResourceId{network.planner.SummarizeStream(1).path.value().relay, ResourceKind::kEgress};
  };
  const ResourceId former_egress = get_egress();
  network.SetLimit(former_egress, 1_kbps);
  network.RunBackgroundChanges();
  ASSERT_NE(get_egress(), former_egress);

  network.now += 5ms;
  network.SetLimit(get_egress(), 1_kbps);
  ASSERT_EQ(network.planner.SelectStreamsToReplan(network.now).size(), 1);
  const std::array reports{network.planner.EstimateProgress(1, network.now)};
  ASSERT_EQ(network.planner.ReplanStreams(reports, network.now).size(), 1);
  EXPECT_EQ(network.planner.SummarizeStream(1).state, pb::STREAM_SUSPENDED);
}

TEST(PlanOptionsTest, AStreamIsSuspendedIfOnlyItsFailedOriginCouldCarryItsFloor) {
  TestNetwork network({.origin_count = 2});
  network.PlayTitle(0, network.MakeRequest());
  const StreamPath path = network.planner.SummarizeStream(1).path.value();
  network.SetLimit({path.backup_origin.value()}, 1_kbps);
  network.SetAvailability(path.origin, NodeAvailability::kDown);
  std::array reports{network.ReportProgress(1)};
  reports[0].is_off_plan = true;
  reports[0].origin = path.backup_origin;
  const std::vector<StreamChange> changes = network.planner.ReplanStreams(reports, network.now);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].resource, ResourceId{*path.backup_origin});
  EXPECT_EQ(network.planner.SummarizeStream(1).state, pb::STREAM_SUSPENDED);
}

TEST(PlanOptionsTest, ADrainWaitsForBufferedVideoAndLeavesAPlayerThatCannotReconnect) {
  for (const bool cannot_reconnect : {false, true}) {
    TestNetwork network({});
    pb::StreamRequest request = network.MakeRequest();
    request.set_cannot_reconnect(cannot_reconnect);
    network.PlayTitle(0, request);
    const NodeIndex relay = network.planner.SummarizeStream(1).path->relay;
    network.SetAvailability(relay, NodeAvailability::kDraining);
    network.RunFor(100ms);
    EXPECT_EQ(network.planner.SummarizeStream(1).path->relay, relay);
    network.RunFor(5s);
    EXPECT_EQ(network.planner.SummarizeStream(1).path->relay == relay, cannot_reconnect);
  }
}

TEST(PlanOptionsTest, TheAgeOfAReportDoesNotDelayTheClockOfANewPlan) {
  TestNetwork network({});
  network.PlayTitle(0, network.MakeRequest());
  network.RunFor(10s);
  std::array reports{network.ReportProgress(1)};
  reports[0].is_off_plan = true;
  reports[0].age = 2 * kStartTolerance;
  const int64_t clock_origin_us = network.log.at(1).clock_origin_us();
  network.now += reports[0].age;
  network.ConfirmOutcome(network.planner.ReplanStreams(reports, network.now).at(0));
  EXPECT_EQ(network.log.at(1).clock_origin_us(), clock_origin_us);
}

TEST(PlanOptionsTest, NoChangeRaisesTheLoadOfASaturatedLink) {
  TestNetwork network({});
  network.planner.StartLedgerWorker();
  const ResourceId link = network.AddSharedLink(10_Gbps);
  network.PlayTitle(0, network.MakeRequest());
  network.links[0].budget->is_saturated = true;
  network.planner.SetSharedLink(0, network.links[0], network.now);
  const Rate former_peak = network.planner.GetPeakLoad(link, network.now);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())),
            RefusalReason::kUnmeasured);
  EXPECT_FALSE(
      GetRefusalReason(network.ConfirmOutcome(network.planner.SeekStream(1, 200s, network.now))));
  EXPECT_LE(network.planner.GetPeakLoad(link, network.now), former_peak);
}

TEST(PlanOptionsTest, AStalledViewerAwaitsTheProbeOfASaturatedLinkInsteadOfALongStartup) {
  int wait_count = 0;
  for (size_t title_index = 0; title_index < GetTestTitles().size(); ++title_index) {
    TestNetwork network({});
    network.AddSharedLink(10_Gbps);
    network.PlayTitle(title_index, network.MakeRequest());
    network.now += 20s;
    StreamProgress progress = network.planner.EstimateProgress(1, network.now);
    progress.is_clock_running = false;
    *progress.clock += network.planner.EstimateBufferedTime(progress, network.now);
    const auto reconnect = [&](bool is_saturated) {
      network.links[0].budget->is_saturated = is_saturated;
      network.planner.SetSharedLink(0, network.links[0], network.now);
      return GetRefusalReason(
          network.ConfirmOutcome(network.planner.ContinueStream(progress, {}, network.now)));
    };
    if (const auto reason = reconnect(/*is_saturated=*/true)) {
      ASSERT_EQ(reason, RefusalReason::kUnmeasured);
      ASSERT_FALSE(reconnect(/*is_saturated=*/false));
      ++wait_count;
    }
    EXPECT_LE(network.planner.SummarizeStream(1).startup_delay, 1450ms) << title_index;
  }
  EXPECT_GT(wait_count, 0);
}

TEST(PlanOptionsTest, AFailoverDuringALongStartupAwaitsNoProbeOfASaturatedLink) {
  int long_startup_count = 0;
  for (size_t title_index = 0; title_index < GetTestTitles().size(); ++title_index) {
    TestNetwork network({});
    Planner& planner = network.planner;
    network.AddSharedLink(10_Gbps);
    network.PlayTitle(title_index, network.MakeRequest());
    network.ConfirmOutcome(planner.PauseStream(network.ReportProgress(1), network.now));
    network.links[0].budget->is_saturated = true;
    planner.SetSharedLink(0, network.links[0], network.now);
    network.ConfirmOutcome(planner.SeekStream(1, 200s, network.now));
    network.now += 100ms;
    StreamProgress progress = planner.EstimateProgress(1, network.now + 200ms);
    progress.clock = planner.SummarizeStream(1).first_frame_time;
    progress.is_clock_running = false;
    const NodeIndex relay = planner.SummarizeStream(1).path->relay;
    if (GetRefusalReason(planner.ContinueStream(progress, relay, network.now))) continue;
    long_startup_count += planner.SummarizeStream(1).startup_delay > 1450ms;
  }
  EXPECT_GT(long_startup_count, 0);
}

}  // namespace
}  // namespace wavelength
