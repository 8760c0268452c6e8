#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(PlaybackReportTest, HeartbeatIsAnsweredOnlyOnceItsReportIsDurable) {
  ScriptedShard shard;
  ScriptedController& leader = shard.controllers[0];
  shard.ExecuteCall(MakePlayCall(1));
  StreamCall heartbeat{.kind = StreamCallKind::kHeartbeat, .stream_id = 1};
  shard.has_quorum = false;
  EXPECT_TRUE(leader.replies.contains(shard.StartCall(heartbeat)));
  heartbeat.report = PlaybackReport{.stall_count = 1, .stall_time = 1s};
  const CallId call = shard.StartCall(heartbeat);
  // The stream has a pending change when the report becomes durable.
  shard.StartCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  shard.RunFor(100ms);
  EXPECT_FALSE(leader.replies.contains(call));

  shard.has_quorum = true;
  EXPECT_EQ(GetReason(shard.WaitForReply(call)), std::nullopt);
  shard.RunFor(100ms);
  EXPECT_EQ(std::ranges::count_if(leader.records, &pb::LogRecord::has_playback), 1);
}

}  // namespace
}  // namespace wavelength
