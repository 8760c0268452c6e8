#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

class RelayOriginsTest : public RelayCoreTest {
 protected:
  static pb::StreamPlan MakeFill(Rate rate, Duration duration) {
    pb::StreamPlan fill = MakeConstantRatePlan(100, rate, duration, /*lead=*/0s);
    fill.set_is_cache_fill(true);
    fill.set_origin("origin-2");
    return fill;
  }

  static pb::StreamPlan MakeCachedPlan(StreamId id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_cache_fill_id(100);
    return plan;
  }

  void SetRoundTrip(const std::string& origin, Duration round_trip) {
    queueing_delay_ = round_trip - kRoundTrip;
    core_.HandleOriginConnection(origin, round_trip);
  }
};

TEST_F(RelayOriginsTest, OnlyStreamsWithLittleGuardTimeLeaveABrieflySilentOrigin) {
  const Viewer& old_viewer = PlayStream(MakePlan(1));
  RunFor(30s);
  const Viewer& young_viewer = PlayStream(MakePlan(2));
  queueing_delay_ = 1100ms;
  delayed_origin_ = "origin-0";
  RunFor(1200ms);
  queueing_delay_ = 0s;
  RunFor(4s);
  EXPECT_EQ(core_.counters().origin_failure_count, 0);
  EXPECT_EQ(core_.counters().origin_switch_count, 1);
  EXPECT_GE(young_viewer.size(), kRate * 4500ms);
  EXPECT_GE(old_viewer.size(), kRate * 34s);
}

TEST_F(RelayOriginsTest, DistantOriginIsNotCongested) {
  SetRoundTrip("origin-2", 150ms);
  InstallPlan(MakeFill(kRate, 60s));
  for (int i = 0; i < 50; ++i) {
    RunFor(100ms);
    ASSERT_LE(last_read_.time_to_deadline, kMinGuardTime);
  }
}

TEST_F(RelayOriginsTest, FillFasterThanOneReadPerRoundTripIsOnTimeDespiteReorderedReplies) {
  constexpr Rate kFillRate = 10_Mbps;
  SetRoundTrip("origin-2", 80ms);
  max_jitter_ = 60ms;
  ASSERT_LT(resources_.max_transfer_size() / 80ms, kFillRate / 3);
  InstallPlan(MakeFill(kFillRate, 2s));
  RunFor(3s);
  const auto reports = GetReports(pb::REPORT_FILL_PROGRESS);
  ASSERT_GE(reports.size(), 5);
  for (const pb::StreamReport& report : reports) {
    const Duration clock = std::min<Duration>(Duration(report.clock_us()) - 400ms, 2s);
    EXPECT_GE(Bytes(report.fetched_offset()), kFillRate * std::max(clock, 0us));
  }
  EXPECT_EQ(Bytes(reports.back().fetched_offset()), kFillRate * 2s);

  const Viewer& viewer = PlayStream(MakeCachedPlan(1));
  RunFor(62s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
  EXPECT_EQ(GetReports(pb::REPORT_FILL_PROGRESS).size(), reports.size());
}

TEST_F(RelayOriginsTest, StreamAheadOfItsFillWaitsAndReadsNothingFromItsOrigin) {
  InstallPlan(MakeFill(kRate * 2, 40s));
  pb::StreamPlan plan = MakeCachedPlan(1);
  plan.mutable_splices(0)->set_source_offset((kRate * 10s).count());
  const Viewer& viewer = PlayStream(plan);
  RunFor(5s);  // The fill reaches the stream's position.
  RunFor(2s);
  EXPECT_GE(std::ssize(viewer.body), (kRate * 1500ms).count());
  RunFor(55s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, kRate * 10s, kRate * 60s));
  EXPECT_EQ(read_sizes_["origin-0"], 0_B);
}

TEST_F(RelayOriginsTest, FillContinuesFromTheBackupOfAnOriginThatRefusesItsReads) {
  pb::StreamPlan fill = MakeFill(10_Mbps, 2s);
  fill.set_backup_origin("origin-1");
  InstallPlan(fill);
  RunFor(700ms);
  origins_without_title_ = {"origin-2"};
  RunFor(2s);
  const Viewer& viewer = PlayStream(MakeCachedPlan(1));
  RunFor(62s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
}

TEST_F(RelayOriginsTest, ResetsAStockPlayerWhoseOriginsKeepRefusingItsReads) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_is_stock_player(true);
  const Viewer& viewer = PlayStream(plan);
  RunFor(2s);
  origins_without_title_ = {"origin-0", "origin-1"};
  RunFor(1500ms);
  origins_without_title_.clear();
  RunFor(3s);
  origins_without_title_ = {"origin-0", "origin-1"};
  RunFor(1500ms);
  EXPECT_FALSE(viewer.is_complete.has_value());
  RunFor(2s);
  EXPECT_EQ(viewer.is_complete, false);
}

}  // namespace
}  // namespace wavelength
