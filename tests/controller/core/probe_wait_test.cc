#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The relays have limits that fit a stream, but have measured too little for one.
class ProbeWaitTest : public testing::Test {
 protected:
  ProbeWaitTest() { SetMeasuredRate(10_kbps); }

  void SetMeasuredRate(Rate rate) {
    for (ScriptedNode& node : shard_.nodes) {
      if (node.hello.role() != pb::ROLE_RELAY) continue;
      node.amend_acknowledgement = [rate](const pb::NodeCommand&, pb::NodeMessage& message) {
        message.mutable_capacity()->mutable_egress()->set_measured_bps(rate.count());
      };
    }
    shard_.RunFor(500ms);
  }

  ScriptedShard shard_;
};

TEST_F(ProbeWaitTest, APlayIsDecidedInTimeIfTheLeaderFailsAsItsWaitEnds) {
  const Instant start_time = shard_.now;
  shard_.StartCall(MakePlayCall(1));
  shard_.RunFor(590ms);
  ASSERT_TRUE(shard_.controllers[0].replies.empty());
  shard_.controllers[0].core.reset();
  while (!shard_.controllers[1].core->is_leader()) shard_.RunFor(1ms);

  StreamCall play = MakePlayCall(1);
  play.forwarding_delay = shard_.now - start_time;
  EXPECT_EQ(GetReason(shard_.ExecuteCall(play, 1)), ProblemReason::kNoCapacity);
  EXPECT_LE(shard_.now - start_time, 1500ms);
}

TEST_F(ProbeWaitTest, APlayThatMayWaitIsQueuedUntilALateProbeConfirmsItsCapacity) {
  StreamCall play = MakePlayCall(1);
  play.max_wait = 30s;
  const StreamReply reply = shard_.ExecuteCall(play);
  ASSERT_EQ(reply.state, pb::STREAM_QUEUED);
  EXPECT_LT(reply.wait, 30s);

  SetMeasuredRate(1_Gbps);
  EXPECT_EQ(shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}).state,
            pb::STREAM_ADMITTED);
}

TEST_F(ProbeWaitTest, TheWaitOfAPlayRestartsAfterAPauseOfTheLeader) {
  shard_.controllers[1].core.reset();
  StreamCall play = MakePlayCall(1);
  play.max_wait = 30s;
  const CallId call = shard_.StartCall(play);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(700ms);
  shard_.controllers[0].is_paused = false;
  shard_.RunFor(200ms);
  SetMeasuredRate(1_Gbps);
  const StreamReply reply = shard_.WaitForReply(call);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
}

TEST_F(ProbeWaitTest, ManyWaitingPlaysAreAllAdmittedAtTheFirstTimerAfterTheProof) {
  std::vector<CallId> calls;
  for (StreamId id = 1; id < kMinBurstSize; ++id)
    calls.push_back(shard_.StartCall(MakePlayCall(id)));
  shard_.RunFor(100ms);
  ASSERT_TRUE(shard_.controllers[0].replies.empty());
  for (ScriptedNode& node : shard_.nodes) node.amend_acknowledgement = nullptr;
  // One interval of the nodes' commands, and one timer.
  shard_.RunFor(230ms);
  for (const CallId call : calls) {
    ASSERT_TRUE(shard_.controllers[0].replies.contains(call));
    EXPECT_EQ(shard_.WaitForReply(call).state, pb::STREAM_ADMITTED);
  }
}

TEST_F(ProbeWaitTest, ManyWaitingPlaysAreAllRefusedInTimeWithoutAProof) {
  for (StreamId id = 1; id < kMinBurstSize; ++id) shard_.StartCall(MakePlayCall(id));
  shard_.RunFor(650ms);
  EXPECT_EQ(shard_.controllers[0].replies.size(), kMinBurstSize - 1);
}

TEST(SilentNodeWaitTest, APlayWaitsForItsOnlyPossibleBackupRelay) {
  ScriptedShard shard(/*relay_count=*/2);
  ScriptedNode& relay = shard.GetNode("relay-1");
  relay.is_responsive = false;
  const auto is_relay_up = [&] {
    const ShardStatus status = shard.controllers[0].core->GetStatus(shard.now);
    return status.nodes.back().availability == NodeAvailability::kUp;
  };
  while (is_relay_up()) shard.RunFor(10ms);
  const CallId call = shard.StartCall(MakePlayCall(1));
  shard.RunFor(200ms);
  shard.ResumeNode(relay);
  const StreamReply reply = shard.WaitForReply(call);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
}

TEST_F(ProbeWaitTest, TheWaitingPlaysOfABurstAreDecidedAtOnce) {
  constexpr StreamId kPlayCount = 200;
  for (StreamId id = 1; id <= kPlayCount; ++id) {
    StreamCall play = MakePlayCall(id);
    play.max_wait = 30s;
    play.quota_key = id;
    shard_.StartCall(play);
  }
  shard_.RunFor(100ms);
  EXPECT_EQ(shard_.controllers[0].replies.size(), kPlayCount);
}

TEST_F(ProbeWaitTest, APollIsAnsweredWithinItsWaitIfANewLeaderCannotConfirmTheDequeue) {
  StreamCall play = MakePlayCall(1);
  play.max_wait = 3s;
  const Duration wait = shard_.ExecuteCall(play).wait;
  const Instant deadline = shard_.now + wait;
  for (ScriptedNode& node : shard_.nodes) node.amend_acknowledgement = nullptr;
  while (shard_.controllers[0].CountChanges(pb::CAUSE_DEQUEUE) == 0) shard_.RunFor(1ms);
  shard_.controllers[0].core.reset();
  SetMeasuredRate(10_kbps);
  while (!shard_.controllers[1].core->is_leader()) shard_.RunFor(1ms);

  const StreamReply reply = shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}, 1);
  EXPECT_EQ(GetReason(reply), ProblemReason::kQueueTimeout);
  EXPECT_LE(shard_.now, deadline);
  EXPECT_GE(shard_.now, deadline - 300ms);
}

TEST_F(ProbeWaitTest, APlayThatWasHeldThroughATakeoverStillAwaitsOneProbe) {
  StreamCall play = MakePlayCall(1);
  play.forwarding_delay = 700ms;
  const CallId id = shard_.StartCall(play);
  SetMeasuredRate(1_Gbps);
  EXPECT_EQ(GetReason(shard_.WaitForReply(id)), std::nullopt);
}

}  // namespace
}  // namespace wavelength
