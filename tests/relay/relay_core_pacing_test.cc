#include <span>

#include "protocol/timing.h"
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

TEST_F(RelayCoreTest, SendsEveryByteWithinOneIntervalOfTheScheduleAndNeverAhead) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  for (Duration clock = 10ms; clock <= 60s; clock += 10ms) {
    RunFor(10ms);
    const Duration max_interval = clock < 8s ? kMaxWriteInterval : kAmpleBufferWriteInterval;
    const Duration max_lag = (clock < 1200ms ? 120ms : max_interval) + kRoundTrip;
    ASSERT_LE(viewer.size(), kRate * clock);
    ASSERT_GE(viewer.size() + kRate * max_lag, kRate * clock);
    ASSERT_LE(read_sizes_["origin-0"], kRate * (clock + 50ms));
  }
  RunFor(2s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
  EXPECT_LT(viewer.write_times.size(), 90);
  EXPECT_EQ(viewer.is_complete, true);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), IsEmpty());
  EXPECT_EQ(resources_.allocator().GetAllocatedSize(), 0_B);
}

TEST_F(RelayCoreTest, WritesMoreOftenToASmallClientBuffer) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_client_buffer_bytes((kRate * 1200ms).count());
  const Viewer& viewer = PlayStream(plan);
  RunFor(20s);
  EXPECT_EQ(viewer.write_times.back() - viewer.write_times.end()[-2], 120ms);
}

TEST_F(RelayCoreTest, WritesMoreOftenWhileThePlanKeepsLittleGuardTime) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_initial_guard_us(Duration(600ms).count());
  plan.set_guard_growth_clock_us(Duration(20s).count());
  const Viewer& viewer = PlayStream(plan);
  RunFor(20s);
  EXPECT_EQ(viewer.write_times.back() - viewer.write_times.end()[-2], 120ms);
  RunFor(10s);
  EXPECT_GT(viewer.write_times.back() - viewer.write_times.end()[-2], 400ms);
}

TEST_F(RelayCoreTest, MergesReadsWithinALargeRelayBuffer) {
  const Viewer& viewer = PlayStream(MakeConstantRatePlan(1, kRate, 120s, /*lead=*/10s));
  RunFor(40s);
  const RelayCounters before = core_.counters();
  for (int i = 0; i < 400; ++i) {
    RunFor(100ms);
    ASSERT_LE(resources_.allocator().GetAllocatedSize(), kRate * 10s + 4_KiB);
    ASSERT_GE(read_sizes_["origin-0"] - viewer.size(), kRate * 7s);
  }
  EXPECT_LE(core_.counters().read_count - before.read_count, 27);
}

TEST_F(RelayCoreTest, ReadsAheadByHalfOfTheGuardTimeWithinItsReservedBuffer) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_relay_buffer_bytes((kRate * 5s).count());
  PlayStream(plan);
  for (Duration clock = 100ms; clock <= 50s; clock += 100ms) {
    RunFor(100ms);
    ASSERT_LE(read_sizes_["origin-0"], kRate * (clock + (clock < 1s ? 500ms : 2050ms)));
  }
  EXPECT_LE(core_.counters().read_count, 40);
}

TEST_F(RelayCoreTest, FetchesOnlyTheLeadBeforeTheViewerConnects) {
  InstallPlan(MakePlan(1));
  RunFor(3s);
  EXPECT_EQ(read_sizes_["origin-0"], kRate * 50ms);
  EXPECT_EQ(ConnectViewer({1, 1}).response->clock, 0s);
  RunFor(2900ms);
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), SizeIs(3));
}

TEST_F(RelayCoreTest, ServesYoungStreamsFirstWhenTheLinkIsTooSlow) {
  std::vector<const Viewer*> old_viewers;
  for (StreamId id = 1; id <= 48; ++id) old_viewers.push_back(&PlayStream(MakePlan(id)));
  RunFor(12s);
  resources_.egress_pacer().SetRate(kRate * 30);
  RunFor(1s);
  const Viewer& young_viewer = PlayStream(MakePlan(99));
  RunFor(2s);
  EXPECT_GE(young_viewer.size(), kRate * 1700ms);
  for (const Viewer* viewer : old_viewers) {
    EXPECT_GE(viewer->size(), kRate * 12500ms);
    EXPECT_LE(viewer->size(), kRate * 14900ms);
  }
}

TEST_F(RelayCoreTest, KeepsTheDeadlineOfLateBytesWhileTheGuardTimeGrows) {
  constexpr int kStreamCount = 30;
  constexpr Duration kGuardTime = 2500ms;
  for (StreamId id = 1; id <= kStreamCount; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_initial_guard_us(kGuardTime.count());
    plan.set_guard_growth_clock_us(Duration(60s).count());
    PlayStream(plan);
  }
  const Viewer& young_viewer = PlayStream(MakePlan(99));
  resources_.egress_pacer().SetRate(kRate * kStreamCount / 2);
  RunFor(4s);
  const Bytes other_size = Bytes(core_.counters().sent_byte_count) - young_viewer.size();
  const Duration other_deadline = other_size / (kRate * kStreamCount) + kGuardTime;
  // The young stream's guard time grows by 0.4 s in each second of its schedule.
  const Duration young_deadline = young_viewer.size() / kRate * 7 / 5 + kMinGuardTime;
  EXPECT_GE(young_deadline, other_deadline - 200ms);
}

TEST_F(RelayCoreTest, CatchesUpAtTwiceItsRateAtMost) {
  pb::StreamPlan plan = MakePlan(1);
  plan.clear_backup_origin();
  const Viewer& viewer = PlayStream(plan);
  RunFor(10s);
  silent_origins_ = {"origin-0"};
  RunFor(10s);
  silent_origins_.clear();
  const Bytes size = viewer.size();
  RunFor(5s);
  EXPECT_LE(viewer.size() - size, kRate * 11s);
  RunFor(10s);
  EXPECT_GE(viewer.size(), kRate * 34s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, viewer.size()));
}

TEST_F(RelayCoreTest, ContinuesFromTheBackupOfASilentOrigin) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(10s);
  silent_origins_ = {"origin-0"};
  RunFor(kAmpleBufferWriteInterval + 900ms);
  EXPECT_GT(read_sizes_["origin-1"], 0_B);
  RunFor(3100ms);
  EXPECT_GE(viewer.size(), kRate * 14s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, viewer.size()));
  EXPECT_EQ(GetReports(pb::REPORT_OFF_PLAN).at(0).origin(), "origin-1");
}

TEST_F(RelayCoreTest, DisconnectsTheViewerWhenBothOriginsAreSilent) {
  PlayStream(MakePlan(1));
  RunFor(10s);
  silent_origins_ = {"origin-0", "origin-1"};
  RunFor(2500ms);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
}

TEST_F(RelayCoreTest, LeadsTheScheduleByHalfOfTheDistanceToTheLeadEndOffset) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_lead_end_offset((kRate * 1500ms).count());
  const Viewer& viewer = PlayStream(plan);
  RunFor(300ms);
  EXPECT_GE(viewer.size(), kRate * 750ms);
  EXPECT_LE(viewer.size(), kRate * 900ms);
  RunFor(1200ms);
  EXPECT_LE(viewer.size(), kRate * 1500ms);
  EXPECT_LT(now_ - viewer.write_times.back(), kMaxWriteInterval);
}

TEST_F(RelayCoreTest, LeadsDelayNoDueBytesWhenEveryStreamOfAFullLinkStarts) {
  constexpr int kStreamCount = 30;
  constexpr Rate kLowRate = kRate / 4;
  resources_.egress_pacer().SetRate(kLowRate * kStreamCount);
  std::vector<const Viewer*> viewers;
  for (StreamId id = 1; id <= kStreamCount; ++id) {
    pb::StreamPlan plan = MakeConstantRatePlan(id, kLowRate, 60s, /*lead=*/0s);
    plan.set_lead_end_offset((kLowRate * 2500ms).count());
    viewers.push_back(&PlayStream(plan));
  }
  for (Duration clock = 100ms; clock <= 1500ms; clock += 100ms) {
    RunFor(100ms);
    for (const Viewer* viewer : viewers)
      ASSERT_GE(viewer->size() + kLowRate * kFirstFrameGuardTime, kLowRate * clock);
  }
}

TEST_F(RelayCoreTest, SwitchesNoOriginWhenAllAreSilent) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(2s);
  silent_origins_ = {"origin-0", "origin-1"};
  RunFor(1s);
  EXPECT_EQ(viewer.is_complete, false);
  EXPECT_EQ(core_.counters().origin_switch_count, 0);
}

TEST_F(RelayCoreTest, ContinuesFromTheBackupOfAnOriginWithoutTheTitle) {
  origins_without_title_ = {"origin-0"};
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(400ms);
  EXPECT_GE(viewer.size(), kRate * 250ms);
}

TEST_F(RelayCoreTest, RetriesSlowlyWhenNoOriginHasTheTitle) {
  origins_without_title_ = {"origin-0", "origin-1"};
  PlayStream(MakePlan(1));
  RunFor(10s);
  EXPECT_LT(core_.counters().read_count, 100);
}

TEST_F(RelayCoreTest, TreatsAViewerThatStopsReadingAsPaused) {
  Viewer& viewer = PlayStream(MakePlan(1));
  viewer.acknowledgement_limit = kRate * 10s;
  RunFor(300s);
  EXPECT_THAT(GetReports(pb::REPORT_BLOCKED), SizeIs(1));
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), IsEmpty());
  EXPECT_LE(resources_.allocator().GetAllocatedSize(), kRate * 2500ms);

  viewer.acknowledgement_limit = 1_GiB;
  RunFor(5s);
  EXPECT_FALSE(GetReports(pb::REPORT_OFF_PLAN).empty());
  EXPECT_NEAR(viewer.size() / (kRate * 1s), 15.5, 1);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, viewer.size()));
}

TEST_F(RelayCoreTest, BoundsTheBufferOfASlowReader) {
  Viewer& viewer = PlayStream(MakeConstantRatePlan(1, kRate, 120s, /*lead=*/2s));
  for (Duration clock = 1s; clock < 60s; clock += 1s) {
    viewer.acknowledgement_limit = kRate * (clock / 5);
    RunFor(1s);
    ASSERT_LE(resources_.allocator().GetAllocatedSize(), kRate * 2s + 4_KiB);
  }
  EXPECT_FALSE(viewer.is_complete.has_value());
  EXPECT_LT(Duration(GetReports(pb::REPORT_OFF_PLAN).back().clock_us()), 17s);
}

TEST_F(RelayCoreTest, DisconnectsAViewerThatAcknowledgesNothing) {
  Viewer& viewer = PlayStream(MakePlan(1));
  viewer.acknowledgement_limit = kRate * 10s;
  viewer.is_reachable = false;
  RunFor(10s + kViewerSilenceTimeout + 2 * kAmpleBufferWriteInterval);
  EXPECT_EQ(viewer.is_complete, false);
  EXPECT_EQ(Bytes(GetReports(pb::REPORT_DISCONNECTED).at(0).acknowledged_offset()), kRate * 10s);
}

TEST_F(RelayCoreTest, ResetsASoleViewerThatAcknowledgesNothingWithinTheFailoverTarget) {
  Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(20s);
  viewer.acknowledgement_limit = viewer.size();
  viewer.is_reachable = false;
  RunFor(1700ms);
  EXPECT_EQ(viewer.is_complete, false);
}

TEST_F(RelayCoreTest, ResetsAllViewersIfManyAreSilentButNoneJustAfterAWrite) {
  std::vector<Viewer*> viewers;
  for (StreamId id = 1; id <= 50; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_origin("origin-" + std::to_string(id));  // Spreads the writes over the interval.
    viewers.push_back(&PlayStream(plan));
    RunFor(400ms);
  }
  for (Viewer* viewer : viewers) {
    viewer->acknowledgement_limit = viewer->size();
    viewer->is_reachable = false;
  }
  for (Duration time = 0s; time < 900ms; time += 1ms) {
    RunFor(1ms);
    std::erase_if(viewers, [&](const Viewer* viewer) {
      EXPECT_TRUE(!viewer->is_complete || now_ - viewer->write_times.back() >= 50ms);
      return viewer->is_complete.has_value();
    });
  }
  EXPECT_THAT(viewers, IsEmpty());
}

TEST_F(RelayCoreTest, BackdatesACloseThatItReadsAfterItsOwnPause) {
  PlayStream(MakePlan(1));
  RunFor(20s);
  now_ += 10s;
  core_.HandleViewerClosed(/*viewer=*/1, now_);
  EXPECT_GE(Duration(GetReports(pb::REPORT_DISCONNECTED).at(0).disconnected_us()), 5s);
}

TEST_F(RelayCoreTest, ARequestFromBeforeItsOwnPauseDoesNotShowThatTheViewerIsAlive) {
  const pb::StreamPlan plan = MakePlan(1);
  InstallPlan(plan);
  ConnectViewer({.stream_id = 1, .generation = plan.generation(), .age = 10s});
  core_.HandleViewerClosed(/*viewer=*/1, now_);
  EXPECT_GE(Duration(GetReports(pb::REPORT_DISCONNECTED).at(0).disconnected_us()), 5s);
}

TEST_F(RelayCoreTest, ExcludesItsOwnPauseFromTheConnectedTimeOfASilentViewer) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_is_stock_player(true);
  Viewer& viewer = PlayStream(plan);
  RunFor(20s);
  viewer.acknowledgement_limit = viewer.size();
  viewer.is_reachable = false;
  now_ += 5s;
  RunFor(kViewerSilenceTimeout - 100ms);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), IsEmpty());
  RunFor(2s);
  const Duration age(GetReports(pb::REPORT_DISCONNECTED).at(0).disconnected_us());
  EXPECT_NEAR(ToSeconds(age), 5, ToSeconds(kAmpleBufferWriteInterval));
}

TEST_F(RelayCoreTest, ServesStreamsFromACacheFillAndFromTheOriginAfterItsRelease) {
  pb::StreamPlan fill = MakeConstantRatePlan(100, kRate * 2, 30s, /*lead=*/1s);
  fill.set_is_cache_fill(true);
  fill.set_origin("origin-2");
  InstallPlan(fill);
  std::vector<const Viewer*> viewers;
  for (StreamId id = 1; id <= 3; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_cache_fill_id(100);
    viewers.push_back(&PlayStream(plan));
  }
  RunFor(40s);
  EXPECT_EQ(read_sizes_["origin-0"], 0_B);
  EXPECT_EQ(read_sizes_["origin-2"], kRate * 60s);

  ExecuteCommand(MakeReleaseCommand(fill));
  RunFor(500ms);
  EXPECT_EQ(read_sizes_["origin-0"], 0_B);
  for (StreamId id = 1; id <= 3; ++id) {
    pb::StreamPlan plan = MakePlan(id, /*generation=*/2);
    plan.set_clock_mode(pb::CLOCK_UNCHANGED);
    InstallPlan(plan);
  }
  RunFor(21500ms);
  for (const Viewer* viewer : viewers) EXPECT_TRUE(viewer->body == MakeMedia(0, 0_B, kRate * 60s));
  EXPECT_EQ(resources_.allocator().GetAllocatedSize(), 0_B);
}

TEST_F(RelayCoreTest, WaitsWhileThePoolIsExhausted) {
  StreamBuffer whole_pool(resources_.allocator());
  whole_pool.Extend(resources_.allocator().pool_size());
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(1s);
  EXPECT_GT(core_.counters().pool_exhaustion_count, 0);
  whole_pool.Reset(0_B);
  RunFor(2s);
  EXPECT_GE(viewer.size(), kRate * 2500ms);
}

TEST_F(RelayCoreTest, DisconnectsSetTopViewersSoonerWhenNoViewerAcknowledges) {
  std::vector<Viewer*> viewers;
  for (StreamId id = 1; id <= 4; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_is_stock_player(id == 4);
    viewers.push_back(&PlayStream(plan));
  }
  const auto stop_acknowledging = [&](size_t first_index) {
    for (Viewer* viewer : std::span(viewers).subspan(first_index, 2)) {
      viewer->acknowledgement_limit = viewer->size();
      viewer->is_reachable = false;
    }
    RunFor(1700ms);
  };
  RunFor(20s);
  stop_acknowledging(0);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), IsEmpty());
  stop_acknowledging(2);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(3));
  EXPECT_FALSE(viewers.back()->is_complete.has_value());
}

TEST_F(RelayCoreTest, WritesMoreOftenWhileAViewerIsBehindItsSchedule) {
  pb::StreamPlan plan = MakePlan(1);
  plan.clear_backup_origin();
  const Viewer& viewer = PlayStream(plan);
  RunFor(30s);
  silent_origins_ = {"origin-0"};
  RunFor(6s);
  silent_origins_.clear();
  RunFor(1500ms);
  for (int i = 0; i < 4; ++i) {
    const Bytes size = viewer.size();
    RunFor(kMaxWriteInterval);
    EXPECT_GT(viewer.size(), size);
  }
}

TEST_F(RelayCoreTest, KeepsWritingToAViewerWithGuardTimeWhileItsOriginIsSlow) {
  pb::StreamPlan plan = MakePlan(1);
  plan.clear_backup_origin();
  const Viewer& viewer = PlayStream(plan);
  RunFor(30s);
  silent_origins_ = {"origin-0"};
  for (int i = 0; i < 30; ++i) {
    RunFor(100ms);
    ASSERT_LT(now_ - viewer.write_times.back(), kAmpleBufferSilenceTimeout);
  }
}

// Its next plan may state more guard time, and so delay its next read.
TEST_F(RelayCoreTest, WithholdsKeepaliveBytesFromAViewerWithLittleGuardTime) {
  pb::StreamPlan plan = MakePlan(1);
  plan.clear_backup_origin();
  plan.set_initial_guard_us(Duration(800ms).count());
  plan.set_guard_growth_clock_us(Duration(60s).count());
  const Viewer& viewer = PlayStream(plan);
  RunFor(5s);
  silent_origins_ = {"origin-0"};
  RunFor(2s);
  EXPECT_LT(now_ - viewer.write_times.back(), kRelaySilenceTimeout);
}

TEST_F(RelayCoreTest, NewPlanDoesNotPostponeBytesThatAreAlreadyDue) {
  pb::StreamPlan plan = MakePlan(1);
  const Viewer& viewer = PlayStream(plan);
  RunFor(30s);
  silent_origins_ = {"origin-0"};
  while (GetReports(pb::REPORT_OFF_PLAN).empty()) RunFor(5ms);
  const Bytes size = viewer.size();
  plan.set_generation(2);
  plan.set_clock_mode(pb::CLOCK_UNCHANGED);
  plan.set_origin("origin-1");
  InstallPlan(plan);
  RunFor(3 * kRoundTrip);
  EXPECT_GE(viewer.size() - size, kRate * 800ms);
}

TEST_F(RelayCoreTest, WithoutOriginsKeepsOnlyStreamsThatAreCachedInFull) {
  std::vector<const Viewer*> viewers;
  pb::StreamPlan plan;
  for (const int fill_speed : {2, 10}) {
    pb::StreamPlan fill =
        MakeConstantRatePlan(100 + fill_speed, kRate * fill_speed, 60s / fill_speed, /*lead=*/1s);
    fill.set_is_cache_fill(true);
    InstallPlan(fill);
    plan = MakePlan(fill_speed);
    plan.set_cache_fill_id(fill.stream_id());
    viewers.push_back(&PlayStream(plan));
  }
  RunFor(10s);
  silent_origins_ = {"origin-0", "origin-1"};
  RunFor(1500ms);
  EXPECT_EQ(viewers[0]->is_complete, false);
  PreparePlan(MakeSwitchPlan(plan, kRate * 20s));
  EXPECT_THAT(GetReports(pb::REPORT_REJECTED), SizeIs(1));
  RunFor(52s);
  EXPECT_EQ(viewers[1]->is_complete, true);
}

TEST_F(RelayCoreTest, CacheFillCatchesUpAfterALongOutageWithoutOverdueReads) {
  pb::StreamPlan fill = MakeConstantRatePlan(100, kRate, 60s, /*lead=*/0s);
  fill.set_is_cache_fill(true);
  InstallPlan(fill);
  silent_origins_ = {"origin-0"};
  RunFor(10s);
  silent_origins_.clear();
  RunFor(4s);
  EXPECT_GT(last_read_.time_to_deadline, 1s);
  RunFor(16s);
  EXPECT_GT(read_sizes_["origin-0"], kRate * 29s);
  EXPECT_LT(last_read_.time_to_deadline, 1s);
}

TEST_F(RelayCoreTest, CacheFillYieldsACongestedOriginUntilAStreamNeedsItsNextBytes) {
  queueing_delay_ = 600ms;
  pb::StreamPlan uncached_plan = MakePlan(1);
  uncached_plan.mutable_splices(0)->set_rendition(1);
  PlayStream(uncached_plan);
  RunFor(200ms);
  pb::StreamPlan fill = MakeConstantRatePlan(100, kRate * 2, 30s, /*lead=*/0s);
  fill.set_is_cache_fill(true);
  InstallPlan(fill);
  RunFor(150ms);
  ASSERT_EQ(last_read_.rendition, 0);
  EXPECT_GE(last_read_.time_to_deadline, kFailoverGuardTime);

  pb::StreamPlan cached_plan = MakePlan(2);
  cached_plan.set_cache_fill_id(100);
  PlayStream(cached_plan);
  RunFor(200ms);
  ASSERT_EQ(last_read_.rendition, 0);
  EXPECT_LE(last_read_.time_to_deadline, kMinGuardTime);
}

TEST(RelayResourcesTest, LimitsTheTimeOfOneTransferOnASlowLink) {
  EXPECT_EQ(RelayResources(4_MiB, 1_Gbps, 20_Mbps, 1).max_transfer_size(), 20_Mbps * 40ms);
  EXPECT_EQ(RelayResources(4_MiB, 1_Gbps, 1_Gbps, 1).max_transfer_size(), kMaxReadSize);
}

}  // namespace
}  // namespace wavelength
