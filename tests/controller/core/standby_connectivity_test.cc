#include <gmock/gmock.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(StandbyConnectivityTest, NewStandbyIsUnhealthyUntilEveryNodeHasConnected) {
  ScriptedShard shard;
  shard.RestartController(1);
  ControllerCore& standby = *shard.controllers[1].core;
  for (size_t node = 0; node < shard.nodes.size(); ++node)
    standby.HandleDisconnect(node + 1, shard.now);
  for (size_t node = 0; node < shard.nodes.size(); ++node) {
    shard.RunFor(200ms);
    const Status status = standby.CheckConnectivity(shard.now);
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message,
                testing::HasSubstr(fmt::format("only {} of the leader's 5", node)));
    pb::NodeMessage message;
    *message.mutable_hello() = shard.nodes[node].hello;
    standby.HandleNodeMessage(node + 1, message, shard.now);
  }
  EXPECT_TRUE(standby.CheckConnectivity(shard.now));
}

TEST(StandbyConnectivityTest, OnlyALastingDifferenceFromTheLeaderCounts) {
  ScriptedShard shard;
  shard.RunFor(1s);
  ControllerCore& standby = *shard.controllers[1].core;
  standby.HandleDisconnect(1, shard.now);
  shard.RunFor(2s);
  EXPECT_TRUE(standby.CheckConnectivity(shard.now));
  shard.RunFor(2s);
  EXPECT_FALSE(standby.CheckConnectivity(shard.now));
  shard.controllers[0].core->HandleDisconnect(1, shard.now);
  shard.RunFor(1s);
  EXPECT_TRUE(standby.CheckConnectivity(shard.now));
}

}  // namespace
}  // namespace wavelength
