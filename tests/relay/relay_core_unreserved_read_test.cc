// A relay reads only from an origin on which its plan has a reservation.
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

using UnreservedReadTest = RelayCoreTest;

TEST_F(UnreservedReadTest, StreamRequestsAnUnreservedOriginAndReadsItOnlyUnderANewPlan) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_is_backup_origin_unreserved(true);
  const Viewer& viewer = PlayStream(plan);
  RunFor(5s);
  silent_origins_ = {"origin-0"};
  RunFor(3s);
  EXPECT_EQ(read_sizes_["origin-1"], 0_B);
  const auto reports = GetReports(pb::REPORT_OFF_PLAN);
  ASSERT_FALSE(reports.empty());
  EXPECT_EQ(reports.back().origin(), "origin-1");

  plan.set_generation(2);
  plan.set_clock_mode(pb::CLOCK_UNCHANGED);
  plan.set_origin("origin-1");
  plan.set_backup_origin("origin-0");
  InstallPlan(plan);
  RunFor(60s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
}

TEST_F(UnreservedReadTest, StreamContinuesFromItsOriginIfNoControllerAnswersItsRequest) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_is_backup_origin_unreserved(true);
  const Viewer& viewer = PlayStream(plan);
  RunFor(5s);
  origins_without_title_ = {"origin-0"};
  RunFor(1s);
  origins_without_title_.clear();
  RunFor(60s);
  EXPECT_EQ(read_sizes_["origin-1"], 0_B);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
}

TEST_F(UnreservedReadTest, StreamWhoseCacheFillIsAbsentReportsThatAndReadsNothing) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_cache_fill_id(100);
  const Viewer& viewer = PlayStream(plan);
  RunFor(1s);
  EXPECT_EQ(read_sizes_["origin-0"], 0_B);
  EXPECT_FALSE(GetReports(pb::REPORT_OFF_PLAN).empty());

  plan.set_generation(2);
  plan.set_clock_mode(pb::CLOCK_UNCHANGED);
  plan.clear_cache_fill_id();
  InstallPlan(plan);
  RunFor(62s);
  EXPECT_TRUE(viewer.body == MakeMedia(0, 0_B, kRate * 60s));
}

}  // namespace
}  // namespace wavelength
