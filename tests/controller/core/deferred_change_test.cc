#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

// Streams 1 and 2 use different relays and origin-0, whose link has capacity for only their floors.
class DeferredChangeTest : public ::testing::Test {
 protected:
  DeferredChangeTest() {
    ScriptedNode& origin = shard_.GetNode("origin-0");
    ScriptedNode& backup_origin = shard_.GetNode("origin-1");
    backup_origin.link_rate = 100_Mbps;
    shard_.RunFor(1s);
    const std::string first_relay = shard_.ExecuteCall(MakePlayCall(1)).relay;
    second_relay_ = shard_.ExecuteCall(MakePlayCall(2)).relay;
    EXPECT_NE(first_relay, second_relay_);
    origin.link_rate = 3_Mbps;
    backup_origin.link_rate = 1_kbps;
    shard_.RunFor(1s);
  }

  bool IsAnswered(CallId call) const { return shard_.controllers[0].replies.contains(call); }

  ScriptedShard shard_;
  std::string second_relay_;
};

TEST_F(DeferredChangeTest, ForcedSeekIsLoggedOnceItsPathHasRoom) {
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(100ms);
  EXPECT_FALSE(IsAnswered(seek));
  shard_.ExecuteCall({.kind = kStop, .stream_id = 2});
  shard_.RunFor(30ms);
  EXPECT_TRUE(IsAnswered(seek));
}

TEST_F(DeferredChangeTest, ForcedSeekIsNotRefusedIfNothingMakesRoom) {
  const Instant start_time = shard_.now;
  EXPECT_FALSE(shard_.ExecuteCall({.kind = kSeek, .stream_id = 1}).problem);
  EXPECT_LT(shard_.now - start_time, 300ms);
}

TEST_F(DeferredChangeTest, WithoutARecentDropAForcedSeekWaitsUntilItsPathHasRoom) {
  shard_.RunFor(3s);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(1s);
  EXPECT_FALSE(IsAnswered(seek));
  shard_.ExecuteCall({.kind = kStop, .stream_id = 2});
  EXPECT_FALSE(shard_.WaitForReply(seek).problem);
}

TEST_F(DeferredChangeTest, SeekIsNotLoggedBeforeTheChangeThatReleasedItsCapacity) {
  shard_.GetNode(second_relay_).is_responsive = false;
  shard_.StartCall({.kind = kSeek, .stream_id = 2});
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(100ms);
  EXPECT_FALSE(IsAnswered(seek));
}

TEST_F(DeferredChangeTest, SeekFollowsTheChangeThatReleasedItsCapacityWithoutATimeout) {
  shard_.StartCall({.kind = kSeek, .stream_id = 2});
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(30ms);
  EXPECT_TRUE(IsAnswered(seek));
}

}  // namespace
}  // namespace wavelength
