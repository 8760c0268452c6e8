#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;
using enum ProblemReason;

CallId StartCommand(ScriptedShard& shard, pb::OperatorRecord::Kind kind, bool is_enabled = true) {
  static CallId last_id = 1'000'000;
  pb::OperatorRecord command;
  command.set_kind(kind);
  command.set_target("title-0");
  command.set_is_enabled(is_enabled);
  shard.controllers[0].core->HandleOperatorCommand(++last_id, command, shard.now);
  return last_id;
}

ShardStatus GetStatus(ScriptedShard& shard, size_t controller = 0) {
  return shard.controllers[controller].core->GetStatus(shard.now);
}

TEST(TakedownTest, EndsPlayingPausedQueuedAndPendingStreams) {
  ScriptedShard shard(/*relay_count=*/2, /*relay_rate=*/30_Mbps);
  StreamId id = 0;
  for (bool is_queued = false; !is_queued;) {
    StreamCall play = MakePlayCall(++id);
    play.max_wait = 60s;
    play.position = 280s;  // The queue accepts a request only if streams end within its wait.
    const StreamReply reply = shard.ExecuteCall(play);
    ASSERT_FALSE(reply.problem) << reply.problem->detail;
    is_queued = reply.state == pb::STREAM_QUEUED;
  }
  ASSERT_GT(id, 3);
  const CallId long_poll = shard.StartCall({.kind = kGet, .stream_id = id});
  shard.StartCall({.kind = kPause, .stream_id = 1});
  shard.StartCall({.kind = kSeek, .stream_id = 2, .position = 100s});

  ASSERT_FALSE(
      shard.WaitForReply(StartCommand(shard, pb::OperatorRecord::TAKE_DOWN_TITLE)).problem);
  EXPECT_EQ(GetStatus(shard).stream_count, 0);
  EXPECT_EQ(GetReason(shard.WaitForReply(long_poll)), kTitleTakenDown);
  for (; id > 0; --id) {
    EXPECT_EQ(GetReason(shard.ExecuteCall({.kind = kSeek, .stream_id = id})), kTitleTakenDown);
  }
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(100))), kTitleTakenDown);

  shard.WaitForReply(StartCommand(shard, pb::OperatorRecord::TAKE_DOWN_TITLE, false));
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(101)).problem);
}

TEST(TakedownTest, EvictsAndUnpinsCachedCopies) {
  ScriptedShard shard;
  shard.WaitForReply(StartCommand(shard, pb::OperatorRecord::PIN_TITLE));
  while (GetStatus(shard).stream_count == 0) shard.RunFor(1ms);
  shard.WaitForReply(StartCommand(shard, pb::OperatorRecord::TAKE_DOWN_TITLE));
  for (int step = 0; step < 100; ++step, shard.RunFor(10ms)) {
    ASSERT_EQ(GetStatus(shard).stream_count, 0);
  }
  ASSERT_EQ(GetStatus(shard).operator_settings.size(), 1);
  EXPECT_EQ(GetStatus(shard).operator_settings[0].kind(), pb::OperatorRecord::TAKE_DOWN_TITLE);
}

TEST(TakedownTest, NewLeaderCompletesTheSweep) {
  ScriptedShard shard;
  ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
  shard.RunFor(20ms);
  StartCommand(shard, pb::OperatorRecord::TAKE_DOWN_TITLE);
  // Only the setting reaches the log.
  shard.controllers[0].core->Flush(shard.now - 1ms, 0s);
  const auto batch = shard.controllers[0].append;
  ASSERT_TRUE(batch);
  ASSERT_EQ(batch->records_size(), 1);
  shard.log[batch->sequence()] = batch;
  shard.controllers[0].core.reset();
  shard.RunFor(2s);
  EXPECT_EQ(GetReason(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, 1)), kTitleTakenDown);
}

TEST(TakedownTest, ReasonOfOneStreamOutlastsSnapshotsAndRestarts) {
  ScriptedShard shard;
  ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
  ASSERT_FALSE(shard.ExecuteCall({.kind = kTakeDown, .stream_id = 1}).problem);
  const uint64_t sequence = shard.log.rbegin()->first;
  while (shard.log.begin()->first <= sequence) shard.RunFor(1s);
  shard.controllers[1].core.reset();
  shard.RestartController(0);
  shard.RunFor(2s);
  EXPECT_EQ(GetReason(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 1})), kStreamTakenDown);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), kStreamTakenDown);
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(2)).problem);
}

}  // namespace
}  // namespace wavelength
