// Viewers that stop reading, and read again.
#include "protocol/timing.h"
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// Has one stock player, which the relay has reported as blocked.
class BlockedViewerTest : public RelayCoreTest {
 protected:
  BlockedViewerTest() {
    viewer_.acknowledgement_limit = kRate * 5s;
    RunFor(20s);
    EXPECT_THAT(GetReports(pb::REPORT_BLOCKED), SizeIs(1));
  }

  static pb::StreamPlan MakeStockPlan(uint64_t generation) {
    pb::StreamPlan plan = MakePlan(1, generation);
    plan.set_is_stock_player(true);
    return plan;
  }

  void InstallPause(uint64_t generation, bool is_paused_by_call = false) {
    pb::StreamPlan plan = MakeStockPlan(generation);
    plan.set_clock_mode(pb::CLOCK_STOPPED);
    plan.set_is_paused_by_call(is_paused_by_call);
    InstallPlan(plan);
  }

  void ReadAgain() {
    viewer_.acknowledgement_limit = 1_GiB;
    RunFor(1s);
  }

  int64_t CountOffPlanReports(uint64_t generation) const {
    return std::ranges::count(GetReports(pb::REPORT_OFF_PLAN), generation,
                              &pb::StreamReport::generation);
  }

  Viewer& viewer_ = PlayStream(MakeStockPlan(1));
};

TEST_F(BlockedViewerTest, APauseIsNoSilenceWhileTheFirstBytesAfterItAreInFlight) {
  viewer_.is_reachable = false;  // The window is open, and no byte is acknowledged yet.
  RunFor(1s);
  ReadAgain();
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), IsEmpty());
  EXPECT_GT(CountOffPlanReports(1), 0);
}

TEST_F(BlockedViewerTest, SilenceCountsFromTheLastAnswerToAWindowProbe) {
  viewer_.is_reachable = false;
  viewer_.acknowledgement_age = kViewerSilenceTimeout;
  RunFor(kAmpleBufferWriteInterval);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
}

TEST_F(BlockedViewerTest, ReportsAReturnThatPrecededTheCommitOfThePause) {
  ReadAgain();
  InstallPause(2);
  RunFor(3s);
  EXPECT_GE(CountOffPlanReports(2), 3);
}

TEST_F(BlockedViewerTest, ReportsAReturnAcrossAPathChangeUntilTheResume) {
  InstallPause(2);
  ReadAgain();
  InstallPause(3);
  RunFor(3s);
  EXPECT_GE(CountOffPlanReports(3), 3);

  pb::StreamPlan resume = MakeStockPlan(4);
  resume.set_clock_us((viewer_.size() / kRate).count());
  InstallPlan(resume);
  RunFor(60s);
  EXPECT_EQ(CountOffPlanReports(4), 0);
  EXPECT_TRUE(viewer_.body == MakeMedia(0, 0_B, kRate * 60s));
}

TEST_F(BlockedViewerTest, ReportsAConnectionToAPausedStreamAcrossAPathChange) {
  InstallPause(2, /*is_paused_by_call=*/true);
  ConnectViewer({1, 1, viewer_.size()});
  InstallPause(3);
  EXPECT_GT(CountOffPlanReports(3), 0);
}

TEST_F(BlockedViewerTest, ReadingDoesNotEndAPauseByACall) {
  InstallPause(2, /*is_paused_by_call=*/true);
  InstallPause(3);
  ReadAgain();
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), IsEmpty());
}

TEST_F(BlockedViewerTest, APauseByACallOverridesAnEarlierReturn) {
  ReadAgain();
  InstallPause(2, /*is_paused_by_call=*/true);
  RunFor(3s);
  EXPECT_EQ(CountOffPlanReports(2), 0);
}

}  // namespace
}  // namespace wavelength
