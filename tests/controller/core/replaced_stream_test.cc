#include <gmock/gmock.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

constexpr StreamId kSuccessorId = 1000;

StreamCall MakeReplacement(StreamId replaced_id) {
  StreamCall call = MakePlayCall(kSuccessorId);
  call.replaced_stream_id = replaced_id;
  return call;
}

std::optional<ProblemReason> SendHeartbeat(ScriptedShard& shard, StreamId id, size_t leader = 0) {
  return GetReason(
      shard.ExecuteCall({.kind = StreamCallKind::kHeartbeat, .stream_id = id}, leader));
}

TEST(ReplacedStreamTest, SuccessorPrecedesTheQueueOfAFullRegion) {
  ScriptedShard shard(/*relay_count=*/3, 20_Mbps);
  StreamCall play = MakePlayCall(1);
  play.position = 200s;
  play.max_wait = 300s;
  StreamReply reply;
  for (; !reply.problem && reply.state == pb::STREAM_ADMITTED; ++play.stream_id) {
    reply = shard.ExecuteCall(play);
  }
  ASSERT_EQ(reply.state, pb::STREAM_QUEUED);

  play.stream_id = kSuccessorId;
  play.replaced_stream_id = 1;
  reply = shard.ExecuteCall(play);
  ASSERT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
  EXPECT_EQ(reply.rendition, 0);
  EXPECT_TRUE(reply.is_protected);
  EXPECT_EQ(SendHeartbeat(shard, 1), ProblemReason::kUnknownStream);
}

TEST(ReplacedStreamTest, OneBatchHasBothRecords) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  shard.ExecuteCall(MakeReplacement(1));
  std::vector<std::pair<StreamId, pb::StreamState>> states;
  for (const pb::LogRecord& record : shard.log.rbegin()->second->records()) {
    if (!record.has_stream() || record.is_snapshot()) continue;
    states.emplace_back(record.stream().stream_id(), record.stream().reservation().state());
  }
  EXPECT_THAT(states, testing::ElementsAre(testing::Pair(1, pb::STREAM_ENDED),
                                           testing::Pair(kSuccessorId, pb::STREAM_ADMITTED)));
}

TEST(ReplacedStreamTest, RefusalKeepsTheStream) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  StreamCall call = MakeReplacement(1);
  call.position = 1h;
  EXPECT_EQ(GetReason(shard.ExecuteCall(call)), ProblemReason::kPositionPastEnd);
  EXPECT_EQ(SendHeartbeat(shard, 1), std::nullopt);
}

TEST(ReplacedStreamTest, AbortKeepsTheStreamAndItsReservation) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  for (ScriptedNode& node : shard.nodes) node.is_responsive = node.hello.role() != pb::ROLE_ORIGIN;
  EXPECT_NE(GetReason(shard.ExecuteCall(MakeReplacement(1))), std::nullopt);
  EXPECT_EQ(shard.controllers[0].CountChanges(pb::CAUSE_STOP), 0);
  EXPECT_TRUE(shard.HasReservations());
  shard.ExecuteCall({.kind = StreamCallKind::kStop, .stream_id = 1});
  EXPECT_FALSE(shard.HasReservations());
}

TEST(ReplacedStreamTest, BothCountOnceAgainstTheStreamLimit) {
  ScriptedShard shard(3, 1_Gbps, {.admission = {.max_streams_per_viewer = 1}});
  const auto play = [&](StreamCall call, uint64_t quota_key) {
    call.quota_key = quota_key;
    return GetReason(shard.ExecuteCall(std::move(call)));
  };
  ASSERT_EQ(play(MakePlayCall(1), 7), std::nullopt);
  ASSERT_EQ(play(MakePlayCall(2), 9), std::nullopt);
  EXPECT_EQ(play(MakePlayCall(3), 7), ProblemReason::kQuotaExceeded);
  EXPECT_EQ(play(MakeReplacement(2), 7), ProblemReason::kQuotaExceeded);
  EXPECT_EQ(play(MakeReplacement(1), 7), std::nullopt);
}

TEST(ReplacedStreamTest, NewLeaderAnswersARepeatedPlayWithTheSuccessor) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  const StreamReply reply = shard.ExecuteCall(MakeReplacement(1));
  shard.controllers[0].core.reset();
  shard.RunFor(2s);
  EXPECT_EQ(shard.ExecuteCall(MakeReplacement(1), 1).generation, reply.generation);
  EXPECT_EQ(SendHeartbeat(shard, 1, 1), ProblemReason::kUnknownStream);
}

TEST(ReplacedStreamTest, PlayThatNamesAnEndedStreamIsOrdinary) {
  ScriptedShard shard;
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakeReplacement(1))), std::nullopt);
}

}  // namespace
}  // namespace wavelength
