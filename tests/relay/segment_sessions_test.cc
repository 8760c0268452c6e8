// Viewers that request segments.
#include "protocol/segments.h"
#include "relay/core/segment_router.h"
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Has a plan of 30 segments of 2 s, from segment 10 on.
class SegmentSessionTest : public RelayCoreTest {
 protected:
  static constexpr Bytes kSegmentSize = kRate * 2s;

  SegmentSessionTest() {
    plan_.set_is_stock_player(true);
    plan_.set_first_segment_index(10);
    for (int count = 0; count < 30; ++count) plan_.add_segment_sizes(kSegmentSize.count());
    InstallPlan(plan_);
  }

  Viewer& RequestSegment(uint32_t index, uint64_t generation = 1) {
    return ConnectViewer({.stream_id = 1, .generation = generation, .segment_index = index});
  }

  void LoadSegment(uint32_t index) {
    const Viewer& viewer = RequestSegment(index);
    while (!viewer.is_complete && !viewer.refusal) RunFor(10ms);
    EXPECT_EQ(viewer.body, MakeMedia(0, kSegmentSize * (index - 10), kSegmentSize)) << index;
    EXPECT_THAT(viewer.end_sizes, ElementsAre(kSegmentSize));
  }

  pb::StreamPlan plan_ = MakePlan(1);
};

TEST_F(SegmentSessionTest, ConsecutiveRequestsAreOnePacedConnection) {
  const Instant start_time = now_;
  for (uint32_t index = 10; index < 40; ++index) {
    LoadSegment(index);
    EXPECT_GE(now_ - start_time, 2s * (index - 9));
    RunFor(200ms);
  }
  EXPECT_LT(now_ - start_time, 61500ms);  // The gaps between the requests do not add up.
  RunFor(1s);
  EXPECT_THAT(GetReports(pb::REPORT_CONNECTED), SizeIs(1));
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
  EXPECT_THAT(GetReports(pb::REPORT_OFF_PLAN), IsEmpty());
}

TEST_F(SegmentSessionTest, AnEarlyRequestWaitsItsTurnAndGetsALaterSwitch) {
  const Viewer& first = RequestSegment(10);
  const Viewer& second = RequestSegment(11);
  RunFor(1s);
  EXPECT_TRUE(second.response);
  EXPECT_THAT(second.body, IsEmpty());

  pb::StreamPlan plan = MakeSwitchPlan(plan_, kSegmentSize);
  plan.set_segment_sizes(1, 1000);
  plan.set_segment_sizes(2, (kSegmentSize * 2).count() - 1000);
  InstallPlan(plan);
  RunFor(3s);
  EXPECT_EQ(first.body, MakeMedia(0, 0_B, kSegmentSize));
  EXPECT_EQ(second.body, MakeMedia(1, 500_B, 1000_B));
  EXPECT_EQ(second.is_complete, true);
}

TEST_F(SegmentSessionTest, AnyOtherSegmentIsRefusedAndLeavesTheSessionIntact) {
  EXPECT_EQ(RequestSegment(9).refusal, MediaRefusalReason::kUnplannedSegment);
  EXPECT_EQ(RequestSegment(40).refusal, MediaRefusalReason::kUnplannedSegment);
  LoadSegment(10);
  for (const uint32_t index : {10U, 12U}) {
    EXPECT_EQ(RequestSegment(index).refusal, MediaRefusalReason::kUnplannedSegment);
  }
  EXPECT_EQ(RequestSegment(11, /*generation=*/2).refusal, MediaRefusalReason::kUnplannedSegment);
  LoadSegment(11);
}

TEST_F(SegmentSessionTest, AClosedRequestEndsTheSessionAndItsToken) {
  const Viewer& first = RequestSegment(10);
  RequestSegment(11);
  core_.HandleViewerClosed(2, now_);
  EXPECT_EQ(first.is_complete, false);
  ASSERT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
  EXPECT_FALSE(GetReports(pb::REPORT_DISCONNECTED)[0].has_viewer_timed_out());
  EXPECT_EQ(RequestSegment(10).refusal, MediaRefusalReason::kUnplannedSegment);
}

TEST_F(SegmentSessionTest, TheLeaseExpiresWithoutARequest) {
  LoadSegment(10);
  RunFor(kSegmentLeaseTimeout - 500ms);
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), IsEmpty());
  RunFor(2s);
  ASSERT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
  EXPECT_TRUE(GetReports(pb::REPORT_DISCONNECTED)[0].has_viewer_timed_out());
  EXPECT_TRUE(GetReports(pb::REPORT_DISCONNECTED)[0].has_lease_expired());
  EXPECT_EQ(RequestSegment(11).refusal, MediaRefusalReason::kUnplannedSegment);
}

TEST_F(SegmentSessionTest, TheLeaseOfAPlayerThatFallsBehindExpires) {
  for (uint32_t index = 10; index < 20 && GetReports(pb::REPORT_DISCONNECTED).empty(); ++index) {
    RequestSegment(index);
    RunFor(4s);
  }
  EXPECT_THAT(GetReports(pb::REPORT_DISCONNECTED), SizeIs(1));
}

TEST_F(SegmentSessionTest, APlanWhoseSegmentsMissItsEndIsRejected) {
  plan_.set_generation(2);
  plan_.add_segment_sizes(1);
  PreparePlan(plan_);
  EXPECT_THAT(GetReports(pb::REPORT_REJECTED), SizeIs(1));
}

TEST(SegmentRouterTest, OnlyTheNextSegmentHasARoute) {
  SegmentRouter<int, char> router;
  const Instant now{1s};
  EXPECT_FALSE(router.RouteRequest(1, 5, now));
  router.SetRoute(1, 5, 'a', now);
  EXPECT_FALSE(router.RouteRequest(2, 6, now));
  EXPECT_EQ(router.RouteRequest(1, 6, now), 'a');
  EXPECT_EQ(router.RouteRequest(1, 7, now), 'a');
  EXPECT_FALSE(router.RouteRequest(1, 7, now));
  EXPECT_FALSE(router.RouteRequest(1, 8, now));

  router.SetRoute(1, 8, 'b', now);
  EXPECT_EQ(router.CountPlayers(now + 10s), 1);
  EXPECT_EQ(router.CountPlayers(now + 1min), 0);
}

}  // namespace
}  // namespace wavelength
