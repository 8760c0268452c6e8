#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

class RelayFailoverTest : public RelayCoreTest {
 protected:
  static constexpr Bytes kStartOffset = kRate * 10s;

  // The plan of a playing viewer that holds 4 s of video, and waits for `frame_size` more bytes.
  static pb::StreamPlan MakeFailoverPlan(StreamId id, Bytes frame_size) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_clock_mode(pb::CLOCK_RUNNING);
    plan.set_clock_us(Duration(10s).count());
    plan.set_initial_guard_us(Duration(4s).count());
    plan.set_relay_buffer_bytes((kRate * 1s).count());
    for (pb::Polyline* schedule : {plan.mutable_send_schedule(), plan.mutable_fetch_schedule()}) {
      schedule->set_time_us(0, plan.clock_us());
      schedule->set_offset(0, kStartOffset.count());
    }
    plan.set_lead_end_offset((kStartOffset + kRate * 1500ms).count());
    plan.set_first_frame_end_offset((kStartOffset + frame_size).count());
    plan.set_max_first_frame_end_offset(plan.first_frame_end_offset());
    return plan;
  }
};

TEST_F(RelayFailoverTest, FetchesTheFirstFrameWhileItsViewerConnects) {
  constexpr Bytes kFrameSize = kRate * 400ms;
  InstallPlan(MakeFailoverPlan(1, kFrameSize));
  RunFor(2 * kRoundTrip);
  EXPECT_GE(ConnectViewer({1, 1, kStartOffset}).size(), kFrameSize);
}

TEST_F(RelayFailoverTest, FirstFramePrecedesTheLeadsOfEarlierViewersOnAFullLink) {
  constexpr int kStreamCount = 20;
  constexpr Bytes kFrameSize = kRate * 50ms;
  resources_.ingress_pacer().SetRate(kRate * kStreamCount);
  for (StreamId id = 1; id < kStreamCount; ++id) {
    InstallPlan(MakeFailoverPlan(id, kFrameSize));
    ConnectViewer({id, 1, kStartOffset});
  }
  RunFor(60ms);
  InstallPlan(MakeFailoverPlan(kStreamCount, kFrameSize));
  RunFor(150ms);
  EXPECT_GE(ConnectViewer({kStreamCount, 1, kStartOffset}).size(), kFrameSize);
}

TEST_F(RelayFailoverTest, FrameOfSeveralSecondsDoesNotWaitForTheSchedule) {
  constexpr Bytes kFrameSize = kRate * 4s;
  pb::StreamPlan plan = MakeFailoverPlan(1, kRate * 50ms);
  plan.set_max_first_frame_end_offset((kStartOffset + kFrameSize).count());
  InstallPlan(plan);
  const Viewer& viewer = ConnectViewer({1, 1, kStartOffset});
  RunFor(1s);
  EXPECT_GE(viewer.size(), kFrameSize - kRate * 10ms);
}

TEST_F(RelayFailoverTest, ViewerThatIsAheadOfTheScheduleGetsItsFirstFrameAtOnce) {
  constexpr Bytes kLead = kRate * 3s;
  constexpr Bytes kFrameSize = kRate * 100ms;
  InstallPlan(MakeFailoverPlan(1, kLead + kFrameSize));
  const Viewer& viewer = ConnectViewer({1, 1, kStartOffset + kLead});
  RunFor(200ms);
  EXPECT_GE(viewer.size(), kFrameSize);
}

TEST_F(RelayFailoverTest, ReportsWhetherItHasResetAViewer) {
  PlayStream(MakePlan(1));
  RunFor(1s);
  core_.HandleViewerClosed(1, now_);
  ConnectViewer({1, 1, kRate * 1s});
  silent_origins_ = {"origin-0", "origin-1"};
  RunFor(2500ms);
  const std::vector<pb::StreamReport> reports = GetReports(pb::REPORT_DISCONNECTED);
  ASSERT_EQ(reports.size(), 2);
  EXPECT_FALSE(reports[0].has_reset_viewer());
  EXPECT_TRUE(reports[1].has_reset_viewer());
}

}  // namespace
}  // namespace wavelength
