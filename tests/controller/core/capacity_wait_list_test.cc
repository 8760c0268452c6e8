#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

// Streams 1 and 2 use different relays and origin-0. Stream 1 is paused.
class CapacityWaitListTest : public ::testing::Test {
 protected:
  CapacityWaitListTest() {
    ScriptedNode& backup_origin = shard_.GetNode("origin-1");
    backup_origin.link_rate = 100_Mbps;
    shard_.RunFor(1s);
    const std::string first_relay = shard_.ExecuteCall(MakePlayCall(1)).relay;
    second_relay_ = shard_.ExecuteCall(MakePlayCall(2)).relay;
    EXPECT_NE(first_relay, second_relay_);
    backup_origin.link_rate = 1_kbps;
    shard_.ExecuteCall({.kind = kPause, .stream_id = 1});
    shard_.RunFor(1s);
  }

  void SetMeasuredRate(Rate rate) {
    shard_.GetNode("origin-0").amend_acknowledgement = [rate](const auto&,
                                                              pb::NodeMessage& message) {
      message.mutable_capacity()->mutable_egress()->set_measured_bps(rate.count());
    };
  }

  bool IsAnswered(CallId call) const { return shard_.controllers[0].replies.contains(call); }

  ScriptedShard shard_;
  std::string second_relay_;
};

TEST_F(CapacityWaitListTest, SeekThatRaisesTheLoadWaitsUntilTheCapacityIsMeasured) {
  SetMeasuredRate(3_Mbps);
  shard_.RunFor(200ms);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(1s);
  EXPECT_FALSE(IsAnswered(seek));
  SetMeasuredRate(100_Mbps);
  EXPECT_FALSE(shard_.WaitForReply(seek).problem);
}

TEST_F(CapacityWaitListTest, SeekIsLoggedOnceAStopMakesRoom) {
  SetMeasuredRate(3_Mbps);
  shard_.RunFor(200ms);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 1});
  shard_.RunFor(100ms);
  EXPECT_FALSE(IsAnswered(seek));
  shard_.ExecuteCall({.kind = kStop, .stream_id = 2});
  shard_.RunFor(30ms);
  EXPECT_TRUE(IsAnswered(seek));
}

TEST_F(CapacityWaitListTest, SeekAtTheFloorIsLoggedAtOnceOnAnOvercommittedLink) {
  shard_.GetNode("origin-0").link_rate = 1_Mbps;
  shard_.RunFor(1s);
  const CallId seek = shard_.StartCall({.kind = kSeek, .stream_id = 2});
  shard_.RunFor(30ms);
  ASSERT_TRUE(IsAnswered(seek));
  EXPECT_FALSE(shard_.WaitForReply(seek).problem);
}

}  // namespace
}  // namespace wavelength
