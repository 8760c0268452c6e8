#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(AskedRelayTest, PlayStaysOnTheRelayThatPassedItOn) {
  ScriptedShard shard;
  StreamId id = 0;
  for (const char* relay : {"relay-2", "relay-2", "relay-0", "relay-1"}) {
    StreamCall play = MakePlayCall(++id);
    play.asked_relay = relay;
    EXPECT_EQ(shard.ExecuteCall(play).relay, relay);
  }
  StreamCall play = MakePlayCall(++id);
  play.asked_relay = "origin-0";
  EXPECT_TRUE(shard.ExecuteCall(play).relay.starts_with("relay-"));
}

TEST(AskedRelayTest, FewCallsWaitInARegionWithoutARelay) {
  constexpr int kCallCount = 2000;
  ScriptedShard shard;
  shard.controllers[1].is_paused = true;
  for (ScriptedNode& node : shard.nodes) node.is_responsive = node.hello.role() == pb::ROLE_ORIGIN;
  shard.RunFor(3s);
  for (int index = 1; index <= kCallCount; ++index) shard.StartCall(MakePlayCall(index));
  shard.RunFor(200ms);
  const auto& replies = shard.controllers[0].replies;
  EXPECT_GE(replies.size(), kCallCount - 100);
  for (const auto& [id, reply] : replies) {
    ASSERT_EQ(GetReason(reply), ProblemReason::kNodeUnavailable);
  }
}

}  // namespace
}  // namespace wavelength
