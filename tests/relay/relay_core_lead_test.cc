#include "protocol/path_timing.h"
#include "protocol/timing.h"
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

class RelayLeadTest : public RelayCoreTest {
 protected:
  static pb::StreamPlan MakeLeadingPlan(StreamId id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_lead_end_offset((kRate * 8s).count());
    return plan;
  }

  // Starts `stream_count` streams at once, and returns how far they lead in total after `duration`.
  Bytes MeasureTotalLead(int stream_count, Duration duration) {
    for (int id = 1; id <= stream_count; ++id) PlayStream(MakeLeadingPlan(id));
    RunFor(duration);
    return Bytes(core_.counters().sent_byte_count) - kRate * stream_count * duration;
  }
};

TEST_F(RelayLeadTest, IdleLinksBuildTheGuardTimeOfAFailoverWithinASecond) {
  const Viewer& viewer = PlayStream(MakeLeadingPlan(1));
  RunFor(1s);
  EXPECT_GE(viewer.size(), kRate * (1s + kFailoverGuardTime));
  RunFor(9s);
  EXPECT_LE(viewer.size(), kRate * 10s);
  for (size_t i = 1; i < viewer.write_times.size(); ++i) {
    EXPECT_LE(viewer.write_times[i] - viewer.write_times[i - 1], kAmpleBufferWriteInterval);
  }
}

TEST_F(RelayLeadTest, FetchesABurstBeforeTheViewerConnectsAndWritesItAtOnce) {
  const Bytes burst_size = kRate * 800ms;
  pb::StreamPlan plan = MakePlan(1);
  plan.set_clock_us(plan.clock_us() + 400'000);
  plan.set_relay_buffer_bytes((kRate * 1s).count());
  plan.set_burst_end_offset(burst_size.count());
  InstallPlan(plan);
  RunFor(100ms);
  EXPECT_GE(Bytes(core_.counters().fetched_byte_count), burst_size);
  const Viewer& viewer = ConnectViewer({1, 1});
  RunFor(1ms);
  EXPECT_EQ(viewer.response->burst_end_offset, burst_size);
  EXPECT_EQ(viewer.size(), burst_size);
}

TEST_F(RelayLeadTest, LeadGrowsSlowlyWhileTheViewerAcknowledgesNone) {
  InstallPlan(MakeLeadingPlan(1));
  Viewer& viewer = ConnectViewer({1, 1});
  viewer.acknowledgement_limit = 0_B;
  RunFor(400ms);
  EXPECT_LE(viewer.size(), kRate * 1s);
}

TEST_F(RelayLeadTest, PlanThatStartsAWriteBehindCausesNoSilence) {
  for (StreamId id = 1; id <= 8; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_initial_guard_us(Duration(4s).count());
    const Viewer& viewer = PlayStream(plan);
    RunFor(3s + 120ms * id);
    plan.set_generation(2);
    plan.set_clock_mode(pb::CLOCK_UNCHANGED);
    for (int64_t& time_us : *plan.mutable_send_schedule()->mutable_time_us()) time_us += 1'000'000;
    InstallPlan(plan);
    RunFor(4s);
    for (size_t i = 1; i < viewer.write_times.size(); ++i) {
      EXPECT_LE(viewer.write_times[i] - viewer.write_times[i - 1], 1300ms);
    }
  }
}

TEST_F(RelayLeadTest, StepsShortenBeforeAPeakDrainsASmallClientBuffer) {
  constexpr Bytes kBufferSize = kRate * 4s;
  pb::StreamPlan plan = MakePlan(1);
  plan.set_initial_guard_us(Duration(4s).count());
  plan.set_client_buffer_bytes(kBufferSize.count());
  plan.set_relay_buffer_bytes((1_MiB).count());
  plan.clear_send_schedule();
  plan.clear_fetch_schedule();
  AddPoint(*plan.mutable_fetch_schedule(), 0s, kRate * 60s);
  // In each period the schedule is nearly idle, and then sends 4 s of the mean rate in 1 s.
  const auto evaluate_schedule = [](Duration clock) {
    return kRate * (clock / 5s * 5s + std::min<Duration>(clock % 5s, 4s) / 4 +
                    std::max<Duration>(clock % 5s - 4s, 0s) * 4);
  };
  for (Duration clock = 0s; clock <= 60s; clock += 1s) {
    AddPoint(*plan.mutable_send_schedule(), clock, evaluate_schedule(clock));
  }
  const Viewer& viewer = PlayStream(plan);
  for (Duration clock = 20ms; clock < 50s; clock += 20ms) {
    RunFor(20ms);
    ASSERT_LT(evaluate_schedule(clock) - viewer.size(), kBufferSize / 2) << ToSeconds(clock);
  }
}

TEST_F(RelayLeadTest, ViewerWhoseWritesWaitBehindStartingStreamsGetsKeepalives) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(30s);
  resources_.egress_pacer().SetRate(kRate * 10);
  for (StreamId id = 2; id <= 15; ++id) PlayStream(MakeLeadingPlan(id));
  const Bytes size = viewer.size();
  RunFor(4s);
  ASSERT_LT(viewer.size() - size, kRate * 2s);
  EXPECT_LT(now_ - viewer.write_times.back(), 1300ms);
  for (size_t i = 1; i < viewer.write_times.size(); ++i) {
    EXPECT_LT(viewer.write_times[i] - viewer.write_times[i - 1], 1300ms);
  }
}

TEST_F(RelayLeadTest, ViewerAheadOfANewScheduleGetsKeepalives) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(10s);
  pb::StreamPlan plan = MakeConstantRatePlan(1, kRate / 2, 120s, /*lead=*/50ms);
  plan.set_generation(2);
  plan.set_clock_mode(pb::CLOCK_UNCHANGED);
  InstallPlan(plan);
  const Bytes size = viewer.size();
  for (int step_index = 0; step_index < 40; ++step_index) {
    RunFor(100ms);
    ASSERT_LT(now_ - viewer.write_times.back(), kAmpleBufferWriteInterval);
  }
  EXPECT_LT(viewer.size() - size, 20_B);
}

TEST_F(RelayLeadTest, DecodedBoundOverridesTheEstimatedGuardTime) {
  constexpr Duration kGuardTime = 600ms;
  pb::StreamPlan plan = MakePlan(1);
  plan.set_initial_guard_us(Duration(4s).count());
  AddPoint(*plan.mutable_decoded_bound(), kGuardTime, 0_B);
  AddPoint(*plan.mutable_decoded_bound(), kGuardTime + 10s, kRate * 10s);
  const Viewer& viewer = PlayStream(plan);
  RunFor(5s);
  EXPECT_GE(viewer.write_times.size(), 5s / (kGuardTime / 3));
  EXPECT_LE(last_read_.time_to_deadline, kGuardTime);
  RunFor(10s);
  EXPECT_GE(last_read_.time_to_deadline, 2s);
}

TEST_F(RelayLeadTest, WritesOfAStartingStreamDoNotWaitForTheOrigin) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_relay_buffer_bytes((kRate * 1s).count());
  queueing_delay_ = 80ms;
  InstallPlan(plan);
  RunFor(150ms);
  const Viewer& viewer = ConnectViewer({plan.stream_id(), plan.generation()});
  for (Duration clock = 10ms; clock < 1s; clock += 10ms) {
    RunFor(10ms);
    ASSERT_GE(viewer.size(), kRate * (clock - 125ms)) << ToSeconds(clock);
  }
}

TEST_F(RelayLeadTest, SlowOriginLeavesTheShortSilenceTimeoutTimeForARetransmission) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_initial_guard_us(Duration(4s).count());
  plan.set_client_buffer_bytes((kRate * 4s).count());
  const Viewer& viewer = PlayStream(plan);
  for (int i = 0; i < 20; ++i) {
    queueing_delay_ = i % 2 == 0 ? 0ms : 470ms;
    RunFor(2s);
  }
  const Duration max_gap = kRelaySilenceTimeout - kSlowestAccessPath.GetReplyTimeout(1);
  for (size_t i = 1; i < viewer.write_times.size(); ++i) {
    EXPECT_LE(viewer.write_times[i] - viewer.write_times[i - 1], max_gap);
  }
}

TEST_F(RelayLeadTest, ScarceLeadRateGoesToTheStreamsWithTheLeastBuffered) {
  constexpr Duration kStartInterval = 250ms;
  constexpr size_t kMeasuredAge = 4;  // In start intervals.
  max_lead_rate_ = kRate * 4;
  std::vector<const Viewer*> viewers;
  for (StreamId id = 1; id <= 60; ++id) {
    viewers.push_back(&PlayStream(MakeLeadingPlan(id)));
    RunFor(kStartInterval);
    if (viewers.size() < kMeasuredAge) continue;
    EXPECT_GE(viewers[viewers.size() - kMeasuredAge]->size(),
              kRate * (kStartInterval * kMeasuredAge + 100ms))
        << id;
  }
}

TEST_F(RelayLeadTest, PrefetchOfSeveralReadsDoesNotWaitForAStep) {
  const Bytes size = resources_.max_transfer_size() * 3;
  for (StreamId id = 1; id <= 4; ++id) {
    pb::StreamPlan plan = MakeConstantRatePlan(id, size / 240ms, 10s, /*lead=*/0s);
    plan.set_relay_buffer_bytes(size.count());
    InstallPlan(plan);
    RunFor(kRoundTrip * 3);
    EXPECT_EQ(read_sizes_["origin-0"], size * id);
  }
}

TEST_F(RelayLeadTest, LeadsUseUpToHalfOfTheIdleCapacity) {
  const Bytes lead = MeasureTotalLead(/*stream_count=*/300, 1500ms);
  EXPECT_GT(lead, 15_Mbps * 1500ms);
  EXPECT_LE(lead, (100_Mbps - kRate * 300) / 2 * 1500ms);
}

TEST_F(RelayLeadTest, LeadsGrowAtATenthOfALinkThatIsNearlyFull) {
  resources_.egress_pacer().SetRate(45_Mbps);
  const Bytes lead = MeasureTotalLead(/*stream_count=*/300, 1500ms);
  EXPECT_GT(lead, 0_B);
  EXPECT_LE(lead, 4500_kbps * 1500ms);
}

}  // namespace
}  // namespace wavelength
