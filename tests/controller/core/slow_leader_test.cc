#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(SlowLeaderTest, TimeInWhichTheLeaderDidNotRunIsNoSilenceOfAViewer) {
  ScriptedShard shard;
  shard.controllers[1].core.reset();
  ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
  shard.RunFor(10ms);
  const StreamCall heartbeat{.kind = StreamCallKind::kHeartbeat, .stream_id = 1};

  shard.controllers[0].is_paused = true;
  shard.RunFor(kVanishTimeout + 4s);
  shard.controllers[0].is_paused = false;
  shard.RunFor(500ms);
  EXPECT_EQ(shard.ExecuteCall(heartbeat).state, pb::STREAM_ADMITTED);
  EXPECT_TRUE(shard.HasReservations());

  shard.RunFor(kVanishTimeout + 1s);
  EXPECT_FALSE(shard.HasReservations());
}

TEST(SlowLeaderTest, BlamesNoNodeForAnswersThatItHasNotRead) {
  ScriptedShard shard;
  shard.controllers[1].core.reset();
  for (ScriptedNode& node : shard.nodes) node.round_trip = 10ms;
  shard.RunFor(5s);
  const auto count_up_nodes = [&] {
    return std::ranges::count(shard.controllers[0].core->GetStatus(shard.now).nodes,
                              NodeAvailability::kUp, &NodeStatus::availability);
  };
  const CallId play = shard.StartCall(MakePlayCall(1));
  shard.RunFor(2ms);

  shard.now += 550ms;
  shard.controllers[0].core->Flush(shard.now, shard.GetUnixTime());
  EXPECT_EQ(count_up_nodes(), shard.nodes.size());
  EXPECT_EQ(GetReason(shard.WaitForReply(play)), std::nullopt);

  shard.GetNode("relay-0").is_responsive = false;
  for (int turn = 0; turn < 25; ++turn) {
    shard.now += 100ms;
    shard.RunFor(12ms);
  }
  EXPECT_EQ(count_up_nodes(), shard.nodes.size() - 1);
}

TEST(SlowLeaderTest, CallsWaitForTheNodesAfterASlowFirstTurnOfATakeover) {
  ScriptedShard shard;
  for (ScriptedNode& node : shard.nodes) node.round_trip = 10ms;
  shard.controllers[0].core.reset();
  ControllerCore& core = *shard.controllers[1].core;
  while (!core.is_leader()) shard.RunFor(1ms);

  shard.now += 900ms;
  core.Flush(shard.now, shard.GetUnixTime());
  EXPECT_FALSE(core.GetStatus(shard.now).observes_nodes);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1), 1)), std::nullopt);
}

}  // namespace
}  // namespace wavelength
