#include <gtest/gtest.h>

#include "controller/core/lasting_delay_detector.h"
#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

StreamCall MakeSeekCall() {
  return {.kind = StreamCallKind::kSeek, .stream_id = 1, .sequence = 2, .position = 100s};
}

TEST(LocatedReplyTest, PlayAndSeekNeedNoLocate) {
  ScriptedShard shard;
  EXPECT_TRUE(shard.ExecuteCall(MakePlayCall(1)).is_located);
  shard.RunFor(1s);
  EXPECT_TRUE(shard.ExecuteCall(MakeSeekCall()).is_located);
}

TEST(LocatedReplyTest, RepeatedCallNeedsALocateOnceItsPlanIsTooOld) {
  ScriptedShard shard;
  for (const StreamCall& call : {MakePlayCall(1), MakeSeekCall()}) {
    const uint64_t generation = shard.ExecuteCall(call).generation;
    const StreamReply repeated = shard.ExecuteCall(call);
    EXPECT_TRUE(repeated.is_located);
    EXPECT_EQ(repeated.generation, generation);
    shard.RunFor(kStartTolerance);
    EXPECT_FALSE(shard.ExecuteCall(call).is_located);
  }
}

TEST(LocatedReplyTest, PausedStreamNeedsALocate) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  shard.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(1)).is_located);
}

TEST(LocatedReplyTest, ConnectedStreamNeedsALocate) {
  ScriptedShard shard;
  const StreamReply admission = shard.ExecuteCall(MakePlayCall(1));
  pb::StreamReport& report = shard.GetNode(admission.relay).next_reports.emplace_back();
  report.set_kind(pb::REPORT_CONNECTED);
  report.set_stream_id(1);
  report.set_generation(admission.generation);
  report.set_is_connected(true);
  shard.RunFor(200ms);
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(1)).is_located);
}

// Returns the reply to a play whose record takes `log_delay` to become durable.
StreamReply ExecuteDelayedPlay(ScriptedShard& shard, StreamId stream_id, Duration log_delay,
                               std::string asked_relay) {
  StreamCall play = MakePlayCall(stream_id);
  play.asked_relay = std::move(asked_relay);
  const CallId id = shard.StartCall(play);
  shard.has_quorum = false;
  shard.RunFor(log_delay);
  shard.has_quorum = true;
  return shard.WaitForReply(id);
}

TEST(LocatedReplyTest, PlayThatWaitsAtItsRelayCanUseAnOlderPlan) {
  for (const auto& [log_delay, asked_relay, is_located] :
       {std::tuple(350ms, "relay-0", true), {350ms, "", false}, {450ms, "relay-0", false}}) {
    ScriptedShard shard;
    const StreamReply reply = ExecuteDelayedPlay(shard, 1, log_delay, asked_relay);
    ASSERT_EQ(reply.state, pb::STREAM_ADMITTED);
    EXPECT_EQ(reply.is_located, is_located);
  }
}

TEST(LocatedReplyTest, PlayNeedsNoSecondPlanDuringALastingDelayOfCommits) {
  ScriptedShard shard;
  std::vector<bool> located_flags;
  for (StreamId id = 1; id <= 5; ++id) {
    located_flags.push_back(ExecuteDelayedPlay(shard, id, 550ms, "").is_located);
  }
  EXPECT_EQ(located_flags, std::vector({false, false, true, true, true}));

  shard.RunFor(LastingDelayDetector::kWindow);
  EXPECT_FALSE(ExecuteDelayedPlay(shard, 6, 550ms, "").is_located);
}

}  // namespace
}  // namespace wavelength
