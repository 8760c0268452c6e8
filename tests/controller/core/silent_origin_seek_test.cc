#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The seeks fit the other origin only once the silent one is down, which frees the spare there.
int CountRefusedSeeks(bool has_origin_failed) {
  ScriptedShard shard;
  for (const char* name : {"origin-0", "origin-1"}) shard.GetNode(name).link_rate = 40_Mbps;
  shard.RunFor(5s);
  std::vector<StreamId> ids;
  for (StreamId id = 1; id < 60; ++id) {
    StreamCall play = MakePlayCall(id);
    play.position = 3s * id;
    const StreamReply reply = shard.ExecuteCall(play);
    if (!reply.problem && reply.origin == "origin-0") ids.push_back(id);
  }
  EXPECT_GT(ids.size(), 1);

  ScriptedNode& origin = shard.GetNode("origin-0");
  origin.is_responsive = false;
  shard.RunFor(700ms);
  std::vector<CallId> seeks;
  seeks.reserve(ids.size());
  for (const StreamId id : ids) {
    seeks.push_back(shard.StartCall({.kind = StreamCallKind::kSeek, .stream_id = id}));
  }
  shard.RunFor(1500ms);
  origin.is_seen_by_peers = !has_origin_failed;
  shard.RunFor(5s);
  int count = 0;
  for (const CallId id : seeks) count += shard.WaitForReply(id).problem.has_value();
  return count;
}

TEST(SilentOriginSeekTest, SeeksOnFullOriginsOutlastTheDetectionOfAFailure) {
  EXPECT_EQ(CountRefusedSeeks(/*has_origin_failed=*/true), 0);
}

// That origin never becomes down, and takes no added load.
TEST(SilentOriginSeekTest, SeeksOnFullOriginsSucceedWhileOneIsCutOffFromTheLeader) {
  EXPECT_EQ(CountRefusedSeeks(/*has_origin_failed=*/false), 0);
}

}  // namespace
}  // namespace wavelength
