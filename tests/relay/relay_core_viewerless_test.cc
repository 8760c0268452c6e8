// What a relay reports about a viewer that has gone.
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

TEST_F(RelayCoreTest, TellsATimeoutOfAViewerFromAClose) {
  PlayStream(MakePlan(1));
  PlayStream(MakePlan(2));
  Viewer& silent = PlayStream(MakePlan(3));
  RunFor(10s);
  core_.HandleViewerClosed(1, now_);
  core_.HandleViewerClosed(2, now_, /*silence_time=*/6s);
  const auto reports = GetReports(pb::REPORT_DISCONNECTED);
  ASSERT_EQ(reports.size(), 2);
  EXPECT_FALSE(reports[0].has_viewer_timed_out());
  EXPECT_TRUE(reports[1].has_viewer_timed_out());
  EXPECT_GT(Duration(reports[1].disconnected_us()), 1s);

  PlayStream(MakePlan(4));  // Its acknowledgements rule out a partition.
  silent.acknowledgement_limit = silent.size();
  silent.is_reachable = false;
  RunFor(6s);
  EXPECT_EQ(GetReports(pb::REPORT_DISCONNECTED).back().stream_id(), 3);
  EXPECT_TRUE(GetReports(pb::REPORT_DISCONNECTED).back().has_viewer_timed_out());
}

TEST_F(RelayCoreTest, ReportsStreamsWithoutAViewerOnlyWhileItGetsNoCommands) {
  PlayStream(MakePlan(1));
  InstallPlan(MakePlan(2));
  for (int count = 0; count < 10; ++count) {
    RunFor(1s);
    ExecuteCommand({});
  }
  EXPECT_TRUE(GetReports(pb::REPORT_NO_VIEWER).empty());
  RunFor(8s);
  EXPECT_GE(GetReports(pb::REPORT_NO_VIEWER).size(), 3);
  for (const auto& report : GetReports(pb::REPORT_NO_VIEWER)) EXPECT_EQ(report.stream_id(), 2);
}

}  // namespace
}  // namespace wavelength
