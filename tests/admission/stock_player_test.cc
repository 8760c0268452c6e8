// Streams of players that state no playout position.
#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// Has one stock player on a single relay.
class StockPlayerPlanTest : public testing::Test {
 protected:
  StockPlayerPlanTest() {
    pb::StreamRequest request = network_.MakeRequest();
    request.set_is_stock_player(true);
    request.set_awaits_burst(false);
    network_.PlayTitle(0, request);
    network_.RunFor(100s);
  }

  void LimitEgressToFloor() {
    network_.SetLimit({network_.GetRelay(0)},
                      Rate(network_.log.at(kId).send_floor_bps()).ScaleBy(1.1));
  }

  static constexpr StreamId kId = 1;
  TestNetwork network_{{.relay_count = 1}};
  Planner& planner_ = network_.planner;
};

TEST_F(StockPlayerPlanTest, AnEarlierOffsetContinuesInTheLowestRenditionFromItsNextKeyframe) {
  const Bytes offset = planner_.EstimateProgress(kId, network_.now).sent_offset / 4;
  LimitEgressToFloor();
  network_.RunFor(20s);
  ASSERT_GT(planner_.SummarizeStream(kId).rendition, 0);

  const StreamProgress progress{.stream_id = kId,
                                .acknowledged_offset = offset,
                                .splices = planner_.EstimateProgress(kId, network_.now).splices};
  ASSERT_TRUE(std::holds_alternative<StreamChange>(
      network_.ConfirmOutcome(planner_.ContinueStream(progress, std::nullopt, network_.now))));
  const KeyframeTable& keyframes = network_.titles[0]->title->renditions()[0].keyframes();
  EXPECT_EQ(Bytes(network_.log.at(kId).splices(1).stream_offset()),
            keyframes[keyframes.FindAtOrAfterOffset(offset)].offset);
}

TEST_F(StockPlayerPlanTest, APauseDuringAStartupKeepsThePlayoutPosition) {
  StreamProgress progress = network_.ReportProgress(kId);
  progress.clock = planner_.EstimateBufferedTime(progress, network_.now) + *progress.clock;
  network_.ConfirmOutcome(planner_.PauseStream(progress, network_.now));
  network_.ConfirmOutcome(
      planner_.ContinueStream(network_.ReportProgress(kId), std::nullopt, network_.now));
  ASSERT_GT(planner_.SummarizeStream(kId).startup_delay, 0s);

  network_.ConfirmOutcome(planner_.PauseStream(network_.ReportProgress(kId), network_.now));
  EXPECT_EQ(Duration(network_.log.at(kId).stopped_clock_us()), *progress.clock);
}

TEST_F(StockPlayerPlanTest, AStreamOfAReleaseThatDidNotRecordItCannotReconnect) {
  const auto cannot_reconnect_after_replay = [&](pb::Reservation reservation) {
    planner_.RestoreStream(kId, network_.titles[0], reservation, network_.now);
    planner_.WriteReservation(kId, reservation);
    return reservation.request().cannot_reconnect();
  };
  pb::Reservation reservation = network_.log.at(kId);
  EXPECT_FALSE(cannot_reconnect_after_replay(reservation));
  reservation.mutable_request()->clear_can_reconnect();
  EXPECT_TRUE(cannot_reconnect_after_replay(reservation));
}

TEST(BusyScenePlanTest, APlanStatesTheBusyScenesOfASmallBufferInOrder) {
  TestNetwork network({});
  int value_count = 0;
  for (size_t index = 0; index < GetTestTitles().size(); ++index) {
    const PlanOutcome outcome = network.PlayTitle(index, network.MakeRequest(30s, 1_MiB));
    pb::StreamPlan plan;
    network.planner.WritePlan(std::get<StreamChange>(outcome), plan);
    std::vector<int64_t> offsets{0};
    for (int value = 0; value < plan.busy_scenes_size(); ++value) {
      if (value % 3 < 2) offsets.push_back(plan.busy_scenes(value));
    }
    offsets.push_back(plan.end_offset());
    EXPECT_TRUE(std::ranges::is_sorted(offsets));
    value_count += plan.busy_scenes_size();
  }
  EXPECT_GT(value_count, 0);
}

}  // namespace
}  // namespace wavelength
