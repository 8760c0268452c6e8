// Seeks, pauses and resumes that meet another change.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

TEST(ContinuationTest, APauseAfterAReplanDuringAStartupKeepsThePlayoutPosition) {
  TestNetwork network({.relay_count = 1});
  Planner& planner = network.planner;
  pb::StreamRequest request = network.MakeRequest();
  request.set_is_stock_player(true);
  request.set_awaits_burst(false);
  network.PlayTitle(0, request);
  network.RunFor(100s);
  StreamProgress progress = network.ReportProgress(1);
  progress.clock = planner.EstimateBufferedTime(progress, network.now) + *progress.clock;
  network.ConfirmOutcome(planner.PauseStream(progress, network.now));
  network.ConfirmOutcome(planner.ContinueStream(network.ReportProgress(1), {}, network.now));
  ASSERT_GT(planner.SummarizeStream(1).startup_delay, 400ms);

  for (int count = 0; count < 2; ++count) {
    network.now += kStartTolerance + 200ms;
    StreamProgress late = network.ReportProgress(1);
    *late.clock -= kStartTolerance + 100ms;
    late.is_off_plan = true;
    const std::vector<StreamChange> changes = planner.ReplanStreams({&late, 1}, network.now);
    ASSERT_EQ(changes.size(), 1);
    network.ConfirmOutcome(changes[0]);
    ASSERT_EQ(planner.SummarizeStream(1).startup_delay, 0s);
    planner.RestoreStream(1, network.titles[0], network.log.at(1), network.now);
  }
  network.ConfirmOutcome(planner.PauseStream(network.ReportProgress(1), network.now));
  EXPECT_EQ(Duration(network.log.at(1).stopped_clock_us()), *progress.clock);
}

// Nothing measures the links of such an origin, so load that is added there could not be logged.
TEST(ContinuationTest, ASeekOrAResumeLeavesAnUnreachableOrigin) {
  for (const bool is_seek : {true, false}) {
    TestNetwork network({.origin_count = 2});
    Planner& planner = network.planner;
    network.PlayTitle(0, network.MakeRequest());
    network.RunFor(2s);
    if (!is_seek)
      network.ConfirmOutcome(planner.PauseStream(network.ReportProgress(1), network.now));
    const NodeIndex origin = planner.SummarizeStream(1).path->origin;
    network.SetAvailability(origin, NodeAvailability::kUnreachable);
    const PlanOutcome outcome =
        is_seek ? planner.SeekStream(1, 100s, network.now)
                : planner.ContinueStream(planner.EstimateProgress(1, network.now), {}, network.now);
    ASSERT_TRUE(std::holds_alternative<StreamChange>(outcome));
    EXPECT_NE(planner.SummarizeStream(1).path->origin, origin);
  }
}

}  // namespace
}  // namespace wavelength
