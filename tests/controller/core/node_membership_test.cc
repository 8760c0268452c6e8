#include <gmock/gmock.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum ProblemReason;
using Setting = pb::OperatorRecord;

void StopNode(ScriptedShard& shard, const std::string& name) {
  ScriptedNode& node = shard.GetNode(name);
  node.is_responsive = node.is_seen_by_peers = false;
  for (ScriptedController& controller : shard.controllers) {
    controller.core->HandleDisconnect(&node - shard.nodes.data() + 1, shard.now);
  }
  shard.RunFor(3s);
}

TEST(NodeMembershipTest, RevokedRelayOrOriginIsNoRequiredBackup) {
  for (const char* name : {"relay-1", "origin-1"}) {
    ScriptedShard shard(/*relay_count=*/2);
    StopNode(shard, name);
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), kNoBackup) << name;
    shard.ExecuteCommand(Setting::REVOKE_NODE, name);
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(2))), std::nullopt) << name;
    shard.ExecuteCommand(Setting::REVOKE_NODE, name, /*is_enabled=*/false);
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(3))), kNoBackup) << name;
  }
}

TEST(NodeMembershipTest, DrainedRelayIsARequiredBackupUntilItStops) {
  ScriptedShard shard(/*relay_count=*/2);
  shard.ExecuteCommand(Setting::DRAIN_NODE, "relay-1");
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), kNoBackup);
  StopNode(shard, "relay-1");
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(2))), std::nullopt);
}

TEST(NodeMembershipTest, SingleReplicaNeedsNoBackupOnItsDrainedOrigin) {
  ScriptedShard shard;
  PlacedTitle title = *shard.titles().FindById("title-0");
  title.replica_count = 1;
  shard.titles().Put(title);
  shard.ExecuteCommand(Setting::DRAIN_NODE, "origin-0");
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
}

TEST(NodeMembershipTest, RevokedOriginLeavesThePeerLists) {
  ScriptedShard shard;
  StopNode(shard, "origin-1");
  shard.ExecuteCommand(Setting::REVOKE_NODE, "origin-1");
  shard.RunFor(1s);
  std::vector<std::string> names;
  for (const pb::NodeCommand& command : shard.GetNode("relay-0").commands) {
    if (!command.has_peer_list()) continue;
    names.clear();
    for (const pb::NodeHello& peer : command.peer_list().peers()) names.push_back(peer.name());
  }
  EXPECT_THAT(names, testing::UnorderedElementsAre("origin-0", "relay-1", "relay-2"));
}

TEST(NodeMembershipTest, TakeoverWaitsForNoRelayOfAnotherShard) {
  ScriptedShard shard(/*relay_count=*/3, 1_Gbps, {.other_shards_relays = {"relay-2"}});
  StopNode(shard, "relay-2");
  shard.controllers[0].core.reset();
  ControllerCore& core = *shard.controllers[1].core;
  while (!core.is_leader()) shard.RunFor(1ms);
  shard.RunFor(10ms);
  const ShardStatus status = core.GetStatus(shard.now);
  EXPECT_TRUE(status.observes_nodes);
  EXPECT_TRUE(status.nodes.back().is_removed);
}

TEST(NodeMembershipTest, SettingsApplyToANodeThatRegistersLater) {
  ScriptedShard shard;
  ControllerCore& core = *shard.controllers[0].core;
  Setting drain;
  drain.set_target("relay-9");
  drain.set_is_enabled(true);
  Setting cap = drain;
  cap.set_kind(Setting::CAP_LINK);
  cap.set_target("relay-9/egress");
  cap.set_rate_bps((5_Mbps).count());
  core.ApplySetting(1000, drain, shard.now);
  core.ApplySetting(1001, cap, shard.now);

  shard.nodes.push_back({shard.nodes.back().hello, 1_Gbps});
  shard.nodes.back().hello.set_name("relay-9");
  pb::NodeMessage hello;
  *hello.mutable_hello() = shard.nodes.back().hello;
  core.HandleNodeMessage(shard.nodes.size(), hello, shard.now);
  shard.RunFor(1s);
  const NodeStatus node = core.GetStatus(shard.now).nodes.back();
  EXPECT_EQ(node.availability, NodeAvailability::kDraining);
  EXPECT_EQ(node.egress().limit, cap.rate_bps());
}

TEST(NodeMembershipTest, BarrierFailsForARunningRelayAndNotForAStoppedOne) {
  ScriptedShard shard;
  ScriptedController& leader = shard.controllers[0];
  shard.GetNode("relay-1").is_responsive = false;
  leader.core->AwaitNodes(1000, pb::ROLE_RELAY, shard.now);
  shard.RunFor(6s);
  ASSERT_EQ(GetReason(leader.replies.at(1000)), kNodeUnavailable);
  EXPECT_THAT(leader.replies.at(1000).problem->detail, testing::EndsWith(": relay-1"));

  shard.GetNode("relay-1").is_seen_by_peers = false;
  leader.core->AwaitNodes(1001, pb::ROLE_RELAY, shard.now);
  EXPECT_EQ(GetReason(shard.WaitForReply(1001)), std::nullopt);
}

TEST(NodeMembershipTest, StandbyReplacesALeaderThatReachesNoNodeOfOneRole) {
  for (const auto& [relay_count, role] : {std::pair(2, pb::ROLE_RELAY), {3, pb::ROLE_ORIGIN}}) {
    ScriptedShard shard(relay_count);
    for (size_t index = 0; index < shard.nodes.size(); ++index) {
      if (shard.nodes[index].hello.role() != role) continue;
      shard.controllers[0].core->HandleDisconnect(index + 1, shard.now);
    }
    shard.RunFor(3s);
    for (int step = 0; step < 10; ++step, shard.RunFor(1s)) {
      ASSERT_TRUE(shard.controllers[1].core->is_leader()) << role;
    }
  }
}

}  // namespace
}  // namespace wavelength
