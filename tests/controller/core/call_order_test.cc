#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

// The parameter says whether the standby takes over before the delayed attempt arrives.
class CallOrderTest : public testing::TestWithParam<bool> {
 protected:
  CallOrderTest() { shard_.ExecuteCall(MakePlayCall(1)); }

  StreamReply SendCall(StreamCallKind kind, uint32_t sequence) {
    StreamCall call{.kind = kind, .stream_id = 1, .sequence = sequence};
    if (kind == kLocate) call.client_position = ClientPosition{.is_playing = false};
    return shard_.ExecuteCall(call, leader_index_);
  }

  void ApplyTakeover() {
    if (!GetParam()) return;
    shard_.controllers[0].core.reset();
    leader_index_ = 1;
    while (!shard_.controllers[1].core->is_leader()) shard_.RunFor(1ms);
  }

  ScriptedShard shard_;
  size_t leader_index_ = 0;
};

TEST_P(CallOrderTest, DelayedPauseDoesNotUndoAResumeThatNeededNoChange) {
  SendCall(kResume, 2);
  ApplyTakeover();
  EXPECT_EQ(SendCall(kPause, 1).state, pb::STREAM_ADMITTED);
  EXPECT_EQ(SendCall(kPause, 3).state, pb::STREAM_PAUSED);
}

TEST_P(CallOrderTest, DelayedPauseDoesNotUndoALocateThatNeededNoChange) {
  SendCall(kLocate, 2);
  ApplyTakeover();
  EXPECT_EQ(SendCall(kPause, 1).state, pb::STREAM_ADMITTED);
}

TEST_P(CallOrderTest, DelayedResumeOrLocateDoesNotUndoAPauseThatNeededNoChange) {
  SendCall(kPause, 1);
  SendCall(kPause, 4);
  ApplyTakeover();
  EXPECT_EQ(SendCall(kResume, 2).state, pb::STREAM_PAUSED);
  EXPECT_EQ(SendCall(kLocate, 3).state, pb::STREAM_PAUSED);
  EXPECT_EQ(SendCall(kLocate, 5).state, pb::STREAM_ADMITTED);
}

TEST_P(CallOrderTest, CallThatNeedsNoChangeIsNoEvent) {
  SendCall(kResume, 5);
  ApplyTakeover();
  EXPECT_EQ(shard_.controllers[leader_index_].CountChanges(pb::CAUSE_PLAY), 1);
  EXPECT_EQ(shard_.controllers[leader_index_].CountChanges(pb::CAUSE_RESUME), 0);
}

TEST_P(CallOrderTest, DelayedPlayDoesNotUndoAStop) {
  SendCall(kStop, 2);
  ApplyTakeover();
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(1), leader_index_)),
            ProblemReason::kUnknownStream);
  StreamCall later_play = MakePlayCall(1);
  later_play.sequence = 3;
  EXPECT_EQ(GetReason(shard_.ExecuteCall(later_play, leader_index_)), std::nullopt);
  EXPECT_EQ(GetReason(SendCall(kStop, 2)), std::nullopt);
  EXPECT_EQ(SendCall(kGet, 0).state, pb::STREAM_ADMITTED);
  SendCall(kStop, 4);
  EXPECT_EQ(GetReason(SendCall(kGet, 0)), ProblemReason::kUnknownStream);
}

TEST_P(CallOrderTest, RepeatedStopSucceeds) {
  SendCall(kResume, 5);
  SendCall(kStop, 0);
  ApplyTakeover();
  EXPECT_EQ(GetReason(SendCall(kStop, 0)), std::nullopt);
  EXPECT_EQ(GetReason(SendCall(kGet, 0)), ProblemReason::kUnknownStream);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(1), leader_index_)), std::nullopt);
}

TEST_P(CallOrderTest, PollLearnsOfAQueueTimeout) {
  for (ScriptedNode& node : shard_.nodes) {
    node.amend_acknowledgement = [](const pb::NodeCommand&, pb::NodeMessage& message) {
      message.mutable_capacity()->mutable_egress()->set_measured_bps(1000);
    };
  }
  shard_.RunFor(500ms);
  StreamCall play = MakePlayCall(2);
  play.max_wait = 4s;
  ASSERT_EQ(shard_.ExecuteCall(play).state, pb::STREAM_QUEUED);
  while (shard_.controllers[0].CountChanges(pb::CAUSE_QUEUE_TIMEOUT) == 0) shard_.RunFor(1ms);
  ApplyTakeover();
  EXPECT_EQ(GetReason(shard_.ExecuteCall({.kind = kGet, .stream_id = 2}, leader_index_)),
            ProblemReason::kQueueTimeout);
}

TEST_P(CallOrderTest, LongDelayedCallIsAnsweredWithASlowStore) {
  shard_.store_latency = 30ms;
  ApplyTakeover();
  shard_.RunFor(5s);
  const StreamCall stop{.kind = kStop, .stream_id = 1, .forwarding_delay = 4500ms};
  EXPECT_EQ(GetReason(shard_.ExecuteCall(stop, leader_index_)), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Takeover, CallOrderTest, testing::Bool());

}  // namespace
}  // namespace wavelength
