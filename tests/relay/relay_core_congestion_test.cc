#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

TEST_F(RelayCoreTest, AQueueOnTheOriginHopCostsYoungStreamsLessThanTheirGuardTime) {
  std::vector<const Viewer*> viewers;
  for (StreamId id = 1; id <= 8; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_relay_buffer_bytes((kRate * 1250ms).count());
    viewers.push_back(&PlayStream(plan));
  }
  RunFor(500ms);
  queueing_delay_ = 280ms;
  for (Duration clock = 510ms; clock <= 1800ms; clock += 10ms) {
    RunFor(10ms);
    for (const Viewer* viewer : viewers) {
      ASSERT_GE(viewer->size(), kRate * (clock - kMinGuardTime)) << ToSeconds(clock);
    }
  }
}

TEST_F(RelayCoreTest, ASeekReplacesTheDeadlineOfAQueuedRead) {
  for (StreamId id = 1; id <= 8; ++id)
    PlayStream(MakeConstantRatePlan(id, kRate, 120s, /*lead=*/20s));
  RunFor(40s);
  resources_.ingress_pacer().SetRate(kRate * 5);
  RunFor(15s);
  for (StreamId id = 1; id <= 2; ++id) {
    pb::StreamPlan plan = MakePlan(id, /*generation=*/2);
    plan.set_min_token_generation(2);
    const Viewer& viewer = PlayStream(plan);
    RunFor(kMinGuardTime);
    EXPECT_GT(viewer.size(), 0_B);
  }
}

TEST_F(RelayCoreTest, CancelsAQueuedReadThatASeekMadeUnnecessary) {
  queueing_delay_ = 500ms;
  PlayStream(MakePlan(1));
  const ReadId id = last_read_.id;
  RunFor(200ms);
  EXPECT_THAT(cancelled_read_ids_, testing::IsEmpty());
  pb::StreamPlan plan = MakePlan(1, /*generation=*/2);
  plan.set_min_token_generation(2);
  plan.mutable_splices(0)->set_source_offset(5000);
  PlayStream(plan);
  RunFor(100ms);
  EXPECT_THAT(cancelled_read_ids_, testing::ElementsAre(id));
}

TEST_F(RelayCoreTest, KeepsAQueuedReadThatBeginsBeforeASwitch) {
  const pb::StreamPlan plan = MakePlan(1);
  const Viewer& viewer = PlayStream(plan);
  RunFor(30s);
  queueing_delay_ = 500ms;
  for (const ReadId id = last_read_.id; last_read_.id == id;) RunFor(10ms);
  const Bytes switch_offset = last_read_.offset + last_read_.size / 2;
  InstallPlan(MakeSwitchPlan(plan, switch_offset));
  RunFor(35s);
  EXPECT_THAT(cancelled_read_ids_, testing::IsEmpty());
  EXPECT_TRUE(viewer.body == MakeSwitchedMedia(switch_offset, kRate * 60s));
}

TEST_F(RelayCoreTest, RepeatsAQueuedReadThatANewPlanNeedsSooner) {
  pb::StreamPlan plan = MakePlan(1);
  const Viewer& viewer = PlayStream(plan);
  RunFor(30s);
  queueing_delay_ = 500ms;
  for (const ReadId id = last_read_.id; last_read_.id == id;) RunFor(10ms);
  const RangeRead queued_read = last_read_;
  plan.set_generation(2);
  plan.set_clock_mode(pb::CLOCK_UNCHANGED);
  plan.set_initial_guard_us(kMinGuardTime.count());
  plan.set_guard_growth_clock_us(Duration(50s).count());
  InstallPlan(plan);
  RunFor(200ms);
  EXPECT_THAT(cancelled_read_ids_, testing::ElementsAre(queued_read.id));
  EXPECT_EQ(last_read_.offset, queued_read.offset);
  EXPECT_LT(last_read_.time_to_deadline, queued_read.time_to_deadline - 3s);
  RunFor(2s);
  EXPECT_EQ(viewer.body, MakeMedia(0, 0_B, viewer.size()));
}

TEST_F(RelayCoreTest, ReadsOnlyDueBytesWhileReadsWaitForThePacer) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_relay_buffer_bytes((kRate * 5s).count());
  PlayStream(plan);
  resources_.ingress_pacer().SetRate(kRate * 8);
  for (StreamId id = 2; id <= 9; ++id) {
    plan = MakeConstantRatePlan(id, kRate * 3 / 4, 120s, /*lead=*/30s);
    plan.set_origin("origin-2");
    PlayStream(plan);
  }
  RunFor(10s);
  for (Duration clock = 10100ms; clock <= 20s; clock += 100ms) {
    RunFor(100ms);
    ASSERT_LE(read_sizes_["origin-0"], kRate * (clock + 50ms)) << ToSeconds(clock);
  }
}

class SlowOriginTest : public RelayCoreTest {
 protected:
  // Both origins keep sending other bytes, so neither is silent.
  void RunWithActiveOrigins(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      RunFor(DeliveryMeter::kSampleInterval);
      for (const char* origin : {"origin-0", "origin-1"}) core_.HandleOriginActivity(origin, now_);
      resources_.delivery_meter().SampleLatePaths(now_);
    }
  }
};

TEST_F(SlowOriginTest, StreamLeavesItOnlyWhenItWouldStall) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(30s);
  delayed_origin_ = "origin-0";
  queueing_delay_ = 450ms;
  RunWithActiveOrigins(5s);
  EXPECT_EQ(core_.counters().origin_switch_count, 0);
  queueing_delay_ = 10s;
  for (Duration clock = 35100ms; clock <= 45s; clock += 100ms) {
    RunWithActiveOrigins(100ms);
    ASSERT_GE(viewer.size(), kRate * (clock - kFullGuardTime)) << ToSeconds(clock);
  }
  EXPECT_EQ(core_.counters().origin_switch_count, 1);
  EXPECT_EQ(GetReports(pb::REPORT_OFF_PLAN).at(0).origin(), "origin-1");
}

TEST_F(SlowOriginTest, StreamStaysIfItsOtherOriginIsAsSlow) {
  queueing_delay_ = 2s;
  pb::StreamPlan plan = MakePlan(1);
  plan.set_origin("origin-1");
  plan.set_backup_origin("origin-0");
  PlayStream(plan);
  PlayStream(MakePlan(2));
  RunWithActiveOrigins(1900ms);
  EXPECT_EQ(core_.counters().origin_switch_count, 0);
}

TEST_F(SlowOriginTest, YoungStreamStaysIfOnlyOldStreamsWaitForItsOtherOrigin) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_origin("origin-1");
  plan.set_backup_origin("origin-0");
  PlayStream(plan);
  RunFor(30s);
  queueing_delay_ = 1500ms;
  for (const ReadId id = last_read_.id; last_read_.id == id;) RunFor(10ms);
  PlayStream(MakePlan(2));
  RunWithActiveOrigins(1400ms);
  EXPECT_EQ(core_.counters().origin_switch_count, 0);
}

TEST_F(SlowOriginTest, StreamDoesNotReturnToTheOriginThatItHasJustLeft) {
  queueing_delay_ = 2s;
  PlayStream(MakePlan(1));
  RunWithActiveOrigins(3s);
  EXPECT_EQ(core_.counters().origin_switch_count, 1);
}

TEST_F(SlowOriginTest, ReadsSustainASceneFarAboveTheMeanRate) {
  constexpr Rate kSceneRate = kRate * 4;
  pb::StreamPlan plan = MakeConstantRatePlan(1, kRate / 2, 600s, /*lead=*/0s);
  plan.set_relay_buffer_bytes((kSceneRate * 2s).count());
  for (pb::Polyline* schedule : {plan.mutable_send_schedule(), plan.mutable_fetch_schedule()}) {
    schedule->Clear();
    AddPoint(*schedule, 0s, 0_B);
    AddPoint(*schedule, 10s, kSceneRate * 10s);
    AddPoint(*schedule, 600s, Bytes(plan.end_offset()));
  }
  queueing_delay_ = 200ms;
  RunWithActiveOrigins(1s);
  const Viewer& viewer = PlayStream(plan);
  for (Duration clock = 100ms; clock <= 10s; clock += 100ms) {
    RunWithActiveOrigins(100ms);
    const Duration guard_time = clock < kGuardRampTime ? kMinGuardTime : 1s;
    ASSERT_GE(viewer.size(), kSceneRate * (clock - guard_time)) << ToSeconds(clock);
  }
}

TEST_F(SlowOriginTest, ReadsCoverAtMostHalfASecondOfAStreamOnASlowPath) {
  queueing_delay_ = 110ms;  // A reply takes longer than a path without a queue may.
  pb::StreamPlan plan = MakePlan(1);
  plan.set_relay_buffer_bytes((kRate * 5s).count());
  const Viewer& viewer = PlayStream(plan);
  for (Duration clock = 100ms; clock <= 30s; clock += 100ms) {
    RunWithActiveOrigins(100ms);
    ASSERT_LE(last_read_.size, kRate * 500ms) << ToSeconds(clock);
  }
  EXPECT_GE(viewer.size(), kRate * 29s);
}

TEST_F(SlowOriginTest, ReadsOnALightlyUsedPathAreLargeUntilItsRepliesAreSlow) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_relay_buffer_bytes((kRate * 5s).count());
  PlayStream(plan);
  RunWithActiveOrigins(30s);
  const int64_t read_count = core_.counters().read_count;
  RunWithActiveOrigins(10s);
  EXPECT_LE(core_.counters().read_count - read_count, 6);
  queueing_delay_ = 400ms;
  RunWithActiveOrigins(4s);
  for (int i = 0; i < 50; ++i) {
    RunWithActiveOrigins(100ms);
    ASSERT_LE(last_read_.size, kRate * 500ms);
  }
}

TEST_F(RelayCoreTest, AWriteThatHasWaitedForTheLinkAddsNoStep) {
  std::vector<const Viewer*> viewers;
  for (StreamId id = 1; id <= 64; ++id)
    viewers.push_back(&PlayStream(MakeConstantRatePlan(id, kRate, 60s, /*lead=*/3s)));
  RunFor(30s);
  resources_.egress_pacer().SetRate(kRate * 66);
  const int64_t write_count = core_.counters().write_count;
  RunFor(9600ms);
  EXPECT_LE(core_.counters().write_count - write_count, 64 * 11);
  for (const Viewer* viewer : viewers) EXPECT_GE(viewer->size(), kRate * 38s);
}

}  // namespace
}  // namespace wavelength
