// Delayed calls of clients that do not number their calls.
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

class UnnumberedCallTest : public testing::TestWithParam<StreamCallKind> {
 protected:
  // Sends the call 3 s after a seek.
  StreamReply ExecuteDelayedCall(Duration forwarding_delay) {
    shard_.ExecuteCall(MakePlayCall(1));
    shard_.RunFor(3s);
    seek_ = shard_.ExecuteCall({.kind = kSeek, .stream_id = 1, .position = 200s});
    shard_.RunFor(3s);
    StreamCall call{.kind = GetParam(), .stream_id = 1, .position = 50s};
    call.forwarding_delay = forwarding_delay;
    return shard_.ExecuteCall(call);
  }

  ScriptedShard shard_;
  StreamReply seek_;
};

TEST_P(UnnumberedCallTest, IsRefusedIfALaterCallHasBeenExecuted) {
  EXPECT_EQ(GetReason(ExecuteDelayedCall(4s)), ProblemReason::kOverloaded);
  EXPECT_EQ(shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}).generation, seek_.generation);
}

TEST_P(UnnumberedCallTest, IsExecutedIfItIsTheLatest) {
  EXPECT_EQ(GetReason(ExecuteDelayedCall(2s)), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Kinds, UnnumberedCallTest,
                         testing::Values(kLocate, kSeek, kPause, kResume));

}  // namespace
}  // namespace wavelength
