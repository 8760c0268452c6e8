// A link regains a part of its capacity after a drop that has suspended streams.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

class PartialRecoveryTest : public testing::Test {
 protected:
  static constexpr ResourceId kLink{0, ResourceKind::kEgress};

  // Plays other titles than the first. Returns the sum of those streams' floors.
  Rate PlayUncachedTitles(int stream_count) {
    const auto get_floor_sum = [&] {
      return Rate(network.planner.GetUsage({network.GetRelay(0)}, network.now).floor_sum +
                  network.planner.GetUsage({network.GetRelay(1)}, network.now).floor_sum);
    };
    const Rate former_sum = get_floor_sum();
    for (int index = 0; index < stream_count; ++index) {
      EXPECT_FALSE(GetRefusalReason(network.PlayTitle(1 + index % 11, network.MakeRequest())));
      network.RunFor(300ms);
    }
    return get_floor_sum() - former_sum;
  }

  void PlayPinnedTitle(int stream_count) {
    network.planner.SetTitlePinned(network.titles[0], true);
    network.RunFor(1s);
    for (int index = 0; index < stream_count; ++index) {
      ASSERT_FALSE(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())));
    }
    network.RunFor(2s);
  }

  void SuspendCachedViewers(int stream_count) {
    PlayPinnedTitle(stream_count);
    network.SetLimit(kLink, 50_kbps);
    network.RunFor(290s);
    RunWithLimit(50_kbps, 1s);
    ASSERT_EQ(FindSuspendedStreams().size(), stream_count);
  }

  // Each suspended viewer calls twice a second, as a client does before it backs off.
  void RunWithLimit(Rate limit, Duration duration) {
    network.SetLimit(kLink, limit);
    for (const LedgerTime end = network.now + duration; network.now < end;) {
      network.RunFor(500ms);
      for (const StreamId id : FindSuspendedStreams()) {
        network.ConfirmOutcome(network.planner.ContinueStream(
            network.planner.EstimateProgress(id, network.now), {}, network.now));
      }
    }
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }

  std::vector<StreamId> FindSuspendedStreams() const {
    return network.FindStreamsInState(pb::STREAM_SUSPENDED);
  }

  int64_t CountStoppedFills(int rendition) const {
    const Rate mean_rate = network.titles[0]->title->renditions()[rendition].mean_rate();
    return std::ranges::count_if(network.log, [&](const auto& entry) {
      const Rate rate(entry.second.fill_rate_bps());
      return rate > Rate() && rate < mean_rate / 10 &&
             network.planner.SummarizeStream(entry.first).rendition == rendition;
    });
  }

  TestNetwork network{
      {.origin_count = 1, .relay_count = 2, .origin_egress = 300_Mbps, .relay_buffer = 4_GiB}};
};

TEST_F(PartialRecoveryTest, FloorsOfSuspendedViewersPrecedeHigherRenditions) {
  const Rate floor_sum = PlayUncachedTitles(30);
  RunWithLimit(50_kbps, 15s);
  RunWithLimit(floor_sum.ScaleBy(1.6), 30s);
  EXPECT_THAT(FindSuspendedStreams(), IsEmpty());
}

TEST_F(PartialRecoveryTest, SuspendedViewersPrecedePlaysBetweenTheirSlowestCalls) {
  const Rate floor_sum = PlayUncachedTitles(30);
  RunWithLimit(floor_sum.ScaleBy(0.3), 15s);
  ASSERT_GT(FindSuspendedStreams().size(), 10);
  for (const StreamId id : network.FindStreamsInState(pb::STREAM_ADMITTED)) {
    network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  network.SetLimit(kLink, floor_sum);
  network.RunFor(kViewerHeartbeatInterval);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(1, network.MakeRequest())),
            RefusalReason::kNoCapacity);

  // Viewers that no longer call lose their claims.
  network.RunFor(1s);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(1, network.MakeRequest())), std::nullopt);
}

TEST_F(PartialRecoveryTest, ExpectedFailureEveryViewerResumesJustAboveTheFloors) {
  const Rate floor_sum = PlayUncachedTitles(30);
  RunWithLimit(50_kbps, 15s);
  RunWithLimit(floor_sum.ScaleBy(1.1), 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(FindSuspendedStreams(), IsEmpty()), "FindSuspendedStreams");
}

TEST_F(PartialRecoveryTest, FloorsOfSuspendedViewersPrecedeFillsOfTheTopRendition) {
  PlayPinnedTitle(6);
  const Rate floor_sum = PlayUncachedTitles(30);
  RunWithLimit(50_kbps, 15s);
  RunWithLimit(floor_sum.ScaleBy(2), 30s);
  EXPECT_THAT(FindSuspendedStreams(), IsEmpty());
}

TEST_F(PartialRecoveryTest, NoUpgradeTakesALinkOnWhichAnotherShardsStreamsWait) {
  const Rate floor_sum = PlayUncachedTitles(30);
  RunWithLimit(floor_sum * 2, 20s);
  const size_t former_change_count = network.history.size();
  for (int second = 0; second < 20; ++second) {
    network.planner.CloseLink(kLink, network.now, ClosureReason::kShareExchange);
    network.planner.SetOtherShards(kLink, {.has_returning_viewers = true}, network.now + 1s);
    RunWithLimit(floor_sum * 3, 1s);
  }
  const auto upgrade_count =
      std::ranges::count(std::span(network.history).subspan(former_change_count), pb::CAUSE_UPGRADE,
                         &StreamChange::cause);
  EXPECT_EQ(upgrade_count, 0);
  EXPECT_FALSE(network.planner.HasReturningViewers(kLink, network.now));
}

TEST_F(PartialRecoveryTest, UpgradesDoNotWaitForThoseOfAnotherShard) {
  const Rate floor_sum = PlayUncachedTitles(30);
  RunWithLimit(floor_sum * 2, 20s);
  for (int second = 0; second < 20; ++second) {
    network.planner.CloseLink(kLink, network.now, ClosureReason::kShareExchange);
    RunWithLimit(1_Gbps, 1s);
  }
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
}

TEST_F(PartialRecoveryTest, ViewersResumeInTheirRenditionsAfterAFullRecovery) {
  PlayUncachedTitles(30);
  RunWithLimit(50_kbps, 15s);
  const size_t downgraded_count = network.FindDowngradedStreams().size();
  RunWithLimit(1_Gbps, 500ms);
  EXPECT_THAT(FindSuspendedStreams(), IsEmpty());
  EXPECT_LE(network.FindDowngradedStreams().size(), downgraded_count);
  RunWithLimit(1_Gbps, 20s);
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
}

TEST_F(PartialRecoveryTest, StoppedFillsOfTheLowestRenditionRestartIfTheLinkRecoversInSmallSteps) {
  SuspendCachedViewers(40);
  for (Rate limit = 500_kbps; limit <= 12_Mbps; limit += 250_kbps) RunWithLimit(limit, 2s);
  EXPECT_EQ(CountStoppedFills(/*rendition=*/3), 0);
  EXPECT_THAT(FindSuspendedStreams(), IsEmpty());
}

TEST_F(PartialRecoveryTest, StoppedFillsOfTheTopRenditionRestartIfTheLinkRecoversInSmallSteps) {
  PlayPinnedTitle(80);
  RunWithLimit(4_Mbps, 60s);
  ASSERT_EQ(CountStoppedFills(/*rendition=*/0), 2);
  for (Rate limit = 5_Mbps; limit <= 60_Mbps; limit += 1_Mbps) RunWithLimit(limit, 2s);
  EXPECT_EQ(CountStoppedFills(/*rendition=*/0), 0);
}

TEST_F(PartialRecoveryTest, StoppedFillsRestartForMoreViewersThanTheOriginCouldCarry) {
  SuspendCachedViewers(80);
  RunWithLimit(36_Mbps, 60s);
  EXPECT_EQ(CountStoppedFills(/*rendition=*/0), 0);
  EXPECT_THAT(FindSuspendedStreams(), IsEmpty());
}

}  // namespace
}  // namespace wavelength
