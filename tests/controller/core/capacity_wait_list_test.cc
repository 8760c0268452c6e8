#include <gtest/gtest.h>

#include "controller/core/nodes/node_table.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

// Streams 1 and 2 use different relays and origin-0. Stream 1 is paused.
class CapacityWaitListTest : public ::testing::Test {
 protected:
  CapacityWaitListTest() {
    ScriptedNode& backup_origin = shard_.GetNode("origin-1");
    backup_origin.link_rate = 100_Mbps;
    shard_.RunFor(1s);
    const std::string first_relay = shard_.ExecuteCall(MakePlayCall(1)).relay;
    second_relay_ = shard_.ExecuteCall(MakePlayCall(2)).relay;
    EXPECT_NE(first_relay, second_relay_);
    backup_origin.link_rate = 1_kbps;
    shard_.ExecuteCall({.kind = kPause, .stream_id = 1});
    shard_.RunFor(1s);
  }

  void SetMeasuredRate(Rate rate) {
    shard_.GetNode("origin-0").amend_acknowledgement = [rate](const auto&,
                                                              pb::NodeMessage& message) {
      message.mutable_capacity()->mutable_egress()->set_measured_bps(rate.count());
    };
  }

  bool IsAnswered(CallId call) const { return shard_.controllers[0].replies.contains(call); }

  ScriptedShard shard_;
  std::string second_relay_;
};

TEST_F(CapacityWaitListTest, SeekThatRaisesTheLoadWaitsUntilTheCapacityIsMeasured) {
  SetMeasuredRate(3_Mbps);
  shard_.RunFor(200ms);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(1s);
  EXPECT_FALSE(IsAnswered(seek));
  SetMeasuredRate(100_Mbps);
  EXPECT_FALSE(shard_.WaitForReply(seek).problem);
}

TEST_F(CapacityWaitListTest, ResumeCannotTakeTheUnmeasuredRateThatStopsHaveJustReleased) {
  constexpr StreamId kLastId = 6;
  shard_.GetNode("origin-1").link_rate = 100_Mbps;
  shard_.RunFor(1s);
  for (StreamId id = 3; id <= kLastId; ++id) {
    ASSERT_FALSE(shard_.ExecuteCall(MakePlayCall(id)).problem);
  }
  shard_.GetNode("origin-1").link_rate = 1_kbps;
  SetMeasuredRate(Rate());
  shard_.RunFor(2s);

  for (StreamId id = 2; id <= kLastId; ++id) shard_.StartCall({.kind = kStop, .stream_id = id});
  shard_.RunFor(8ms);
  const CallId resume = shard_.StartCall(
      {.kind = kResume, .stream_id = 1, .client_position = ClientPosition{0_B, 0s}});
  shard_.RunFor(200ms);
  EXPECT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_STOP), kLastId - 1);
  EXPECT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_RESUME), 0);
  SetMeasuredRate(100_Mbps);
  EXPECT_FALSE(shard_.WaitForReply(resume).problem);
  EXPECT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_RESUME), 1);
}

TEST(WithheldCapacityTest, AnUnreachableOriginOffersNoneOfItsLastMeasurement) {
  NodeEntry origin{.reachability = NodeAvailability::kUp};
  origin.record.set_share_ppm(kWholeSharePpm);
  origin.record.mutable_capacity()->mutable_egress()->set_measured_bps((10_Mbps).count());
  EXPECT_EQ(origin.DescribeNode().egress.withheld, Rate());
  origin.reachability = NodeAvailability::kUnreachable;
  EXPECT_EQ(origin.DescribeNode().egress.withheld, 10_Mbps);
}

TEST_F(CapacityWaitListTest, SeekLeavesAnUnreachableOrigin) {
  shard_.GetNode("origin-1").link_rate = 100_Mbps;
  shard_.GetNode("origin-0").is_responsive = false;
  shard_.RunFor(2s);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(30ms);
  ASSERT_TRUE(IsAnswered(seek));
  EXPECT_FALSE(shard_.WaitForReply(seek).problem);
}

TEST_F(CapacityWaitListTest, PausedStreamMovesOnlyAfterItsNewRelayHasAnswered) {
  bool is_prepared = false;
  for (ScriptedNode& node : shard_.nodes) {
    node.round_trip = 100ms;
    node.amend_acknowledgement = [&](const pb::NodeCommand& command, auto&) {
      is_prepared |= !command.prepares().empty();
    };
  }
  shard_.RunFor(2s);
  ScriptedNode& relay = shard_.GetNode(shard_.ExecuteCall({.kind = kGet, .stream_id = 1}).relay);
  relay.is_responsive = relay.is_seen_by_peers = false;
  is_prepared = false;
  for (int step = 0; !is_prepared; ++step) {
    ASSERT_LT(step, 1000);
    ASSERT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_RELAY_FAILOVER), 0);
    shard_.RunFor(10ms);
  }
  shard_.RunFor(200ms);
  EXPECT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_RELAY_FAILOVER), 1);
}

TEST_F(CapacityWaitListTest, SeekIsLoggedOnceAStopMakesRoom) {
  SetMeasuredRate(3_Mbps);
  shard_.RunFor(200ms);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(100ms);
  EXPECT_FALSE(IsAnswered(seek));
  shard_.ExecuteCall({.kind = kStop, .stream_id = 2});
  shard_.RunFor(30ms);
  EXPECT_TRUE(IsAnswered(seek));
}

TEST(LogOrderTest, SeekIsNotLoggedBeforeThePendingFailoverThatMakesRoom) {
  ScriptedShard shard(/*relay_count=*/2);
  ScriptedNode& relay = shard.GetNode("relay-0");
  ScriptedNode& other_relay = shard.GetNode("relay-1");
  other_relay.link_rate = 100_Mbps;
  other_relay.round_trip = 100ms;
  shard.RunFor(2s);
  for (const StreamId id : {1, 2}) ASSERT_EQ(shard.ExecuteCall(MakePlayCall(id)).relay, "relay-0");
  shard.ExecuteCall({.kind = kPause, .stream_id = 1});
  relay.amend_acknowledgement = [](const auto&, pb::NodeMessage& message) {
    message.mutable_capacity()->mutable_egress()->set_measured_bps((4500_kbps).count());
  };
  shard.RunFor(300ms);
  shard.StartCall({.kind = kLocate,
                   .stream_id = 2,
                   .sequence = 2,
                   .client_position = ClientPosition{0_B, 0s},
                   .failed_relay = "relay-0"});
  EXPECT_EQ(shard.ExecuteCall({.kind = kSeek, .stream_id = 1}).relay, "relay-0");
  const auto& records = shard.controllers[0].records;
  const auto find_change = [&](pb::ChangeCause cause) {
    return std::ranges::find(records, cause, [](auto& record) { return record.stream().cause(); });
  };
  EXPECT_LT(find_change(pb::CAUSE_RELAY_FAILOVER), find_change(pb::CAUSE_SEEK));
}

TEST_F(CapacityWaitListTest, SeekAtTheFloorIsLoggedAtOnceOnAnOvercommittedLink) {
  shard_.GetNode("origin-0").link_rate = 1_Mbps;
  shard_.RunFor(1s);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 2});
  shard_.RunFor(30ms);
  ASSERT_TRUE(IsAnswered(seek));
  EXPECT_FALSE(shard_.WaitForReply(seek).problem);
}

TEST_F(CapacityWaitListTest, FailoverThatLosesItsMeasuredCapacityGetsACheaperPlanAtOnce) {
  shard_.ExecuteCall({.kind = kStop, .stream_id = 1});
  for (ScriptedNode& node : shard_.nodes) {
    if (node.hello.role() == pb::ROLE_RELAY) node.round_trip = 100ms;
  }
  shard_.RunFor(3s);
  // The origin's next acknowledgement arrives while the new relay prepares the plan.
  const auto& commands = shard_.GetNode("origin-0").commands;
  for (const size_t count = commands.size(); commands.size() == count;) shard_.RunFor(1ms);
  shard_.RunFor(130ms);
  SetMeasuredRate(2_Mbps);
  const CallId locate = shard_.StartCall({.kind = kLocate,
                                          .stream_id = 2,
                                          .sequence = 2,
                                          .client_position = ClientPosition{0_B, 0s},
                                          .failed_relay = second_relay_});
  shard_.RunFor(250ms);
  ASSERT_TRUE(IsAnswered(locate));
  EXPECT_GT(shard_.WaitForReply(locate).rendition, 0);
}

}  // namespace
}  // namespace wavelength
