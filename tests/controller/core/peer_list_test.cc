#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(PeerListTest, ANewLeaderSendsEveryNodeItsListOverSeveralTurns) {
  ScriptedShard shard(60);
  shard.controllers[0].core.reset();
  for (ScriptedNode& node : shard.nodes) node.commands.clear();
  const auto count_nodes_with_list = [&] {
    return std::ranges::count_if(shard.nodes, [](const ScriptedNode& node) {
      return std::ranges::any_of(node.commands, &pb::NodeCommand::has_peer_list);
    });
  };
  while (!shard.controllers[1].core->is_leader()) shard.RunFor(1ms);

  shard.RunFor(5ms);
  EXPECT_LT(count_nodes_with_list(), std::ssize(shard.nodes));
  shard.RunFor(100ms);
  EXPECT_EQ(count_nodes_with_list(), std::ssize(shard.nodes));
}

}  // namespace
}  // namespace wavelength
