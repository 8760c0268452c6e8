// The relay delivers each plan, and no viewer gets much more than its plan.
#include "protocol/guard_margin.h"
#include "protocol/timing.h"
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

TEST_F(RelayCoreTest, WritesABusySceneInShortSteps) {
  pb::StreamPlan plan = MakePlan(1);
  for (const int64_t value : {(kRate * 40s).count(), (kRate * 42s).count(), int64_t{500'000}}) {
    plan.add_busy_scenes(value);
  }
  const Viewer& viewer = PlayStream(plan);
  RunFor(40s);
  for (Duration clock = 40s; clock <= 42s; clock += 10ms, RunFor(10ms)) {
    ASSERT_GE(viewer.size(), kRate * (clock - kMinGuardWriteInterval - kRoundTrip));
  }
  RunFor(3s);
  const size_t write_count = viewer.write_times.size();
  RunFor(10s);
  EXPECT_LE(viewer.write_times.size() - write_count, 12);
}

TEST_F(RelayCoreTest, DeliversMoreThanOneReadForEachRoundTrip) {
  queueing_delay_ = 40ms;
  const Rate rate = resources_.max_transfer_size() * 2 / (kRoundTrip + queueing_delay_);
  const Viewer& viewer = PlayStream(MakeConstantRatePlan(1, rate, 10s, /*lead=*/500ms));
  RunFor(8s);
  EXPECT_GE(viewer.size(), rate * 7s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, viewer.size()));
}

TEST_F(RelayCoreTest, AReconnectionLoopFetchesLittleMoreThanItsPlan) {
  PlayStream(MakePlan(1));
  RunFor(10s);
  const Bytes former_size = requested_size_;
  for (int count = 0; count < 2000; ++count) {
    ConnectViewer({1, 1, kRate * 5s});
    RunFor(count % 2 == 0 ? 1ms : 29ms);
  }
  EXPECT_LT(requested_size_ - former_size, kRate * 30s * 3);

  const Viewer& viewer = ConnectViewer({1, 1, kRate * 5s});
  RunFor(60s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, kRate * 5s, kRate * 55s));
}

TEST_F(RelayCoreTest, AFloodOfRangeProbesIsPaced) {
  InstallPlan(MakePlan(1));
  for (int count = 0; count < 2000; ++count) {
    ConnectViewer({1, 1, 900'000_B, 900'000_B + kMaxProbeSize});
    RunFor(5ms);
  }
  EXPECT_LT(requested_size_, kMaxProbeSize * 250);

  const Viewer& viewer = ConnectViewer({1, 1, 900'000_B, 900'002_B});
  RunFor(2s);
  EXPECT_EQ(viewer.body, MakeMedia(0, 900'000_B, 2_B));
}

TEST_F(RelayCoreTest, APlayerReconnectsBeforeAnUpgradedStreamOutgrowsItsStatedLength) {
  const Bytes length = kRate * 10s;
  InstallPlan(MakeConstantRatePlan(1, kRate, 10s, /*lead=*/50ms));
  MediaRequest request{
      .stream_id = 1, .generation = 1, .stated_length = length, .renews_length = true};
  const Viewer& first = ConnectViewer(request);
  EXPECT_EQ(first.response->stated_length, length);
  InstallPlan(MakeSwitchPlan(MakePlan(1), length / 2));
  RunFor(14s);
  EXPECT_EQ(first.is_complete, false);
  EXPECT_EQ(first.size(), length - 1_B);

  request.offset = first.size();
  const Viewer& second = ConnectViewer(request);
  EXPECT_EQ(second.response->stated_length, kRate * 60s);
  RunFor(60s);
  EXPECT_EQ(second.is_complete, true);
  EXPECT_TRUE(first.body + second.body == MakeSwitchedMedia(length / 2, kRate * 60s));
}

TEST_F(RelayCoreTest, SendsKeepalivesWhileTheScheduleStandsStill) {
  pb::StreamPlan plan = MakePlan(1);
  plan.clear_send_schedule();
  AddPoint(*plan.mutable_send_schedule(), 0s, 0_B);
  AddPoint(*plan.mutable_send_schedule(), 2s, kRate * 2s);
  AddPoint(*plan.mutable_send_schedule(), 30s, kRate * 2s);
  AddPoint(*plan.mutable_send_schedule(), 88s, kRate * 60s);
  const Viewer& viewer = PlayStream(plan);
  for (int second = 0; second < 30; ++second) {
    RunFor(1s);
    ASSERT_LT(now_ - viewer.write_times.back(), kRelaySilenceTimeout);
  }
}

TEST_F(RelayCoreTest, MarksTheWriteThatEndsTheResponse) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(62s);
  EXPECT_THAT(viewer.end_sizes, testing::ElementsAre(kRate * 60s));
}

}  // namespace
}  // namespace wavelength
