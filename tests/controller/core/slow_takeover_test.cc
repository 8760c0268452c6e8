#include <gtest/gtest.h>

#include "controller/core/log/log_writer.h"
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

TEST(LogVersionTest, StandbyFollowsAnEarlierVersionAndNeverClaimsALaterOne) {
  for (const uint32_t version : {1U, kLogFormatVersion + 1}) {
    ScriptedShard shard;
    shard.controllers[0].core.reset();
    auto batch = std::make_shared<pb::LogBatch>();
    batch->set_format_version(version);
    batch->set_epoch(1);
    batch->set_sequence(shard.log.rbegin()->first + 1);
    shard.log[batch->sequence()] = batch;
    shard.RunFor(5s);
    EXPECT_EQ(shard.controllers[1].core->is_leader(), version == 1);
  }
}

}  // namespace
}  // namespace wavelength
