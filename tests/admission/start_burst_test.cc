#include "admission/placement/start_burst.h"

#include <gtest/gtest.h>

#include "protocol/guard_margin.h"
#include "smoothing/join.h"
#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

StreamId StartStream(TestNetwork& network, const pb::StreamRequest& request) {
  return std::get<StreamChange>(network.PlayTitle(0, request)).stream_id;
}

Duration GetStartupDelay(const TestNetwork& network, StreamId id) {
  return network.planner.SummarizeStream(id).startup_delay;
}

pb::StreamPlan WriteStartPlan(const TestNetwork& network, StreamId id) {
  pb::StreamPlan plan;
  network.planner.WritePlan({id, pb::CAUSE_PLAY, pb::CLOCK_STARTS_ON_CONNECT}, plan);
  return plan;
}

// Plays until a stream gets no burst. Returns the total size of the bursts.
Bytes ExhaustBurstCapacity(TestNetwork& network) {
  Bytes total_size;
  while (true) {
    const StreamId id = StartStream(network, network.MakeRequest());
    const Bytes size(WriteStartPlan(network, id).burst_end_offset());
    if (size == 0_B) {
      EXPECT_EQ(GetStartupDelay(network, id), kDefaultStartupDelay);
      return total_size;
    }
    EXPECT_LT(GetStartupDelay(network, id), 250ms);
    total_size += size;
  }
}

TEST(StartBurstTest, ANewLeaderCountsTheBurstsOfTheFormerOne) {
  const TestNetworkOptions options{
      .admission = {.max_cache_fraction = 0}, .relay_count = 1, .relay_egress = 500_Mbps};
  TestNetwork former(options);
  ASSERT_GT(ExhaustBurstCapacity(former), 0_B);
  TestNetwork network(options);
  for (const auto& [id, reservation] : former.log) {
    network.planner.RestoreStream(id, network.titles[0], reservation, network.now);
  }
  network.last_id = former.last_id;
  EXPECT_EQ(ExhaustBurstCapacity(network), 0_B);
  network.RunFor(1s);
  EXPECT_GT(ExhaustBurstCapacity(network), 0_B);
}

TEST(StartBurstTest, PendingBurstNoLongerFitsAfterItsLinkDrops) {
  TestNetwork network({});
  const StreamId id = StartStream(network, network.MakeRequest());
  network.planner.SeekStream(id, 100s, network.now);
  EXPECT_TRUE(network.planner.FitsWithHolds(id, network.now));
  // The link carries the schedule's rates, but needs 200 ms for the burst.
  const Bytes burst_size(WriteStartPlan(network, id).burst_end_offset());
  network.SetLimit({network.planner.SummarizeStream(id).path->relay}, burst_size / 200ms);
  EXPECT_FALSE(network.planner.FitsWithHolds(id, network.now));
}

TEST(StartBurstTest, ANewLinkCountsThePendingBurstsTogether) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}});
  const StreamId first_id = StartStream(network, network.MakeRequest());
  const StreamId second_id = StartStream(network, network.MakeRequest());
  network.RunFor(5s);
  for (const StreamId id : {first_id, second_id}) network.planner.SeekStream(id, 0s, network.now);
  // The link needs 100 ms for each burst.
  network.AddSharedLink(Bytes(WriteStartPlan(network, first_id).burst_end_offset()) / 100ms);
  EXPECT_FALSE(network.planner.FitsWithHolds(second_id, network.now));
}

TEST(StartBurstTest, PlayAndSeekSendTheWholeStartupAtOnce) {
  TestNetwork network({});
  const StreamId id = StartStream(network, network.MakeRequest());
  for (const Duration position : {0s, 100s}) {
    if (position > 0s)
      network.ConfirmOutcome(network.planner.SeekStream(id, position, network.now));
    const Duration delay = GetStartupDelay(network, id);
    const pb::StreamPlan plan = WriteStartPlan(network, id);
    EXPECT_LT(delay, 100ms);
    EXPECT_EQ(Duration(plan.clock_us()), position - delay);
    EXPECT_EQ(Duration(plan.send_schedule().time_us(0)), position - kDefaultStartupDelay);
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now + delay);
    EXPECT_EQ(progress.clock, position);
    EXPECT_EQ(progress.sent_offset, Bytes(plan.burst_end_offset()));
  }
}

TEST(StartBurstTest, DelayCoversOnlyTheAccessRate) {
  TestNetwork network({});
  pb::StreamRequest request = network.MakeRequest();
  request.set_guard_margin_us(ComputeGuardMargin(80ms).count());
  StreamId id = StartStream(network, request);
  EXPECT_EQ(GetStartupDelay(network, id), 1ms);
  EXPECT_EQ(Duration(WriteStartPlan(network, id).send_schedule().time_us(0)),
            -kDefaultStartupDelay - ComputeGuardMargin(80ms));

  request = network.MakeRequest();
  request.set_max_rate_bps((8_Mbps).count());
  id = StartStream(network, request);
  EXPECT_GT(GetStartupDelay(network, id),
            Bytes(WriteStartPlan(network, id).burst_end_offset()) / 8_Mbps);
  EXPECT_LT(GetStartupDelay(network, id), kDefaultStartupDelay);
}

TEST(StartBurstTest, EveryLinkOfThePathBoundsTheBurstsUntilItHasCarriedThem) {
  constexpr Rate kLinkRate = 200_Mbps;
  for (int link_index = 0; link_index < 4; ++link_index) {
    SCOPED_TRACE(link_index);
    TestNetwork network({.origin_count = 1, .relay_count = 1});
    const std::array links{ResourceId{network.GetRelay(0), ResourceKind::kEgress},
                           ResourceId{network.GetRelay(0), ResourceKind::kIngress},
                           ResourceId{0, ResourceKind::kEgress}, network.AddSharedLink(10_Gbps)};
    network.SetLimit(links[link_index], kLinkRate);
    network.now += 10s;
    const Bytes size = ExhaustBurstCapacity(network);
    EXPECT_LE(size, kLinkRate * kMaxBurstBacklogTime);
    EXPECT_GT(size, kLinkRate * kMaxBurstBacklogTime / 2);
    network.now += 1s;
    EXPECT_GT(ExhaustBurstCapacity(network), size / 2);
  }
}

TEST(StartBurstTest, OnlyTheUnreservedRateDrainsTheBacklog) {
  TestNetwork network({.relay_count = 1, .relay_egress = 200_Mbps});
  network.SaturateLinks();
  // A lower load would let the link drain its whole backlog in this time.
  network.now += 2 * kMaxBurstBacklogTime;
  Bytes total_size;
  for (const StreamId id : network.FindStreamsOn(network.GetRelay(0))) {
    const Duration position = network.planner.SummarizeStream(id).first_frame_time;
    network.ConfirmOutcome(network.planner.SeekStream(id, position, network.now));
    total_size += Bytes(WriteStartPlan(network, id).burst_end_offset());
  }
  EXPECT_LT(total_size, 200_Mbps * kMaxBurstBacklogTime / 4);
}

TEST(StartBurstTest, LinkTakesNoBurstJustAfterItsCapacityDrops) {
  TestNetwork network({.relay_count = 1});
  network.SetLimit({network.GetRelay(0), ResourceKind::kEgress}, 5_Gbps);
  EXPECT_EQ(ExhaustBurstCapacity(network), 0_B);
}

TEST(StartBurstTest, SeekGetsABurstWhileOnlyASharedLinkIsMeasuredBelowItsLoad) {
  TestNetwork network({.relay_count = 1});
  const ResourceId link = network.AddSharedLink(10_Gbps);
  StreamId id = 0;
  for (int count = 0; count < 100; ++count) id = StartStream(network, network.MakeRequest());
  network.now += 1s;
  StartStream(network, network.MakeRequest());
  network.links[0].budget->measured = 100_Mbps;
  network.planner.SetSharedLink(link.shared_link, network.links[0], network.now);
  network.ConfirmOutcome(network.planner.SeekStream(id, 0s, network.now));
  EXPECT_LT(GetStartupDelay(network, id), 250ms);

  const NodeIndex relay = network.GetRelay(0);
  network.nodes[relay].egress.measured = 100_Mbps;
  network.planner.SetNode(relay, network.nodes[relay], network.now);
  network.ConfirmOutcome(network.planner.SeekStream(id, 0s, network.now));
  EXPECT_EQ(GetStartupDelay(network, id), kDefaultStartupDelay);
}

TEST(StartBurstTest, ClientThatWouldNotAwaitABurstGetsThePacedStartup) {
  TestNetwork network({});
  pb::StreamRequest request = network.MakeRequest();
  request.clear_awaits_burst();
  EXPECT_EQ(GetStartupDelay(network, StartStream(network, request)), kDefaultStartupDelay);
}

TEST(StartBurstTest, StockPlayerGetsABurstWithoutAskingForIt) {
  TestNetwork network({});
  pb::StreamRequest request = network.MakeRequest();
  request.clear_awaits_burst();
  request.set_is_stock_player(true);
  const StreamId id = StartStream(network, request);
  EXPECT_GT(WriteStartPlan(network, id).burst_end_offset(), 0);
  EXPECT_EQ(GetStartupDelay(network, id), 1ms);
}

TEST(StartBurstTest, RestartAfterAStallHasNoBurst) {
  TestNetwork network({});
  const StreamId id = StartStream(network, network.MakeRequest());
  network.now += 1s;
  const StreamProgress progress{.stream_id = id, .clock = 0s, .acknowledged_offset = 1_KiB};
  network.ConfirmOutcome(network.planner.ContinueStream(progress, {}, network.now));
  EXPECT_EQ(WriteStartPlan(network, id).burst_end_offset(), 0);
  EXPECT_EQ(GetStartupDelay(network, id), kDefaultStartupDelay);
}

TEST(StartBurstTest, PlanForALateViewerContinuesAfterTheBurst) {
  TestNetwork network({});
  const StreamId id = StartStream(network, network.MakeRequest());
  const pb::StreamPlan first_plan = WriteStartPlan(network, id);
  StreamProgress progress = network.ReportProgress(id);
  progress.acknowledged_offset = progress.sent_offset = 0_B;
  progress.is_off_plan = true;
  network.now += 2 * kStartTolerance;
  const auto changes = network.planner.ReplanStreams(std::array{progress}, network.now);
  ASSERT_EQ(changes.size(), 1);
  pb::StreamPlan plan;
  network.planner.WritePlan(changes[0], plan);
  EXPECT_EQ(plan.send_schedule().offset(0), first_plan.burst_end_offset());
}

}  // namespace
}  // namespace wavelength
