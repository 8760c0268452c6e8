#include <gmock/gmock.h>

#include "controller/driver/status/problem_rules.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;

TEST(HungNodeStatusTest, OnlyAControllerThatObservesNoNodesJudgesByKeepalives) {
  ScriptedShard shard;
  shard.RunFor(1s);
  const auto get_status = [&](size_t index, bool is_silent) {
    return shard.controllers[index].core->GetStatus(shard.now, 0, SIZE_MAX,
                                                    [&](ConnectionId) { return is_silent; });
  };
  const auto are_all = [](NodeAvailability availability) {
    return Each(Field(&NodeStatus::availability, availability));
  };
  EXPECT_THAT(get_status(0, true).nodes, are_all(NodeAvailability::kUp));
  EXPECT_THAT(get_status(1, false).nodes, are_all(NodeAvailability::kUp));
  EXPECT_THAT(get_status(1, true).nodes, are_all(NodeAvailability::kUnreachable));
  EXPECT_THAT(ListProblems({.status = get_status(1, true)}),
              Contains(Field(&ClusterProblem::kind, "node_unreachable")));
}

}  // namespace
}  // namespace wavelength
