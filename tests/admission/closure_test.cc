// A request, a fill or a backup that cannot fit must not keep others off a resource.
#include <gmock/gmock.h>

#include "catalog/catalog_file.h"
#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

// Titles of 600 s with the given mean rates.
TitleList MakeTitles(std::initializer_list<Rate> rates) {
  TitleList titles;
  for (const Rate rate : rates) {
    titles.push_back(GenerateTitles({.title_count = titles.size() + 1,
                                     .min_duration = 600s,
                                     .max_duration = 600s,
                                     .min_mean_rate = rate,
                                     .max_mean_rate = rate})
                         ->back());
  }
  return titles;
}

bool TryPlay(TestNetwork& network, size_t title_index) {
  const PlanOutcome outcome = network.PlayTitle(title_index, network.MakeRequest(0s, 16_MiB));
  return !GetRefusalReason(outcome);
}

void StopStream(TestNetwork& network, StreamId id) {
  network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
}

// Plays and stops the title twice a second.
int CountRefusals(TestNetwork& network, size_t title_index, int play_count = 20) {
  int refusal_count = 0;
  for (int index = 0; index < play_count; ++index) {
    network.RunFor(500ms);
    if (TryPlay(network, title_index)) {
      StopStream(network, network.last_id);
    } else {
      ++refusal_count;
    }
  }
  return refusal_count;
}

size_t CountFills(const TestNetwork& network, size_t title_index) {
  return network
      .FindStreams([&](const StreamSummary& summary) {
        return summary.is_cache_fill && summary.title->title == network.titles[title_index]->title;
      })
      .size();
}

// Fills the title's path with streams that end within a minute, and queues one more play.
StreamId QueuePlay(TestNetwork& network, size_t title_index) {
  do {
    EXPECT_FALSE(
        GetRefusalReason(network.PlayTitle(title_index, network.MakeRequest(560s, 16_MiB), 300s)));
  } while (network.log.at(network.last_id).state() != pb::STREAM_QUEUED);
  return network.last_id;
}

TEST(ClosureTest, QueuedPlayWithoutABackupOriginHoldsBackNoOtherTitle) {
  TestNetwork network(
      {.admission = {.max_cache_fraction = 0}, .origin_count = 4, .origin_egress = 40_Mbps},
      MakeTitles({2_Mbps, 1_Mbps}));
  for (size_t index = 0; index < 2; ++index) {
    network.titles[index] = std::make_shared<PlacedTitle>(
        PlacedTitle{network.titles[index]->title,
                    {network.nodes[2 * index].name, network.nodes[2 * index + 1].name}});
  }
  const StreamId queued_id = QueuePlay(network, 0);
  network.SetAvailability(0, NodeAvailability::kDown);
  for (StreamId id = 1; id < queued_id; ++id) StopStream(network, id);
  EXPECT_EQ(CountRefusals(network, 1), 0);

  network.SetAvailability(0, NodeAvailability::kUp);
  network.RunFor(1s);
  EXPECT_EQ(network.log.at(queued_id).state(), pb::STREAM_ADMITTED);
}

TEST(ClosureTest, QueuedPlayWithoutAnOriginHoldsBackNoOtherTitleAfterARelaysRemoval) {
  TestNetwork network({.admission = {.max_cache_fraction = 0},
                       .origin_count = 2,
                       .relay_count = 2,
                       .origin_egress = 40_Mbps},
                      MakeTitles({2_Mbps, 1_Mbps}));
  for (size_t index = 0; index < 2; ++index) {
    network.titles[index] = std::make_shared<PlacedTitle>(
        PlacedTitle{network.titles[index]->title, {network.nodes[index].name}});
  }
  network.nodes[network.GetRelay(1)].is_removed = true;
  network.SetAvailability(network.GetRelay(1), NodeAvailability::kDown);
  const StreamId queued_id = QueuePlay(network, 0);
  network.SetAvailability(0, NodeAvailability::kDown);
  for (StreamId id = 1; id < queued_id; ++id) StopStream(network, id);
  EXPECT_EQ(CountRefusals(network, 1), 0);
  EXPECT_EQ(network.log.at(queued_id).state(), pb::STREAM_QUEUED);
}

TEST(ClosureTest, QueuedPlayThatExceedsADroppedLinkHoldsBackNoSmallerPlay) {
  TestNetwork network(
      {.admission = {.max_cache_fraction = 0}, .relay_count = 1, .relay_egress = 100_Mbps},
      MakeTitles({12_Mbps, 1_Mbps}));
  const StreamId queued_id = QueuePlay(network, 0);
  network.SetLimit({network.GetRelay(0)}, 8_Mbps);
  for (StreamId id = 1; id < queued_id; ++id) StopStream(network, id);
  EXPECT_EQ(CountRefusals(network, 1), 0);

  network.SetLimit({network.GetRelay(0)}, 100_Mbps);
  network.RunFor(1s);
  EXPECT_EQ(network.log.at(queued_id).state(), pb::STREAM_ADMITTED);
}

TEST(ClosureTest, LaterPlaysDoNotStarveAQueuedLargeTitle) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_egress = 100_Mbps},
                      MakeTitles({1_Mbps, 10_Mbps}));
  // Replaces the oldest viewer with as many as fit.
  const auto apply_turnover = [&] {
    if (!network.log.empty()) StopStream(network, network.log.begin()->first);
    network.RunFor(500ms);
    const auto draw_position = [&] { return FromSeconds(network.random.DrawUniform(0, 200)); };
    while (!GetRefusalReason(network.PlayTitle(0, network.MakeRequest(draw_position())))) {
    }
  };
  for (int step = 0; step < 60; ++step) apply_turnover();
  ASSERT_FALSE(GetRefusalReason(network.PlayTitle(1, network.MakeRequest(0s, 16_MiB), 300s)));
  const StreamId id = network.last_id;
  while (network.log.contains(id) && network.log.at(id).state() == pb::STREAM_QUEUED) {
    apply_turnover();
  }
  EXPECT_TRUE(network.log.contains(id)) << "the request has timed out";
}

TEST(ClosureTest, PlayThatWaitsForItsRelayDoesNotCloseAnOriginWithRoom) {
  TestNetwork network({.admission = {.max_cache_fraction = 0},
                       .origin_count = 1,
                       .relay_count = 2,
                       .region_count = 2,
                       .origin_egress = 100_Mbps},
                      MakeTitles({1_Mbps}));
  network.SetLimit({network.GetRelay(0)}, 10_Mbps);
  const auto play_in_region = [&](const char* region, Duration max_wait = 0s) {
    pb::StreamRequest request = network.MakeRequest(500s);
    request.set_region(region);
    return !GetRefusalReason(network.PlayTitle(0, request, max_wait));
  };
  while (play_in_region("region-1")) {
  }
  const std::vector<StreamId> playing_ids = network.FindStreamsInState(pb::STREAM_ADMITTED);
  for (int index = 0; index < 15; ++index) ASSERT_TRUE(play_in_region("region-0", 300s));
  for (const StreamId id : playing_ids) StopStream(network, id);
  network.RunFor(1s);
  ASSERT_FALSE(network.FindStreamsInState(pb::STREAM_QUEUED).empty());
  EXPECT_TRUE(play_in_region("region-1"));
}

TEST(ClosureTest, LargePlayThatWaitsBehindASmallOneKeepsItsTurnOnAnOrigin) {
  TestNetwork network({.admission = {.max_cache_fraction = 0},
                       .origin_count = 1,
                       .relay_count = 2,
                       .region_count = 2,
                       .origin_egress = 100_Mbps},
                      MakeTitles({1_Mbps, 12_Mbps}));
  const auto play_in_region = [&](const char* region, size_t title_index, Duration max_wait) {
    pb::StreamRequest request = network.MakeRequest(500s, 16_MiB);
    request.set_region(region);
    return !GetRefusalReason(network.PlayTitle(title_index, request, max_wait));
  };
  while (play_in_region("region-1", 0, 0s)) {
  }
  const std::vector<StreamId> playing_ids = network.FindStreamsInState(pb::STREAM_ADMITTED);
  ASSERT_TRUE(play_in_region("region-0", 0, 300s));
  ASSERT_TRUE(play_in_region("region-0", 1, 300s));
  // Both move on to the queue of their region.
  network.planner.CloseLink({network.GetRelay(0)}, network.now, ClosureReason::kUpgrade);
  for (const StreamId id : std::span(playing_ids).first(8)) StopStream(network, id);
  network.RunFor(500ms);
  ASSERT_THAT(network.FindStreamsInState(pb::STREAM_QUEUED), testing::SizeIs(2));
  EXPECT_FALSE(play_in_region("region-1", 0, 0s));
}

TEST(ClosureTest, PlayThatExceedsTheEmptyLinkIsNotQueued) {
  TestNetwork network({.relay_count = 1, .relay_egress = 10_Mbps}, MakeTitles({12_Mbps, 1_Mbps}));
  CountRefusals(network, 1, 60);  // The forecast counts these departures.
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(0s, 16_MiB), 300s)),
            RefusalReason::kNoCapacity);
  EXPECT_EQ(CountRefusals(network, 1), 0);
}

TEST(ClosureTest, UpgradeThatExceedsTheEmptyLinkDoesNotCloseIt) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_count = 1},
                      MakeTitles({12_Mbps, 200_kbps}));
  ASSERT_TRUE(TryPlay(network, 0));
  network.RunFor(20s);
  network.SetLimit({network.GetRelay(0)}, 11_Mbps);
  network.RunFor(10s);
  ASSERT_EQ(network.FindDowngradedStreams().size(), 1);
  for (int count = 0; count < 40; ++count) {
    network.RunFor(1s);
    ASSERT_EQ(network.planner.GetUsage({network.GetRelay(0)}, network.now).closure, std::nullopt);
  }
}

TEST(ClosureTest, FillThatExceedsTheEmptyLinkDoesNotCloseIt) {
  TestNetwork network(
      {.origin_count = 1, .relay_count = 1, .origin_egress = 100_Mbps, .relay_buffer = 8_GiB},
      MakeTitles({22_Mbps, 9_Mbps}));
  // Viewers hold more than the fill needs, but are too few to make their title popular.
  for (int index = 0; index < 7; ++index) {
    TryPlay(network, 1);
    network.RunFor(10s);
  }
  ASSERT_GT(network.planner.GetPeakLoad({0}, network.now), 55_Mbps);
  CountRefusals(network, 0, 10);
  network.RunFor(1s);
  EXPECT_EQ(network.planner.GetUsage({0}, network.now).closure, std::nullopt);
}

TEST(ClosureTest, FillsLeaveRoomForAViewerOnAnOtherwiseIdleLink) {
  for (Rate limit = 16_Mbps; limit < 30_Mbps; limit += 500_kbps) {
    TestNetwork network({.relay_count = 6, .relay_buffer = 4_GiB}, MakeTitles({2_Mbps, 1_Mbps}));
    const ResourceId link = network.AddSharedLink(limit);
    network.planner.SetTitlePinned(network.titles[0], true);
    network.RunFor(1s);
    ASSERT_GT(network.planner.GetUsage(link, network.now).cache_fill_count, 0);
    EXPECT_EQ(GetRefusalReason(network.PlayTitle(1, network.MakeRequest())), std::nullopt)
        << limit.count();
  }
}

TEST(ClosureTest, PinnedTitleIsCachedThroughALinkThatIsTooSlowForTheUsualFill) {
  TestNetwork network({.relay_count = 2, .relay_buffer = 4_GiB}, MakeTitles({12_Mbps, 1_Mbps}));
  network.AddSharedLink(50_Mbps);
  network.planner.SetTitlePinned(network.titles[0], true);
  EXPECT_EQ(CountRefusals(network, 1, 6), 0);
  network.RunFor(30min);
  EXPECT_EQ(CountFills(network, 0), 2 * 2);
}

TEST(ClosureTest, ParkedStreamThatExceedsTheEmptyLinkDoesNotCloseIt) {
  TestNetwork network({.relay_count = 1}, MakeTitles({40_Mbps, 1_Mbps}));
  network.PlayTitle(0, network.MakeRequest(0s, 64_MiB));
  network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(1), network.now));
  network.ConfirmOutcome(network.planner.ParkStream(1, network.now));
  network.SetLimit({network.GetRelay(0)}, 8_Mbps);
  const StreamProgress progress = network.planner.EstimateProgress(1, network.now);
  ASSERT_TRUE(GetRefusalReason(network.planner.ContinueStream(progress, {}, network.now)));
  EXPECT_TRUE(TryPlay(network, 1));
}

TEST(ClosureTest, StreamThatNoOtherRelayCanBackUpDoesNotCloseItsRelay) {
  TestNetwork network({.relay_count = 2}, MakeTitles({12_Mbps, 1_Mbps}));
  ASSERT_TRUE(TryPlay(network, 0));
  const NodeIndex backup = *network.planner.SummarizeStream(1).path->backup_relay;
  network.SetAvailability(backup, NodeAvailability::kDown);
  network.RunFor(2s);
  network.SetLimit({backup}, 8_Mbps);
  network.SetAvailability(backup, NodeAvailability::kUp);
  EXPECT_EQ(CountRefusals(network, 1, 6), 0);
}

TEST(ClosureTest, ClockFarAheadOfTheOffsetReservesNoMoreThanARestart) {
  TestNetwork network({}, MakeTitles({2_Mbps}));
  ASSERT_TRUE(TryPlay(network, 0));
  network.RunFor(8s);
  StreamProgress progress = network.planner.EstimateProgress(1, network.now);
  *progress.clock += 130s;
  const NodeIndex relay = network.planner.SummarizeStream(1).path->relay;
  ASSERT_FALSE(GetRefusalReason(
      network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now))));
  const ResourceId egress{network.planner.SummarizeStream(1).path->relay};
  EXPECT_LT(network.planner.GetPeakLoad(egress, network.now), 20_Mbps);
}

// One viewer reads a popular title from the caches of two relays, which have room for one title.
class CachedViewerTest : public testing::Test {
 protected:
  CachedViewerTest() {
    network_.planner.SetTitlePinned(network_.titles[0], true);
    network_.RunFor(5min);
    network_.PlayTitle(0, network_.MakeRequest(300s));
    network_.planner.SetTitlePinned(network_.titles[0], false);
    EXPECT_NE(network_.log.at(1).cache_fill_id(), 0);
  }

  void FailOrigins() {
    for (NodeIndex origin = 0; origin < 3; ++origin) {
      network_.SetAvailability(origin, NodeAvailability::kDown);
    }
    network_.RunFor(2s);
  }

  TestNetwork network_{{.admission = {.max_cache_fraction = 0.5},
                        .relay_count = 2,
                        .origin_egress = 100_Mbps,
                        .relay_buffer = 512_MiB},
                       MakeTitles({2_Mbps, 2_Mbps})};
};

TEST_F(CachedViewerTest, RegainsItsBackupAfterARelayRestartsAndClosesNothing) {
  const NodeIndex backup = *network_.planner.SummarizeStream(1).path->backup_relay;
  network_.SetAvailability(backup, NodeAvailability::kDown);
  network_.RunFor(1s);
  network_.SetAvailability(backup, NodeAvailability::kUp);
  EXPECT_EQ(CountRefusals(network_, 1, 4), 0);
  EXPECT_TRUE(network_.planner.SummarizeStream(1).is_protected);
  EXPECT_TRUE(ReferenceLedger(network_).SurvivesAnyFailure());
}

TEST_F(CachedViewerTest, SeeksAndResumesWithoutAnOrigin) {
  FailOrigins();
  EXPECT_FALSE(GetRefusalReason(
      network_.ConfirmOutcome(network_.planner.SeekStream(1, 100s, network_.now))));
  network_.ConfirmOutcome(network_.planner.PauseStream(network_.ReportProgress(1), network_.now));
  EXPECT_FALSE(GetRefusalReason(network_.ConfirmOutcome(
      network_.planner.ContinueStream(network_.ReportProgress(1), {}, network_.now))));
  EXPECT_EQ(network_.log.at(1).state(), pb::STREAM_ADMITTED);
  EXPECT_TRUE(network_.planner.SummarizeStream(1).is_protected);
}

TEST_F(CachedViewerTest, OnlyACachedTitleIsAdmittedWithoutAnOrigin) {
  FailOrigins();
  EXPECT_TRUE(TryPlay(network_, 0));
  EXPECT_FALSE(TryPlay(network_, 1));
}

TEST_F(CachedViewerTest, MovesToAnOriginSoThatAPinnedTitleFits) {
  network_.planner.SetTitlePinned(network_.titles[1], true);
  for (int step = 0; step < 100; ++step) {
    network_.RunFor(100ms);
    ASSERT_TRUE(network_.planner.SummarizeStream(1).is_protected);
  }
  EXPECT_EQ(CountFills(network_, 0), 0);
  EXPECT_EQ(CountFills(network_, 1), 2 * 2);
  EXPECT_EQ(network_.planner.SummarizeStream(1).rendition, 0);
  EXPECT_TRUE(ReferenceLedger(network_).SurvivesAnyFailure());
}

TEST(FillDelayTest, SeekToABusySceneAheadOfTheFillStartsWithinItsStatedDelay) {
  FrameIndex frames;
  for (int index = 0; index < 300 * 25; ++index) {
    const bool is_busy = index >= 40 * 25 && index < 56 * 25;
    frames.AppendFrame(index * 40ms, is_busy ? 25'000 : 2800, index % 25 == 0);
  }
  frames.duration = 300s;
  const PrecomputedTitle title = PrecomputeTitle({.id = "film"}, {&frames, 1}).value();
  TestNetwork network({.origin_count = 1, .relay_count = 1, .origin_egress = 5500_kbps},
                      LoadTitlesInMemory({&title, 1}));
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(4s);
  ASSERT_FALSE(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(0s, 512_KiB))));
  // The fill leaves the origin no room for the stream.
  network.SetLimit({0}, network.planner.GetPeakLoad({0}, network.now) + 100_kbps);
  network.ConfirmOutcome(network.planner.SeekStream(1, 40s, network.now));
  const StreamSummary summary = network.planner.SummarizeStream(1);
  ASSERT_EQ(summary.state, pb::STREAM_PAUSED);

  network.RunFor(summary.startup_delay);
  const StreamProgress progress = network.planner.EstimateProgress(1, network.now);
  EXPECT_FALSE(GetRefusalReason(network.planner.ContinueStream(progress, {}, network.now)));
}

}  // namespace
}  // namespace wavelength
