#include "protocol/timing.h"
#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

class BurstPrefetcherTest : public RelayCoreTest {
 protected:
  static constexpr Bytes kBurstSize = kRate * 800ms;

  BurstPrefetcherTest() { resources_.ingress_pacer().SetRate(20_Mbps); }

  static pb::StreamPlan MakeBurstPlan(uint64_t generation = 1, Bytes source_offset = 0_B) {
    pb::StreamPlan plan = MakePlan(/*id=*/1, generation);
    plan.set_min_token_generation(generation);
    plan.mutable_splices(0)->set_source_offset(source_offset.count());
    plan.set_clock_us(plan.clock_us() + 400'000);
    plan.set_relay_buffer_bytes((kRate * 1s).count());
    plan.set_burst_end_offset(kBurstSize.count());
    return plan;
  }
};

TEST_F(BurstPrefetcherTest, BurstIsWrittenAtTheCommitWithoutAnotherRead) {
  PreparePlan(MakeBurstPlan());
  RunFor(kRoundTrip);
  EXPECT_EQ(core_.stream_count(), 0);
  EXPECT_EQ(ConnectViewer({1, 1}).body, MakeMedia(0, 0_B, kBurstSize));
  EXPECT_LT(requested_size_, kBurstSize * 3 / 2);
  EXPECT_EQ(core_.stream_count(), 1);
}

TEST_F(BurstPrefetcherTest, PendingReadsContinueAfterTheCommit) {
  PreparePlan(MakeBurstPlan());
  RunFor(kRoundTrip / 2);
  const Viewer& viewer = ConnectViewer({1, 1});
  RunFor(kRoundTrip / 2);
  EXPECT_EQ(viewer.body, MakeMedia(0, 0_B, kBurstSize));
  EXPECT_LT(requested_size_, kBurstSize * 3 / 2);
}

TEST_F(BurstPrefetcherTest, ViewerGetsNoByteOfASeekBeforeItsCommit) {
  const Viewer& viewer = PlayStream(MakeBurstPlan());
  RunFor(1s);
  PreparePlan(MakeBurstPlan(/*generation=*/2, /*source_offset=*/100'001_B));
  RunFor(300ms);
  EXPECT_EQ(viewer.body, MakeMedia(0, 0_B, viewer.size()));
  EXPECT_EQ(ConnectViewer({1, 2}).body, MakeMedia(0, 100'001_B, kBurstSize));
}

TEST_F(BurstPrefetcherTest, LaterPlanReplacesThePrefetchOfAnAbortedOne) {
  PreparePlan(MakeBurstPlan());
  RunFor(kRoundTrip / 2);
  const Viewer& viewer = PlayStream(MakeBurstPlan(/*generation=*/2, /*source_offset=*/100'001_B));
  RunFor(kRoundTrip);
  EXPECT_EQ(viewer.body, MakeMedia(0, 100'001_B, kBurstSize));
}

TEST_F(BurstPrefetcherTest, UncommittedPrefetchIsNotReportedAndExpires) {
  PreparePlan(MakeBurstPlan());
  pb::NodeCommand command;
  command.set_query_all_streams(true);
  ExecuteCommand(command);
  EXPECT_THAT(GetReports(pb::REPORT_PROGRESS), testing::IsEmpty());
  EXPECT_GE(resources_.allocator().GetAllocatedSize(), kBurstSize);
  RunFor(2 * kStartTolerance);
  EXPECT_EQ(resources_.allocator().GetAllocatedSize(), 0_B);
}

TEST_F(BurstPrefetcherTest, ReadsNothingIfPrefetchesCouldExhaustThePool) {
  resources_.ingress_pacer().SetRate(1_Gbps);
  PreparePlan(MakeBurstPlan());
  EXPECT_EQ(requested_size_, 0_B);
}

}  // namespace
}  // namespace wavelength
