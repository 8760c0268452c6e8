#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(SlowTakeoverTest, APlayWaitsForItsBackupWhileNodesAreStillAnswering) {
  ScriptedShard shard;
  for (ScriptedNode& node : shard.nodes) node.is_responsive = false;
  shard.controllers[0].core.reset();
  while (!shard.controllers[1].core->is_leader()) shard.RunFor(1ms);

  const CallId play = shard.StartCall(MakePlayCall(1), 1);
  for (ScriptedNode& node : shard.nodes) {
    shard.RunFor(120ms);
    node.is_responsive = true;
    pb::NodeMessage hello;
    *hello.mutable_hello() = node.hello;
    shard.controllers[1].core->HandleNodeMessage(&node - shard.nodes.data() + 1, hello, shard.now);
  }
  const StreamReply reply = shard.WaitForReply(play, 1);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_TRUE(reply.is_protected);
}

}  // namespace
}  // namespace wavelength
