#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

constexpr Rate kLinkRate = 300_Mbps;
constexpr ResourceId kOriginLink{0, ResourceKind::kEgress};

void RetrySuspendedStreams(TestNetwork& network, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
    network.RunFor(1s);
    for (const StreamId id : network.FindStreamsInState(pb::STREAM_SUSPENDED)) {
      network.ConfirmOutcome(network.planner.ContinueStream(
          network.planner.EstimateProgress(id, network.now), {}, network.now));
    }
  }
}

void DropOriginLink(TestNetwork& network, Rate limit, Duration queue_delay) {
  NodeDescription& origin = network.nodes[kOriginLink.node];
  origin.egress = {limit, limit, queue_delay};
  network.planner.SetNode(kOriginLink.node, origin, network.now);
  network.RunBackgroundChanges();
}

void SaturateThreeNodes(TestNetwork& network, NodeIndex first_node) {
  for (NodeIndex i = 0; i < 3; ++i) network.SetLimit({first_node + i}, kLinkRate);
  network.SaturateLinks();
}

using RenegotiationTest = PolicyTest;
INSTANTIATE_TEST_SUITE_P(Policies, RenegotiationTest, ListPolicies());

TEST_P(RenegotiationTest, ClearsADropOnEachKindOfLinkInOneBatchAndUpgradesAfterRecovery) {
  for (const ResourceId link :
       {kOriginLink, ResourceId{1, ResourceKind::kIngress}, ResourceId{1, ResourceKind::kEgress}}) {
    TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .relay_count = 1});
    SCOPED_TRACE(FormatResourceName(network.nodes[link.node].name, link.kind));
    network.SetLimit(link, kLinkRate);
    network.SaturateLinks();
    network.RunFor(20s);
    network.SaturateLinks();
    network.RunFor(200ms);

    network.SetLimit(link, kLinkRate * 6 / 10);
    network.RunBackgroundChanges();
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
    EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());

    network.RunFor(5s);
    network.SetLimit(link, kLinkRate);
    network.RunFor(5s);
    EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())),
              RefusalReason::kNoCapacity);
    network.RunFor(30s);
    EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }
}

TEST(DowngradeRollbackTest, KeepsTheQualityRemovalRatioOfSmallClientsWithinItsTarget) {
  TestNetwork network({.origin_count = 1, .relay_count = 1});
  for (int index = 1; index <= 200; ++index) {
    network.PlayTitle(index % network.titles.size(), network.MakeRequest(500ms * index, 512_KiB));
  }
  network.RunFor(30s);
  const auto sum_video_rates = [&] {
    Rate sum;
    for (const StreamId id : network.FindStreamsInState(pb::STREAM_ADMITTED)) {
      const StreamSummary stream = network.planner.SummarizeStream(id);
      sum += stream.title->title->renditions()[stream.rendition].mean_rate();
    }
    return sum;
  };
  const Rate former_rate = sum_video_rates();
  const ResourceId link{network.GetRelay(0), ResourceKind::kEgress};
  constexpr double kExcessFraction = 0.1;
  const Rate peak_load = network.planner.GetPeakLoad(link, network.now);
  network.SetLimit(link, peak_load.ScaleBy(1 - kExcessFraction));
  network.RunBackgroundChanges();
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  EXPECT_LE((1 - sum_video_rates() / former_rate) / kExcessFraction, 1.1);
}

TEST_P(RenegotiationTest, ShortensAStartupAtTheFloorOnceCapacityIsFree) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(20s);
  const std::vector<StreamId> ids = network.FindStreamsInState(pb::STREAM_ADMITTED);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.PauseStream(
        network.planner.EstimateProgress(id, network.now), network.now));
  }
  network.SetLimit(kOriginLink, Rate(network.planner.GetUsage(kOriginLink, network.now).floor_sum));
  network.ConfirmOutcome(network.planner.SeekStream(ids[0], 100s, network.now));
  const auto get_startup_delay = [&] {
    return network.planner.SummarizeStream(ids[0]).startup_delay;
  };
  const auto replan_after = [&](Duration duration) {
    network.RunFor(duration);
    StreamProgress progress = network.planner.EstimateProgress(ids[0], network.now);
    progress.clock = network.planner.SummarizeStream(ids[0]).first_frame_time;
    progress.is_clock_running = false;
    network.ConfirmOutcome(network.planner.ContinueStream(progress, {}, network.now));
  };
  const Duration first_delay = get_startup_delay();
  ASSERT_GT(first_delay, 3s);
  replan_after(1s);
  EXPECT_NEAR(ToSeconds(get_startup_delay()), ToSeconds(first_delay - 1s), 0.1);
  network.SetLimit(kOriginLink, kLinkRate);
  replan_after(1s);
  EXPECT_LT(get_startup_delay(), 1s);
}

TEST_P(RenegotiationTest, MovesStreamsToSpareCapacityInsteadOfDowngrading) {
  for (const NodeIndex first_node : {0, 3}) {
    TestNetwork network({MakeConfig()});
    SaturateThreeNodes(network, first_node);
    network.RunFor(10s);
    for (NodeIndex i = 1; i < 3; ++i) network.SetLimit({first_node + i}, kLinkRate * 3);
    network.SetLimit({first_node}, kLinkRate / 3);
    network.RunBackgroundChanges();
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
    EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  }
}

TEST_P(RenegotiationTest, MovesNoStreamToUnmeasuredCapacityOnceTheFirstRoundHasFailed) {
  TestNetwork network({MakeConfig()});
  SaturateThreeNodes(network, /*first_node=*/3);
  network.RunFor(10s);
  const Rate measured = network.planner.GetPeakLoad({4}, network.now);
  for (const NodeIndex relay : {4, 5}) {
    network.SetLimit({relay}, kLinkRate * 3);
    network.nodes[relay].egress.measured = measured;
    network.planner.SetNode(relay, network.nodes[relay], network.now);
  }
  network.SetLimit({3}, kLinkRate * 45 / 100);
  std::vector<StreamProgress> reports;
  for (const StreamId id : network.planner.SelectStreamsToReplan(network.now)) {
    reports.push_back(network.ReportProgress(id));
  }
  const std::vector<StreamChange> changes = network.planner.ReplanStreams(reports, network.now);
  ASSERT_GT(network.planner.GetPeakLoad({4}, network.now), measured);
  network.RunFor(800ms);
  for (const StreamChange& change : changes)
    network.planner.AbortChange(change.stream_id, network.now);
  network.RunBackgroundChanges();
  EXPECT_LE(network.planner.GetPeakLoad({3}, network.now), kLinkRate * 45 / 100);
  EXPECT_LE(network.planner.GetPeakLoad({4}, network.now), measured);
}

TEST_P(RenegotiationTest, MovesStreamsIntoTheirBackupsAfterADeepDrop) {
  for (const NodeIndex first_node : {0, 3}) {
    TestNetwork network({MakeConfig()});
    SaturateThreeNodes(network, first_node);
    network.RunFor(2s);
    network.SetLimit({first_node}, kLinkRate / 5);
    network.RunBackgroundChanges();
    EXPECT_LE(network.planner.GetPeakLoad({first_node}, network.now), kLinkRate / 5);
    EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
    EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  }
}

TEST_P(RenegotiationTest, UpgradesOnAnotherNodeWhileTheDropLasts) {
  for (const NodeIndex first_node : {0, 3}) {
    TestNetwork network({MakeConfig()});
    SaturateThreeNodes(network, first_node);
    network.RunFor(2s);
    network.SetLimit({first_node}, kLinkRate * 45 / 100);
    network.RunFor(1s);
    ASSERT_FALSE(network.FindDowngradedStreams().empty());
    for (NodeIndex i = 1; i < 3; ++i) network.SetLimit({first_node + i}, kLinkRate * 3);
    network.RunFor(60s);
    EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  }
}

TEST_P(RenegotiationTest, ResumesADowngradedStreamInItsBestRenditionIfThatFits) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(10s);
  network.SetLimit(kOriginLink, kLinkRate * 6 / 10);
  network.RunFor(10s);
  const StreamId id = network.FindDowngradedStreams().at(0);
  const auto estimate_progress = [&] { return network.planner.EstimateProgress(id, network.now); };
  network.ConfirmOutcome(network.planner.PauseStream(estimate_progress(), network.now));
  network.SetLimit(kOriginLink, kLinkRate);
  network.ConfirmOutcome(network.planner.ContinueStream(estimate_progress(), {}, network.now));
  EXPECT_EQ(network.planner.SummarizeStream(id).rendition, 0);
}

// The frames before the first switch keyframe take most of such a link.
TEST_P(RenegotiationTest, SuspendsNoStreamOfASmallLinkOnWhichAllHaveJustStarted) {
  for (Duration age = 100ms; age < 3s; age += 200ms) {
    SCOPED_TRACE(ToSeconds(age));
    TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = 30_Mbps});
    network.SaturateLinks();
    network.RunFor(age);
    network.history.clear();
    network.SetLimit(kOriginLink, 18_Mbps);
    network.RunFor(1s);
    EXPECT_LE(network.planner.GetPeakLoad(kOriginLink, network.now), 18_Mbps);
    EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
    EXPECT_LE(network.history.size(), 2 * network.log.size());
  }
}

TEST_P(RenegotiationTest, ClearsALargeLinkInEqualBatchesAndRemovesLittleQuality) {
  constexpr Rate kRate = 3_Gbps;
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kRate});
  while (std::holds_alternative<StreamChange>(network.PlayTitle(
      network.random.DrawIndex(network.titles.size()),
      network.MakeRequest(FromSeconds(network.random.DrawUniform(0, 100)), 1_MiB)))) {
    network.now += 10ms;
  }
  network.RunFor(5s);
  const auto sum_mean_rates = [&] {
    Rate sum;
    for (const auto& [id, reservation] : network.log) {
      const StreamSummary summary = network.planner.SummarizeStream(id);
      sum += summary.title->title->renditions()[summary.rendition].mean_rate();
    }
    return sum;
  };
  const Rate former_rate = sum_mean_rates();
  const Rate limit = network.planner.GetPeakLoad(kOriginLink, network.now) * 6 / 10;
  network.SetLimit(kOriginLink, limit);
  network.history.clear();
  network.RunBackgroundChanges();
  EXPECT_LE(network.history.size(), network.log.size() / 2);
  network.RunFor(200ms);
  EXPECT_LE(network.planner.GetPeakLoad(kOriginLink, network.now), limit);
  EXPECT_LE(network.history.size(), network.log.size());
  EXPECT_LE(1 - sum_mean_rates() / former_rate, 1.1 * 0.4);
}

TEST(LargeDropTest, BoundsTheBatchesOfSeveralLinksAndOfALateRound) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_egress = 4_Gbps});
  for (int index = 0; index < 2700; ++index) {
    network.PlayTitle(index % network.titles.size(), network.MakeRequest(0s, 1_MiB));
    network.now += 2ms;
  }
  network.RunFor(5s);
  for (NodeIndex origin = 0; origin < 3; ++origin) {
    network.SetLimit({origin}, network.planner.GetPeakLoad({origin}, network.now) * 6 / 10);
  }
  for (const Duration delay : {0s, 1s}) {
    network.now += delay;
    const size_t count = network.planner.SelectStreamsToReplan(network.now).size();
    EXPECT_GT(count, 900);
    EXPECT_LT(count, 1100);
  }
}

TEST_P(RenegotiationTest, ClearsASecondDropThatFollowsTheFirstBatchAtOnce) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(10s);
  for (const int percent : {55, 40}) {
    network.SetLimit(kOriginLink, kLinkRate * percent / 100);
    network.RunFor(100ms);
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }
}

TEST_P(RenegotiationTest, ResumesNoStreamIntoABacklogOrWithAnAlmostEmptyBuffer) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(10s);
  network.SetLimit(kOriginLink, kLinkRate / 10);
  network.RunBackgroundChanges();
  const StreamId id = network.FindStreamsInState(pb::STREAM_SUSPENDED).at(0);
  StreamProgress progress = network.planner.EstimateProgress(id, network.now);
  const auto try_resume = [&] {
    return std::holds_alternative<StreamChange>(
        network.ConfirmOutcome(network.planner.ContinueStream(progress, {}, network.now)));
  };
  network.SetLimit(kOriginLink, kLinkRate);
  EXPECT_FALSE(try_resume());
  network.RunFor(4900ms);
  EXPECT_FALSE(try_resume());
  network.RunFor(100ms);
  progress.acknowledged_offset = 1_B;
  progress.clock = network.planner.SummarizeStream(id).first_frame_time;
  progress.is_clock_running = true;
  EXPECT_FALSE(try_resume());
  progress.is_clock_running = false;
  EXPECT_TRUE(try_resume());
}

TEST_P(RenegotiationTest, ReleasesFloorsInsteadOfSuspendingAndRestoresThemAfterRecovery) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(20s);
  const auto get_floor_sum = [&] {
    return Rate(network.planner.GetUsage(kOriginLink, network.now).floor_sum);
  };
  const Rate floor_sum = get_floor_sum();
  network.SetLimit(kOriginLink, floor_sum * 5 / 4);
  network.RunFor(1s);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
  EXPECT_LT(get_floor_sum(), floor_sum);

  network.SetLimit(kOriginLink, kLinkRate * 2);
  network.RunFor(30s);
  EXPECT_EQ(get_floor_sum(), floor_sum);
}

TEST_P(RenegotiationTest, ReleasesFloorsInEachBatchOfALargeLink) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = 5_Gbps});
  network.SaturateLinks();
  network.RunFor(20s);
  ASSERT_GT(network.log.size(), 1024);
  const Rate limit(network.planner.GetUsage(kOriginLink, network.now).floor_sum * 5 / 4);
  network.SetLimit(kOriginLink, limit);
  network.RunFor(1s);
  EXPECT_LE(network.planner.GetPeakLoad(kOriginLink, network.now), limit);
  EXPECT_LE(network.FindStreamsInState(pb::STREAM_SUSPENDED).size(), network.log.size() * 5 / 100);
}

TEST_P(RenegotiationTest, SuspendsAYoungStreamOnlyIfTheBacklogOfADeepDropWouldStallIt) {
  for (const Duration queue_delay : {0ms, 400ms, 800ms}) {
    TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
    network.SaturateLinks();
    network.RunFor(20s);
    const StreamId id = network.log.begin()->first;
    network.ConfirmOutcome(network.planner.SeekStream(id, 10s, network.now));
    network.RunFor(1s);
    const Rate floor_sum(network.planner.GetUsage(kOriginLink, network.now).floor_sum);
    DropOriginLink(network, floor_sum * 6 / 5, queue_delay);
    network.RunFor(1s);
    EXPECT_EQ(network.FindStreamsInState(pb::STREAM_SUSPENDED),
              queue_delay > 0s ? std::vector{id} : std::vector<StreamId>());
  }
}

TEST_P(RenegotiationTest, KeepsCapacityFreeForTheMeasuredBacklog) {
  const auto measure_load = [&](Duration queue_delay) {
    TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
    network.SaturateLinks();
    network.RunFor(20s);
    const Rate limit(network.planner.GetUsage(kOriginLink, network.now).floor_sum);
    DropOriginLink(network, limit, queue_delay);
    int64_t peak_load = 0;
    for (Duration delay{}; delay < 5s; delay += 1s) {
      peak_load =
          std::max(peak_load, network.planner.GetUsage(kOriginLink, network.now + delay).reserved);
    }
    return Rate(peak_load) / limit;
  };
  EXPECT_GT(measure_load(0s), 0.9);
  EXPECT_LE(measure_load(1s), 0.8);
}

TEST_P(RenegotiationTest, ResumesNoStreamUntilALongQueueHasDrained) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(3s);
  DropOriginLink(network, kLinkRate / 50, /*queue_delay=*/8s);
  const auto count_suspended = [&] {
    return network.FindStreamsInState(pb::STREAM_SUSPENDED).size();
  };
  const size_t suspended_count = count_suspended();
  RetrySuspendedStreams(network, 15s);  // The remaining streams' reads form a second queue.
  EXPECT_EQ(count_suspended(), suspended_count);
  RetrySuspendedStreams(network, 3s);
  EXPECT_LT(count_suspended(), suspended_count);
}

TEST_P(RenegotiationTest, ResumesStreamsOnceARecoveredLinkHasNoQueue) {
  for (const Duration queue_delay : {0s, 4s}) {
    TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
    network.SaturateLinks();
    network.RunFor(3s);
    DropOriginLink(network, kLinkRate / 50, /*queue_delay=*/8s);
    const size_t suspended_count = network.FindStreamsInState(pb::STREAM_SUSPENDED).size();
    network.RunFor(2s);
    DropOriginLink(network, kLinkRate, queue_delay);
    RetrySuspendedStreams(network, 4s);
    EXPECT_EQ(network.FindStreamsInState(pb::STREAM_SUSPENDED).size() < suspended_count,
              queue_delay == 0s);
  }
}

TEST(PeakRenegotiationTest, SmoothsSmallClientsWithRelayBuffersBeforeItDowngradesThem) {
  const TitleList titles = GenerateTitles({.title_count = 12,
                                           .min_duration = 300s,
                                           .max_duration = 600s,
                                           .ladder = {1, 0.45, 0.25}})
                               .value();
  TestNetwork network({.admission = {.policy = AdmissionPolicy::kPeak, .max_cache_fraction = 0},
                       .origin_count = 1,
                       .origin_egress = kLinkRate},
                      titles);
  const auto set_buffer_sizes = [&](Bytes size) {
    for (NodeIndex relay = network.GetRelay(0); relay < network.nodes.size(); ++relay) {
      network.nodes[relay].buffer_size = size;
      network.planner.SetNode(relay, network.nodes[relay], network.now);
    }
  };
  set_buffer_sizes(12_MiB);
  for (size_t index = 0; index < 100; ++index) {
    network.PlayTitle(index % network.titles.size(), network.MakeRequest(1s * index, 512_KiB));
  }
  set_buffer_sizes(1_GiB);
  network.RunFor(20s);
  const auto former_log = network.log;
  network.SetLimit(kOriginLink, network.planner.GetPeakLoad(kOriginLink, network.now) * 9 / 10);
  network.RunBackgroundChanges();
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  int smoothed_count = 0;
  for (const auto& [id, reservation] : network.log) {
    smoothed_count += reservation.splices_size() == 1 &&
                      reservation.fetch_schedule().stored_schedule_index() >
                          former_log.at(id).fetch_schedule().stored_schedule_index();
    EXPECT_TRUE(reservation.path().has_backup_relay());
  }
  EXPECT_GE(smoothed_count, 10);
}

TEST_P(RenegotiationTest, DowngradesStockPlayersOnTheirRelay) {
  TestNetwork network({.admission = MakeConfig(), .relay_egress = kLinkRate});
  network.SaturateLinks(/*is_stock_player=*/true);
  network.RunFor(10s);
  const std::vector<StreamId> ids = network.FindStreamsOn(network.GetRelay(0));
  for (NodeIndex i = 1; i < 3; ++i) network.SetLimit({network.GetRelay(i)}, kLinkRate * 3);
  network.SetLimit({network.GetRelay(0)}, kLinkRate / 2);
  network.RunBackgroundChanges();
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  EXPECT_EQ(network.FindStreamsOn(network.GetRelay(0)), ids);
}

TEST_P(RenegotiationTest, ChangesEachStreamOnceWhileALinkFlaps) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.history.clear();
  for (int i = 0; i < 12; ++i) {
    network.RunFor(4s);
    network.SetLimit(kOriginLink, i % 2 == 0 ? kLinkRate * 6 / 10 : kLinkRate);
  }
  EXPECT_GT(network.history.size(), 0);
  EXPECT_LE(network.history.size(), network.log.size());
}

TEST_P(RenegotiationTest, SuspendsOnlyWhatDoesNotFitAndResumesAtTheSameOffset) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1, .origin_egress = kLinkRate});
  network.SaturateLinks();
  network.RunFor(20s);
  const Rate limit(network.planner.GetUsage(kOriginLink, network.now).floor_sum * 3 / 4);
  network.SetLimit(kOriginLink, limit);
  network.RunFor(1s);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  // Streams that released capacity for the others' rendition switches resume after those.
  RetrySuspendedStreams(network, 20s);
  std::vector<StreamId> suspended = network.FindStreamsInState(pb::STREAM_SUSPENDED);
  EXPECT_GT(suspended.size(), 0);
  const int64_t peak_load =
      std::ranges::max(network.planner.GetUsage(kOriginLink, network.now).forecast);
  for (const StreamId id : suspended) {
    const Rate lowest_rate =
        network.planner.SummarizeStream(id).title->title->renditions().back().mean_rate();
    EXPECT_GT(Rate(peak_load) + lowest_rate * 2, limit);
  }
  // The others exceed their floors until they have filled their buffers with the lowest rendition.
  RetrySuspendedStreams(network, 40s);
  suspended = network.FindStreamsInState(pb::STREAM_SUSPENDED);
  EXPECT_LE(suspended.size(), network.log.size() * 3 / 10);

  network.SetLimit(kOriginLink, kLinkRate);
  for (const StreamId id : suspended) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    network.ConfirmOutcome(network.planner.ContinueStream(progress, {}, network.now));
    EXPECT_EQ(network.planner.SummarizeStream(id).start_offset, progress.sent_offset);
  }
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
}

}  // namespace
}  // namespace wavelength
