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

TEST(PeerListTest, ARelayIsNoProbePeerDuringADeepDrop) {
  ScriptedShard shard(3, 1_Gbps);
  const auto is_peer_of_origin = [&] {
    pb::PeerList list;
    for (const pb::NodeCommand& command : shard.GetNode("origin-0").commands) {
      if (command.has_peer_list()) list = command.peer_list();
    }
    return std::ranges::count(list.peers(), "relay-0", &pb::NodeHello::name) > 0;
  };
  ScriptedNode& relay = shard.GetNode("relay-0");
  relay.amend_acknowledgement = [](const pb::NodeCommand&, pb::NodeMessage& message) {
    message.mutable_capacity()->mutable_ingress()->set_nominal_bps((1_Gbps).count());
  };
  for (const Rate rate : {600_Mbps, 100_Mbps, 1_Gbps}) {
    relay.link_rate = rate;
    shard.RunFor(1s);
    EXPECT_EQ(is_peer_of_origin(), rate != 100_Mbps) << rate.count();
  }
}

}  // namespace
}  // namespace wavelength
