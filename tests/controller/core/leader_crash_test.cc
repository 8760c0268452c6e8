#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// Three of the five nodes are a majority.
class LeaderCrashTest : public testing::Test {
 protected:
  LeaderCrashTest() { shard_.RunFor(1s); }

  // Returns whether the standby leads 20 ms later.
  bool ReportLostLeader(ConnectionId connection, uint64_t epoch = 1) {
    pb::NodeMessage message;
    message.set_epoch(epoch);
    message.set_has_lost_leader(true);
    shard_.controllers[1].core->HandleNodeMessage(connection, message, shard_.now);
    shard_.RunFor(20ms);
    return shard_.controllers[1].core->is_leader();
  }

  ScriptedShard shard_;
};

TEST_F(LeaderCrashTest, TheStandbyLeadsOnceMostNodesHaveLostTheLeader) {
  shard_.controllers[0].core.reset();
  EXPECT_FALSE(ReportLostLeader(1));
  EXPECT_FALSE(ReportLostLeader(2));
  EXPECT_FALSE(ReportLostLeader(2));
  EXPECT_FALSE(ReportLostLeader(3, /*epoch=*/0));
  EXPECT_TRUE(ReportLostLeader(3));
}

TEST_F(LeaderCrashTest, ConnectionsThatCloseAtDifferentTimesCauseNoTakeover) {
  for (ConnectionId connection = 1; connection <= shard_.nodes.size(); ++connection) {
    EXPECT_FALSE(ReportLostLeader(connection));
    shard_.RunFor(400ms);
  }
}

}  // namespace
}  // namespace wavelength
