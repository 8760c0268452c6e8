#include <gmock/gmock.h>

#include "controller/driver/status/problem_rules.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(RefusalProblemTest, RegionLacksABackupUntilItsDrainedRelayIsRevoked) {
  ScriptedShard shard(/*relay_count=*/2);
  const auto list_regions = [&] {
    return ListRegionsWithoutBackup(shard.controllers[0].core->GetStatus(shard.now));
  };
  EXPECT_THAT(list_regions(), testing::IsEmpty());
  shard.ExecuteCommand(pb::OperatorRecord::DRAIN_NODE, "relay-1");
  EXPECT_THAT(list_regions(), testing::ElementsAre("region-0"));
  shard.ExecuteCommand(pb::OperatorRecord::REVOKE_NODE, "relay-1");
  EXPECT_THAT(list_regions(), testing::IsEmpty());
}

TEST(RefusalProblemTest, ViewerWhoWasChangedAndRemainsOnAFailingRelayCountsOnce) {
  ScriptedShard shard(/*relay_count=*/1);
  for (StreamId id = 1; id <= 3; ++id) ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(id)).problem);
  shard.GetNode("relay-0").is_responsive = false;
  shard.RunFor(1s);
  ControllerCore& core = *shard.controllers[0].core;
  ShardReport report{.status = core.GetStatus(shard.now)};
  const std::vector<StreamId> changed_ids{1, 2, 77};
  report.statistics.changed_viewer_counts["relay-0/egress"] = std::ssize(changed_ids);
  (*report.statistics.summary.mutable_changed_viewers())["relay-0/egress"] = {};
  report.remaining_viewer_counts["relay-0/egress"] =
      core.CountStreamsOfResource("relay-0/egress", changed_ids);
  EXPECT_EQ(ListProblems(report).at(0).viewer_count, 4);
}

}  // namespace
}  // namespace wavelength
