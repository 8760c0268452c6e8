#include "node/core/controller_session.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

pb::NodeCommand MakeCommand(uint32_t shard, uint64_t epoch, Duration ledger_time = 0s) {
  pb::NodeCommand command;
  command.set_shard(shard);
  command.set_epoch(epoch);
  command.set_sequence(7);
  command.set_ledger_time_us(ledger_time.count());
  return command;
}

class ControllerSessionTest : public testing::Test {
 protected:
  ControllerSessionTest() {
    session_.HandleConnect(1, /*shard=*/0);
    session_.HandleConnect(2, /*shard=*/0);
    session_.HandleConnect(3, /*shard=*/1);
  }

  const Instant now_{1000s};
  std::map<ControllerConnectionId, pb::NodeMessage> last_messages_;
  ControllerSession session_{
      {}, {}, [this](auto id, const pb::NodeMessage& message) { last_messages_[id] = message; }};
};

TEST_F(ControllerSessionTest, FencesOlderEpochsOfTheSameShardOnly) {
  EXPECT_TRUE(session_.AcceptCommand(2, MakeCommand(0, 5), now_));
  EXPECT_FALSE(session_.AcceptCommand(1, MakeCommand(0, 4), now_));
  EXPECT_EQ(last_messages_[1].epoch(), 5);
  EXPECT_EQ(last_messages_[1].acknowledged_sequence(), 0);
  session_.SendReports({pb::StreamReport()}, Instant());
  EXPECT_EQ(last_messages_[2].reports_size(), 1);
  EXPECT_TRUE(session_.AcceptCommand(3, MakeCommand(1, 1), now_));
}

TEST_F(ControllerSessionTest, AcknowledgesWithLedgerTimeAndReachablePeers) {
  session_.RecordPeerActivity("origin-0", now_ - 5s);
  session_.RecordPeerActivity("origin-1", now_);
  session_.AcceptCommand(1, MakeCommand(0, 1, 50s), now_);
  pb::NodeCommand command = MakeCommand(0, 2, 40s);
  for (const char* peer : {"origin-0", "origin-1", "origin-2"}) command.add_unreachable_peers(peer);
  session_.AcceptCommand(2, command, now_ + 1s);
  session_.AcknowledgeBatch(2, command, {}, now_ + 1s);
  EXPECT_EQ(last_messages_[2].acknowledged_sequence(), 7);
  EXPECT_EQ(Duration(last_messages_[2].ledger_time_us()), 51s);
  EXPECT_THAT(last_messages_[2].reachable_peers(), testing::ElementsAre("origin-1"));
}

TEST_F(ControllerSessionTest, SendsANewCapacityToEveryOpenConnection) {
  session_.HandleDisconnect(2);
  pb::NodeCapacity capacity;
  capacity.set_version(9);
  session_.SetCapacity(capacity);
  EXPECT_EQ(last_messages_[1].capacity().version(), 9);
  EXPECT_EQ(last_messages_[2].capacity().version(), 0);
  EXPECT_EQ(last_messages_[3].capacity().version(), 9);
}

TEST_F(ControllerSessionTest, ReportsALostLeaderToTheStandbyOfItsShardOnly) {
  session_.HandleConnect(4, /*shard=*/0);
  session_.AcceptCommand(1, MakeCommand(0, 5), now_);
  session_.AcceptCommand(3, MakeCommand(1, 1), now_);
  session_.HandleDisconnect(4);
  EXPECT_FALSE(last_messages_[2].has_lost_leader());
  session_.HandleDisconnect(1);
  EXPECT_TRUE(last_messages_[2].has_lost_leader());
  EXPECT_EQ(last_messages_[2].epoch(), 5);
  EXPECT_FALSE(last_messages_[3].has_lost_leader());
}

TEST(CapacityForwardingTest, AnOvercommittedNodeWithoutCommandsReportsThroughAPeer) {
  pb::NodeHello hello;
  hello.set_name("relay-0");
  pb::NodeCapacity capacity;
  capacity.mutable_egress()->set_nominal_bps(100);
  capacity.mutable_egress()->set_limit_bps(100);
  ControllerSession node(hello, capacity, [](ControllerConnectionId, const pb::NodeMessage&) {});
  pb::NodeMessage sent;
  ControllerSession peer({}, {},
                         [&](ControllerConnectionId, const auto& message) { sent = message; });
  peer.HandleConnect(1, 0);
  pb::NodeCommand command;
  command.set_egress_demand_bps(90);
  const Instant start(1h);
  node.AcceptCommand(1, command, start);
  peer.AcceptCommand(1, command, start);
  EXPECT_FALSE(node.GetUnreportedCapacity(start + 1s));

  capacity.mutable_egress()->set_limit_bps(60);
  node.SetCapacity(capacity);
  EXPECT_FALSE(node.GetUnreportedCapacity(start + 200ms));
  const pb::ForwardedCapacity forwarded = node.GetUnreportedCapacity(start + 1s).value();
  EXPECT_FALSE(peer.ForwardCapacity(forwarded, start + 1s));  // The leader has failed.
  peer.AcceptCommand(1, command, start + 1s);
  EXPECT_TRUE(peer.ForwardCapacity(forwarded, start + 1s));
  EXPECT_EQ(sent.forwarded_capacity().node(), "relay-0");
  EXPECT_EQ(sent.forwarded_capacity().capacity().egress().limit_bps(), 60);
}

}  // namespace
}  // namespace wavelength
