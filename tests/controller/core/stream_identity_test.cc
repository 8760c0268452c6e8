// Which stream a repeated play, a former media URL and a stock player's request after a probe get.
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

constexpr uint64_t kProberKey = 5;

class StreamIdentityTest : public testing::Test {
 protected:
  void AdmitProbe(StreamId id) {
    StreamCall play = MakePlayCall(id);
    play.is_stock_player = true;
    play.prober_key = kProberKey;
    ASSERT_EQ(GetReason(shard_.ExecuteCall(play)), std::nullopt);
  }

  // Returns 0 if no stream can be claimed.
  StreamId ClaimStream(StreamCall call) {
    call.kind = kClaim;
    return shard_.ExecuteCall(call, leader_).stream_id;
  }

  void ReplaceLeader() {
    shard_.controllers[0].is_paused = true;
    shard_.RunFor(2s);
    leader_ = 1;
  }

  ScriptedShard shard_;
  size_t leader_ = 0;
};

TEST_F(StreamIdentityTest, AFormerPlaybackDoesNotLocateALaterPlayWithTheSameId) {
  const StreamReply first = shard_.ExecuteCall(MakePlayCall(1));
  shard_.ExecuteCall({.kind = kStop, .stream_id = 1});
  ReplaceLeader();
  const StreamReply second = shard_.ExecuteCall(MakePlayCall(1), leader_);
  StreamCall locate{.kind = kLocate, .stream_id = 1, .playback_index = first.playback_index};
  EXPECT_EQ(GetReason(shard_.ExecuteCall(locate, leader_)), ProblemReason::kStalePlayback);
  locate.playback_index = second.playback_index;
  EXPECT_EQ(GetReason(shard_.ExecuteCall(locate, leader_)), std::nullopt);
}

TEST_F(StreamIdentityTest, TheNumberOfSeeksNamesOnlyTheCurrentPlayback) {
  shard_.ExecuteCall(MakePlayCall(1));
  shard_.ExecuteCall({.kind = kSeek, .stream_id = 1, .position = 50s});
  StreamCall locate{.kind = kLocate, .stream_id = 1, .playback_index = 0};
  EXPECT_EQ(GetReason(shard_.ExecuteCall(locate)), ProblemReason::kStalePlayback);
  locate.playback_index = 1;
  EXPECT_EQ(GetReason(shard_.ExecuteCall(locate)), std::nullopt);
}

TEST_F(StreamIdentityTest, APlayFindsItsEarlierAttemptUnderAnAlternateId) {
  StreamCall repetition = MakePlayCall(2);
  repetition.alternate_stream_ids = {1};
  shard_.StartCall(MakePlayCall(1));
  EXPECT_EQ(shard_.ExecuteCall(repetition).stream_id, 1);
  shard_.ExecuteCall({.kind = kStop, .stream_id = 1, .sequence = 2});
  EXPECT_EQ(GetReason(shard_.ExecuteCall(repetition)), ProblemReason::kUnknownStream);
  repetition.sequence = 3;
  EXPECT_EQ(shard_.ExecuteCall(repetition).stream_id, 2);
}

TEST_F(StreamIdentityTest, AProbedStreamIsClaimedOnceAfterATakeover) {
  AdmitProbe(1);
  EXPECT_EQ(ClaimStream({.prober_key = kProberKey, .is_probe = true}), 1);
  ReplaceLeader();
  EXPECT_EQ(ClaimStream({.prober_key = kProberKey + 2}), 0);
  EXPECT_EQ(ClaimStream({.prober_key = kProberKey}), 1);
  EXPECT_EQ(ClaimStream({.prober_key = kProberKey}), 0);
}

TEST_F(StreamIdentityTest, AClaimSurvivesATakeover) {
  AdmitProbe(1);
  AdmitProbe(2);
  EXPECT_EQ(ClaimStream({.stream_id = 2}), 2);
  ReplaceLeader();
  EXPECT_EQ(ClaimStream({.stream_id = 2}), 0);
  EXPECT_EQ(ClaimStream({.stream_id = 1}), 1);
}

}  // namespace
}  // namespace wavelength
