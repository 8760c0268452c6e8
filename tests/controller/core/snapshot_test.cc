#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(SnapshotTest, IsWrittenAlthoughNoLeaderLastsForOneInterval) {
  ScriptedShard shard;
  shard.controllers[1].core.reset();
  const auto get_epoch = [&] { return shard.log.rbegin()->second->epoch(); };
  while (get_epoch() < 40) {
    shard.RestartController(0);
    for (const uint64_t epoch = get_epoch(); get_epoch() == epoch;) shard.RunFor(50ms);
  }
  EXPECT_LT(shard.log.size(), 30);
}

TEST(SnapshotTest, ALongReplayEndsWithTheLastRecordOfEachStream) {
  ScriptedShard shard;
  for (StreamId id = 1; id <= 30; ++id) {
    ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(id))), std::nullopt);
  }
  for (StreamId id = 1; id <= 10; ++id) {
    shard.ExecuteCall({.kind = StreamCallKind::kStop, .stream_id = id});
    shard.ExecuteCall({.kind = StreamCallKind::kSeek, .stream_id = id + 10, .position = 100s});
  }
  shard.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 30});
  shard.max_page_size = 2;
  shard.options().restore_thread_count = 3;
  shard.RestartController(1);
  shard.RunFor(5ms);
  EXPECT_EQ(shard.controllers[1].core->GetStatus(shard.now).stream_count, 0);
  shard.RunFor(500ms);

  const auto list_loads = [&](size_t controller) {
    std::vector<std::tuple<int64_t, int64_t, std::vector<int64_t>>> loads;
    for (const NodeStatus& node : shard.controllers[controller].core->GetStatus(shard.now).nodes) {
      const ResourceUsage& usage = node.egress().usage;
      loads.emplace_back(usage.stream_count, usage.floor_sum,
                         std::vector(usage.forecast.begin() + 1, usage.forecast.end()));
    }
    return loads;
  };
  EXPECT_TRUE(shard.controllers[1].core->CheckReplay(shard.now));
  EXPECT_EQ(shard.controllers[1].core->GetStatus(shard.now).stream_count, 20);
  EXPECT_EQ(shard.controllers[1].core->GetStatus(shard.now).paused_count, 1);
  EXPECT_EQ(list_loads(1), list_loads(0));
}

}  // namespace
}  // namespace wavelength
