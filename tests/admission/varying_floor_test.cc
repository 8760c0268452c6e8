#include <gmock/gmock.h>

#include <ranges>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using ::testing::IsEmpty;

constexpr Rate kEgress = 200_Mbps;
constexpr Duration kMaxPosition = 250s;

// A client of 1 MiB holds only the lower renditions of these, and smooths them little.
const TitleList& GetHdTitles() {
  static const TitleList titles = GenerateTitles({.title_count = 12,
                                                  .min_duration = 300s,
                                                  .max_duration = 400s,
                                                  .min_mean_rate = 7_Mbps,
                                                  .max_mean_rate = 8_Mbps})
                                      .value();
  return titles;
}

class VaryingFloorTest : public testing::Test {
 protected:
  explicit VaryingFloorTest(NodeIndex relay_count = 1)
      : network({.admission = {.min_relays_for_floor_backups = 3, .max_cache_fraction = 0},
                 .relay_count = relay_count,
                 .relay_egress = kEgress},
                GetHdTitles()) {
    for (int round = 0; round < 3; ++round) {
      AdmitViewers();
      network.RunFor(10s);
    }
  }

  Duration DrawPosition() { return kMaxPosition * network.random.DrawIndex(100) / 100; }

  void AdmitViewers() {
    for (int refusal_count = 0; refusal_count < 20;) {
      const PlanOutcome outcome = network.PlayTitle(network.random.DrawIndex(network.titles.size()),
                                                    network.MakeRequest(DrawPosition(), 1_MiB));
      refusal_count = GetRefusalReason(outcome) ? refusal_count + 1 : 0;
    }
  }

  std::vector<StreamId> ListPlayingStreams() {
    return network.FindStreamsInState(pb::STREAM_ADMITTED);
  }
  ResourceId GetEgress() const { return {network.GetRelay(0), ResourceKind::kEgress}; }

  TestNetwork network;
};

TEST_F(VaryingFloorTest, AdmitsMoreThanThePeaksOfTheFloorsWould) {
  int64_t peak_sum = 0;
  for (const auto& [id, reservation] : network.log) peak_sum += reservation.max_floor_bps();
  const ResourceUsage usage = network.planner.GetUsage(GetEgress(), network.now);
  EXPECT_GT(peak_sum, usage.floor_limit * 3 / 2);
  EXPECT_LE(usage.floor_sum, usage.floor_limit);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST_F(VaryingFloorTest, DropOfMaxCapacityDropSuspendsNobody) {
  network.SetLimit(GetEgress(), kEgress.ScaleBy(0.6));
  network.RunFor(2s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST_F(VaryingFloorTest, EveryViewerCanSeekAtOnce) {
  const std::vector<StreamId> ids = ListPlayingStreams();
  for (const StreamId id : ids) {
    const PlanOutcome outcome = network.planner.SeekStream(id, DrawPosition(), network.now);
    EXPECT_EQ(GetRefusalReason(network.ConfirmOutcome(outcome)), std::nullopt);
  }
  // The last few wait for the startups of the others.
  const std::vector<StreamId> waiting_ids = network.FindStreamsInState(pb::STREAM_PAUSED);
  EXPECT_LE(waiting_ids.size(), ids.size() / 10);
  network.RunFor(5s);
  for (const StreamId id : waiting_ids) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    network.ConfirmOutcome(network.planner.ContinueStream(progress, {}, network.now));
  }
  EXPECT_EQ(ListPlayingStreams(), ids);
}

TEST_F(VaryingFloorTest, NewViewersDoNotTakeTheFloorsOfPausedOnes) {
  const std::vector<StreamId> ids = ListPlayingStreams();
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(id), network.now));
  }
  AdmitViewers();
  EXPECT_LT(ListPlayingStreams().size(), ids.size() / 4);
  for (const StreamId id : ids) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    EXPECT_EQ(GetRefusalReason(network.ConfirmOutcome(
                  network.planner.ContinueStream(progress, {}, network.now))),
              std::nullopt);
  }
}

TEST_F(VaryingFloorTest, SeekWaitsIfTheLinkCannotCarryTheLowestRenditionsAtThatTime) {
  network.SetLimit(GetEgress(), kEgress / 4);
  const StreamId id = ListPlayingStreams().front();
  ASSERT_EQ(
      GetRefusalReason(network.ConfirmOutcome(network.planner.SeekStream(id, 0s, network.now))),
      std::nullopt);
  const StreamSummary summary = network.planner.SummarizeStream(id);
  ASSERT_EQ(summary.state, pb::STREAM_PAUSED);
  ASSERT_GT(summary.startup_delay, 0s);
  network.now += summary.startup_delay;
  const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
  EXPECT_EQ(GetRefusalReason(network.planner.ContinueStream(progress, {}, network.now)),
            std::nullopt);
}

TEST_F(VaryingFloorTest, SeeksToDemandingScenesWaitSoThatADropSuspendsNobody) {
  for (const StreamId id : ListPlayingStreams()) {
    const KeyframeTable& keyframes =
        network.planner.SummarizeStream(id).title->title->renditions().back().keyframes();
    constexpr size_t kSceneLength = 5;
    const size_t busiest_index = std::ranges::max(
        std::views::iota(size_t{0}, keyframes.size() - kSceneLength), {}, [&](size_t index) {
          return keyframes[index + kSceneLength].offset - keyframes[index].offset;
        });
    EXPECT_EQ(GetRefusalReason(network.ConfirmOutcome(
                  network.planner.SeekStream(id, keyframes[busiest_index].time, network.now))),
              std::nullopt);
  }
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_PAUSED), testing::Not(IsEmpty()));
  network.SetLimit(GetEgress(), kEgress.ScaleBy(0.6));
  network.RunFor(2s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
}

TEST_F(VaryingFloorTest, EndedStreamsLeaveNoFloor) {
  const std::vector<StreamId> ids = ListPlayingStreams();
  network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(ids[0]), network.now));
  network.RunFor(20s);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  EXPECT_EQ(network.planner.GetUsage(GetEgress(), network.now).floor_sum, 0);
}

class VaryingFloorBackupTest : public VaryingFloorTest {
 protected:
  VaryingFloorBackupTest() : VaryingFloorTest(/*relay_count=*/3) {}
};

TEST_F(VaryingFloorBackupTest, EveryViewerOfAFailedRelayContinues) {
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
  const NodeIndex relay = network.GetRelay(0);
  network.SetAvailability(relay, NodeAvailability::kDown);
  for (const StreamId id : network.FindStreamsOn(relay)) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    if (!network.log[id].has_floor_backup())
      ADD_FAILURE() << "stream " << id << " has a full backup";
    const auto reason = GetRefusalReason(
        network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now)));
    EXPECT_EQ(reason.value_or(RefusalReason::kPositionPastEnd), RefusalReason::kPositionPastEnd);
  }
}

}  // namespace
}  // namespace wavelength
