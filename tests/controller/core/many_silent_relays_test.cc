#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(ManySilentRelaysTest, NoRelayThatItsOriginsHearIsTakenForDown) {
  ScriptedShard shard(150);
  shard.controllers[1].is_paused = true;
  for (ScriptedNode& node : shard.nodes) node.is_responsive = node.hello.role() == pb::ROLE_ORIGIN;
  shard.RunFor(6s);
  const ShardStatus status = shard.controllers[0].core->GetStatus(shard.now);
  EXPECT_EQ(
      std::ranges::count(status.nodes, NodeAvailability::kUnreachable, &NodeStatus::availability),
      150);
}

}  // namespace
}  // namespace wavelength
