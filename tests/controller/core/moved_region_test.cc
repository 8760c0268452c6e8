#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

// Parks a stream, and resumes it at a new leader whose configuration has `moved_relays` in another
// shard.
StreamReply ResumeAfterMove(const std::vector<std::string>& moved_relays) {
  ScriptedShard shard;
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
  EXPECT_FALSE(shard.ExecuteCall({.kind = kPause, .stream_id = 1}).problem);
  const auto send_heartbeats = [&](int count, size_t controller) {
    StreamReply reply;
    for (int index = 0; index < count; ++index) {
      shard.RunFor(1s);
      reply = shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, controller);
    }
    return reply;
  };
  EXPECT_EQ(send_heartbeats(22, 0).state, pb::STREAM_PARKED);

  shard.options().other_shards_relays = moved_relays;
  for (const std::string& name : moved_relays) {
    shard.GetNode(name).is_responsive = shard.GetNode(name).is_seen_by_peers = false;
  }
  shard.controllers[0].core.reset();
  shard.RestartController(1);
  EXPECT_EQ(send_heartbeats(8, 1).state, pb::STREAM_PARKED);
  return shard.ExecuteCall({.kind = kResume, .stream_id = 1}, 1);
}

TEST(MovedRegionTest, ResumeOfAParkedStreamGetsAFinalError) {
  EXPECT_EQ(GetReason(ResumeAfterMove({"relay-0", "relay-1", "relay-2"})),
            ProblemReason::kUnknownStream);
}

TEST(MovedRegionTest, StreamResumesIfItsRegionKeepsRelays) {
  EXPECT_EQ(GetReason(ResumeAfterMove({"relay-2"})), std::nullopt);
}

}  // namespace
}  // namespace wavelength
