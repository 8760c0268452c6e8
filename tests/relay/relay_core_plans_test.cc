#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

TEST_F(RelayCoreTest, PreparedPlanHasNoEffectAndExpires) {
  PreparePlan(MakePlan(1));
  RunFor(11s);
  EXPECT_EQ(core_.counters().read_count, 0);
  CommitPlan(MakePlan(1));
  EXPECT_EQ(GetReports(pb::REPORT_MISSED).at(0).subject_generation(), 1);
  EXPECT_EQ(core_.stream_count(), 0);
}

TEST_F(RelayCoreTest, RejectsMalformedPlans) {
  pb::StreamPlan descending = MakePlan(1);
  AddPoint(*descending.mutable_send_schedule(), 70s, 1_B);
  pb::StreamPlan without_splices = MakePlan(2);
  without_splices.clear_splices();
  const pb::StreamPlan without_predecessor = MakeSwitchPlan(MakePlan(3), 1_KiB);
  for (const auto& plan : {descending, without_splices, without_predecessor}) PreparePlan(plan);
  EXPECT_THAT(GetReports(pb::REPORT_REJECTED), SizeIs(3));
}

TEST_F(RelayCoreTest, HoldsARequestUntilItsPlanArrivesAndTakesTheTokenAsTheCommit) {
  const Viewer& viewer = ConnectViewer({1, 1});
  const Viewer& viewer_without_plan = ConnectViewer({2, 1});
  RunFor(300ms);
  PreparePlan(MakePlan(1));
  EXPECT_EQ(viewer.response->clock, -300ms);
  CommitPlan(MakePlan(1));
  EXPECT_THAT(GetReports(pb::REPORT_MISSED), IsEmpty());
  RunFor(700ms);
  EXPECT_EQ(viewer_without_plan.refusal, MediaRefusalReason::kUnknownStream);
}

TEST_F(RelayCoreTest, SeekFencesTheOldConnectionAndToken) {
  const Viewer& old_viewer = PlayStream(MakePlan(1));
  RunFor(2s);
  pb::StreamPlan seek = MakePlan(1, 2);
  seek.set_min_token_generation(2);
  seek.mutable_splices(0)->set_source_offset(7777);
  const Viewer& viewer = PlayStream(seek);
  EXPECT_EQ(old_viewer.is_complete, false);
  EXPECT_EQ(ConnectViewer({1, 1}).refusal, MediaRefusalReason::kStaleToken);
  RunFor(2s);
  EXPECT_GT(viewer.size(), kRate * 1s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 7777_B, viewer.size()));
}

TEST_F(RelayCoreTest, ReleaseSparesANewerGeneration) {
  const Viewer& viewer = PlayStream(MakePlan(1, 2));
  RunFor(1s);
  ExecuteCommand(MakeReleaseCommand(MakePlan(1, 1)));
  EXPECT_FALSE(viewer.is_complete.has_value());
  ExecuteCommand(MakeReleaseCommand(MakePlan(1, 2)));
  EXPECT_EQ(viewer.is_complete, false);
  EXPECT_EQ(resources_.allocator().GetAllocatedSize(), 0_B);
}

TEST_F(RelayCoreTest, SwitchKeepsTheBufferedBytesThatAreStillValid) {
  const pb::StreamPlan plan = MakeConstantRatePlan(1, kRate, 60s, /*lead=*/8s);
  const Viewer& viewer = PlayStream(plan);
  RunFor(20s);
  InstallPlan(MakeSwitchPlan(plan, kRate * 24s));
  RunFor(42s);
  EXPECT_EQ(GetReports(pb::REPORT_APPLIED).at(0).subject_generation(), 2);
  EXPECT_TRUE(viewer.body == MakeSwitchedMedia(kRate * 24s, kRate * 60s));
  EXPECT_LE(read_sizes_["origin-0"], kRate * 64s);
}

TEST_F(RelayCoreTest, SwitchBetweenCachedRenditionsReadsNothingFromTheOrigin) {
  for (const uint32_t rendition : {0, 1}) {
    pb::StreamPlan fill = MakeConstantRatePlan(100 + rendition, kRate * 4, 20s, /*lead=*/1s);
    fill.set_is_cache_fill(true);
    fill.set_origin("origin-2");
    fill.mutable_splices(0)->set_rendition(rendition);
    InstallPlan(fill);
  }
  pb::StreamPlan plan = MakePlan(1);
  plan.set_cache_fill_id(100);
  const Viewer& viewer = PlayStream(plan);
  RunFor(10s);
  plan.set_cache_fill_id(101);
  InstallPlan(MakeSwitchPlan(plan, kRate * 14s));
  RunFor(52s);
  EXPECT_TRUE(viewer.body == MakeSwitchedMedia(kRate * 14s, kRate * 60s));
  EXPECT_EQ(read_sizes_["origin-0"], 0_B);
}

TEST_F(RelayCoreTest, WindowSuppliesAStreamFromABufferShorterThanTheTitle) {
  pb::StreamPlan window = MakeConstantRatePlan(100, kRate, 60s, /*lead=*/2s);
  window.set_is_cache_fill(true);
  window.set_is_cache_window(true);
  window.set_origin("origin-2");
  window.set_relay_buffer_bytes((kRate * 10s).count());
  InstallPlan(window);
  RunFor(3s);
  pb::StreamPlan plan = MakePlan(1);
  plan.set_cache_fill_id(100);
  const Viewer& viewer = PlayStream(plan);
  for (int second = 0; second < 62; ++second) {
    RunFor(1s);
    ASSERT_LE(resources_.allocator().GetAllocatedSize(),
              kRate * 10s + resources_.allocator().block_size() * 2);
  }
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
  EXPECT_EQ(read_sizes_["origin-0"], 0_B);
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), SizeIs(0));
}

TEST_F(RelayCoreTest, WindowFollowsItsSizesAlsoAfterItsLastRead) {
  pb::StreamPlan window = MakeConstantRatePlan(100, kRate, 30s, /*lead=*/2s);
  window.set_is_cache_fill(true);
  window.set_is_cache_window(true);
  window.set_relay_buffer_bytes((kRate * 20s).count());
  window.set_window_size_fractions("\x33\xff\x66");  // 4, 20 and 8 s.
  InstallPlan(window);
  for (const auto& [delay, duration] : {std::pair(14s, 4s), {17s, 16s}, {9s, 8s}}) {
    RunFor(delay);
    EXPECT_NEAR(resources_.allocator().GetAllocatedSize().count(), (kRate * duration).count(),
                (kRate * 1s + resources_.allocator().block_size() * 2).count());
  }
}

TEST_F(RelayCoreTest, StreamBehindItsWindowGetsNoByteAndIsReported) {
  pb::StreamPlan window = MakeConstantRatePlan(100, kRate, 60s, /*lead=*/2s);
  window.set_is_cache_fill(true);
  window.set_is_cache_window(true);
  window.set_origin("origin-2");
  window.set_relay_buffer_bytes((kRate * 10s).count());
  InstallPlan(window);
  RunFor(15s);
  pb::StreamPlan plan = MakePlan(1);
  plan.set_cache_fill_id(100);
  const Viewer& viewer = PlayStream(plan);
  RunFor(1s);
  EXPECT_EQ(viewer.size(), 0_B);
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), SizeIs(1));
}

TEST_F(RelayCoreTest, SwitchAtASentByteIsRejectedOrMissed) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(5s);
  PreparePlan(MakeSwitchPlan(MakePlan(1), viewer.size() - 1_B));
  EXPECT_THAT(GetReports(pb::REPORT_REJECTED), SizeIs(1));

  const pb::StreamPlan plan = MakeSwitchPlan(MakePlan(1), viewer.size());
  PreparePlan(plan);
  EXPECT_THAT(GetReports(pb::REPORT_REJECTED), SizeIs(1));
  RunFor(1s);
  CommitPlan(plan);
  EXPECT_EQ(GetReports(pb::REPORT_MISSED).at(0).generation(), 1);
  RunFor(5s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, viewer.size()));
}

TEST_F(RelayCoreTest, SwitchesAtRandomTimesDeliverTheRightBytes) {
  Random random(1);
  for (StreamId id = 1; id <= 60; ++id) {
    const auto plan = MakeConstantRatePlan(id, kRate, 3s, FromSeconds(random.DrawUniform(0, 1)));
    const Viewer& viewer = PlayStream(plan);
    RunFor(FromSeconds(random.DrawUniform(0, 1)));
    const Bytes offset = viewer.size() + 1_B * random.DrawIndex(8000);
    InstallPlan(MakeSwitchPlan(plan, offset));
    RunFor(4s);
    ASSERT_TRUE(viewer.body == MakeSwitchedMedia(offset, kRate * 3s)) << "stream " << id;
  }
}

TEST_F(RelayCoreTest, ContinuesAFailedOverStreamFromAnyByte) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_clock_mode(pb::CLOCK_RUNNING);
  plan.set_clock_us(Duration(30s).count());
  InstallPlan(plan);
  RunFor(100ms);
  const Bytes offset = kRate * 29s + 13_B;
  const Viewer& viewer = ConnectViewer({1, 1, offset});
  EXPECT_EQ(viewer.response->clock, 30100ms);
  RunFor(32s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, offset, kRate * 60s - offset));
  EXPECT_EQ(ConnectViewer({1, 1, kRate * 60s}).refusal, MediaRefusalReason::kOffsetOutOfRange);
}

TEST_F(RelayCoreTest, NewConnectionReplacesTheOldOneAndAnEarlyOffsetCausesNoBurst) {
  const Viewer& old_viewer = PlayStream(MakePlan(1));
  RunFor(30s);
  const Viewer& viewer = ConnectViewer({1, 1});
  RunFor(5s);
  EXPECT_EQ(old_viewer.is_complete, false);
  EXPECT_NEAR(viewer.size() / (kRate * 1s), 4.7, 0.3);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), IsEmpty());
}

TEST_F(RelayCoreTest, ProbesDoNotDisturbTheStream) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  const Viewer& head = ConnectViewer({.stream_id = 1, .generation = 1, .is_head = true});
  const Viewer& range_viewer = ConnectViewer({1, 1, 900'000_B, 900'002_B});
  RunFor(1s);
  EXPECT_EQ(head.is_complete, true);
  EXPECT_EQ(range_viewer.is_complete, true);
  EXPECT_EQ(range_viewer.body, MakeMedia(0, 900'000_B, 2_B));
  EXPECT_FALSE(viewer.is_complete.has_value());
  EXPECT_THAT(GetReports(pb::REPORT_CONNECTED), SizeIs(1));
  EXPECT_EQ(core_.stream_count(), 1);
}

TEST_F(RelayCoreTest, PauseFreesTheBufferAndKeepsTheConnection) {
  const Viewer& viewer = PlayStream(MakeConstantRatePlan(1, kRate, 60s, /*lead=*/4s));
  RunFor(10s);
  pb::StreamPlan pause;
  pause.set_stream_id(1);
  pause.set_generation(2);
  pause.set_clock_mode(pb::CLOCK_STOPPED);
  InstallPlan(pause);
  const Bytes size = viewer.size();
  RunFor(60s);
  EXPECT_EQ(viewer.size(), size);
  EXPECT_EQ(resources_.allocator().GetAllocatedSize(), 0_B);

  pb::StreamPlan resume = MakePlan(1, 3);
  resume.set_clock_us(Duration(10s).count());
  InstallPlan(resume);
  RunFor(52s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
}

TEST_F(RelayCoreTest, AnswersProgressQueriesAlsoForUnknownStreams) {
  const Viewer& viewer = PlayStream(MakePlan(1));
  RunFor(3s);
  pb::NodeCommand command;
  command.add_progress_queries(2);
  command.set_query_all_streams(true);
  ExecuteCommand(command);
  const auto reports = GetReports(pb::REPORT_PROGRESS);
  ASSERT_THAT(reports, SizeIs(2));
  EXPECT_EQ(reports[0].generation(), 0);
  EXPECT_EQ(Duration(reports[1].clock_us()), 3s);
  EXPECT_EQ(Bytes(reports[1].acknowledged_offset()), viewer.size());
}

TEST_F(RelayCoreTest, ReportsOneHeartbeatOfEachStreamPerSecond) {
  for (const StreamId id : {1, 2, 1, 1, 2}) core_.HandleViewerHeartbeat(id, now_);
  EXPECT_EQ(GetReports(pb::REPORT_HEARTBEAT).size(), 2);
  core_.HandleViewerHeartbeat(1, now_ + 1s);
  EXPECT_EQ(GetReports(pb::REPORT_HEARTBEAT).size(), 3);
}

}  // namespace
}  // namespace wavelength
