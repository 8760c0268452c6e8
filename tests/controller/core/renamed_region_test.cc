#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum ProblemReason;

void MoveRelay(ScriptedShard& shard, const std::string& name, const std::string& region) {
  ScriptedNode& node = shard.GetNode(name);
  node.hello.set_region(region);
  pb::NodeMessage message;
  *message.mutable_hello() = node.hello;
  for (ScriptedController& controller : shard.controllers) {
    controller.core->HandleNodeMessage(&node - shard.nodes.data() + 1, message, shard.now);
  }
  shard.RunFor(300ms);
}

TEST(RenamedRegionTest, StreamFollowsTheLastRelayAndTheFormerNameIsUnknown) {
  for (const size_t leader : {0, 1}) {
    ScriptedShard shard(/*relay_count=*/2);
    ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
    MoveRelay(shard, "relay-0", "upland");
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(2))), std::nullopt);
    MoveRelay(shard, "relay-1", "upland");
    if (leader == 1) {
      shard.controllers[0].is_paused = true;
      shard.RunFor(2s);
    }
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(3), leader)), kUnknownRegion);
    for (const StreamId id : {1, 2}) {
      const StreamCall seek{.kind = StreamCallKind::kSeek, .stream_id = id, .position = 60s};
      EXPECT_EQ(GetReason(shard.ExecuteCall(seek, leader)), std::nullopt) << leader;
    }
  }
}

TEST(RenamedRegionTest, RevokedRelayKeepsNoStreamInTheFormerRegion) {
  for (const bool is_revoked_first : {true, false}) {
    ScriptedShard shard;
    shard.ExecuteCommand(pb::OperatorRecord::DRAIN_NODE, "relay-2");
    ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
    if (is_revoked_first) shard.ExecuteCommand(pb::OperatorRecord::REVOKE_NODE, "relay-2");
    MoveRelay(shard, "relay-0", "upland");
    MoveRelay(shard, "relay-1", "upland");
    if (!is_revoked_first) shard.ExecuteCommand(pb::OperatorRecord::REVOKE_NODE, "relay-2");
    const StreamCall seek{.kind = StreamCallKind::kSeek, .stream_id = 1, .position = 60s};
    EXPECT_EQ(GetReason(shard.ExecuteCall(seek)), std::nullopt);
    const auto& records = shard.controllers[0].records;
    const auto record =
        std::find_if(records.rbegin(), records.rend(), std::mem_fn(&pb::LogRecord::has_stream));
    EXPECT_EQ(record->stream().reservation().request().region(), "upland") << is_revoked_first;
  }
}

TEST(RenamedRegionTest, RegionOfRevokedRelaysIsUnknownUnlessItIsConfigured) {
  for (const bool is_configured : {false, true}) {
    ControllerOptions options;
    if (is_configured) options.layout.regions.push_back({.name = "region-0"});
    ScriptedShard shard(/*relay_count=*/1, 1_Gbps, options);
    shard.ExecuteCommand(pb::OperatorRecord::REVOKE_NODE, "relay-0");
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))),
              is_configured ? kNodeUnavailable : kUnknownRegion);
    shard.ExecuteCommand(pb::OperatorRecord::REVOKE_NODE, "relay-0", /*is_enabled=*/false);
    shard.RunFor(1s);
    EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(2))), std::nullopt);
  }
}

}  // namespace
}  // namespace wavelength
