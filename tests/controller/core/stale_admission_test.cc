#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

class StaleAdmissionTest : public ::testing::Test {
 protected:
  // Starts a play whose record is in the append that the store does not answer.
  CallId StartPlayInPendingAppend(StreamId id, StreamId replaced_id = 0) {
    while (leader_.append) shard_.RunFor(1ms);
    shard_.has_quorum = false;
    StreamCall play = MakePlayCall(id);
    play.replaced_stream_id = replaced_id;
    const CallId call = shard_.StartCall(play);
    shard_.RunFor(10ms);
    EXPECT_TRUE(leader_.append && leader_.append->records_size() > 0);
    return call;
  }

  void DropLinks() {
    for (ScriptedNode& node : shard_.nodes) node.link_rate = 100_kbps;
  }

  size_t CountStreams(size_t controller) {
    return shard_.controllers[controller].core->GetStatus(shard_.now).stream_count;
  }

  ScriptedShard shard_;
  ScriptedController& leader_ = shard_.controllers[0];
};

TEST_F(StaleAdmissionTest, APausePrecedesTheAdmissionsThatAreCheckedWithoutItsBackupLoad) {
  shard_.ExecuteCall(MakePlayCall(1));
  StartPlayInPendingAppend(2);
  const CallId play = shard_.StartCall(MakePlayCall(3));
  shard_.RunFor(10ms);
  shard_.StartCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  shard_.RunFor(10ms);
  shard_.has_quorum = true;
  ASSERT_FALSE(shard_.WaitForReply(play).problem);
  std::vector<StreamId> ids;
  for (const pb::LogRecord& record : leader_.records) {
    if (record.has_stream()) ids.push_back(record.stream().stream_id());
  }
  EXPECT_EQ(ids, (std::vector<StreamId>{1, 2, 1, 3}));
}

TEST_F(StaleAdmissionTest, ReplacementThatWaitsThroughADropIsRefused) {
  ASSERT_FALSE(shard_.ExecuteCall(MakePlayCall(1)).problem);
  const CallId appended = StartPlayInPendingAppend(2, /*replaced_id=*/1);
  DropLinks();
  shard_.RunFor(400ms);
  shard_.has_quorum = true;

  EXPECT_EQ(GetReason(shard_.WaitForReply(appended)), ProblemReason::kNoCapacity);
  shard_.RunFor(100ms);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_ROLLBACK), 1);
  EXPECT_EQ(CountStreams(0), 0);
  EXPECT_EQ(CountStreams(1), 0);
}

TEST_F(StaleAdmissionTest, PlaysThatWaitThroughADropAreRefused) {
  const CallId appended = StartPlayInPendingAppend(1);
  const CallId queued = shard_.StartCall(MakePlayCall(2));
  shard_.RunFor(10ms);
  DropLinks();
  shard_.RunFor(400ms);
  shard_.has_quorum = true;

  EXPECT_EQ(GetReason(shard_.WaitForReply(appended)), ProblemReason::kNoCapacity);
  EXPECT_EQ(GetReason(shard_.WaitForReply(queued)), ProblemReason::kNoCapacity);
  shard_.RunFor(100ms);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_PLAY), 1);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_ROLLBACK), 1);
  EXPECT_EQ(CountStreams(0), 0);
  EXPECT_EQ(CountStreams(1), 0);
  for (const ScriptedNode& node : shard_.nodes) {
    for (const pb::NodeCommand& command : node.commands) EXPECT_EQ(command.commits_size(), 0);
  }
}

TEST_F(StaleAdmissionTest, AResumeWaitsForOriginsThatAreSilentButNotYetUnreachable) {
  ASSERT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(1))), std::nullopt);
  ASSERT_EQ(GetReason(shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1})),
            std::nullopt);
  // Late answers lengthen the acknowledgement timeout.
  for (size_t origin = 0; origin < 2; ++origin) shard_.nodes[origin].round_trip = 350ms;
  shard_.RunFor(2s);
  for (size_t origin = 0; origin < 2; ++origin) shard_.nodes[origin].is_responsive = false;
  shard_.RunFor(100ms);
  shard_.StartCall({.kind = StreamCallKind::kResume, .stream_id = 1});
  shard_.RunFor(500ms);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_RESUME), 0);
}

TEST_F(StaleAdmissionTest, RepeatedPlayAfterALongOutageIsDecidedAnew) {
  StartPlayInPendingAppend(1);
  shard_.StartCall(MakePlayCall(2));
  shard_.RunFor(6s);
  DropLinks();
  shard_.RunFor(6s);
  shard_.has_quorum = true;
  shard_.RunFor(5ms);
  for (const StreamId id : {1, 2}) {
    EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(id))), ProblemReason::kNoCapacity);
  }
}

TEST_F(StaleAdmissionTest, PausedLeaderDoesNotConfirmFromOldCapacities) {
  shard_.controllers[1].core.reset();
  const CallId call = StartPlayInPendingAppend(1);
  leader_.is_paused = true;
  DropLinks();
  shard_.RunFor(1s);
  leader_.is_paused = false;
  shard_.has_quorum = true;
  EXPECT_TRUE(shard_.WaitForReply(call).problem);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_ROLLBACK), 1);
}

TEST_F(StaleAdmissionTest, RolledBackResumeLeavesTheStreamParkedOnBothControllers) {
  shard_.ExecuteCall(MakePlayCall(1));
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  for (int step = 0; step < 7; ++step) {
    shard_.RunFor(3s);
    shard_.ExecuteCall({.kind = StreamCallKind::kHeartbeat, .stream_id = 1});
  }
  shard_.has_quorum = false;
  const CallId resume = shard_.StartCall({.kind = StreamCallKind::kResume, .stream_id = 1});
  shard_.RunFor(10ms);
  DropLinks();
  shard_.RunFor(400ms);
  shard_.has_quorum = true;
  EXPECT_TRUE(shard_.WaitForReply(resume).problem);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_ROLLBACK), 1);

  const StreamCall get{.kind = StreamCallKind::kGet, .stream_id = 1};
  EXPECT_EQ(shard_.ExecuteCall(get).state, pb::STREAM_PARKED);
  leader_.core.reset();
  shard_.RunFor(1s);
  EXPECT_EQ(shard_.ExecuteCall(get, 1).state, pb::STREAM_PARKED);
}

TEST_F(StaleAdmissionTest, SeekThatWaitedThroughALongOutageIsNotLogged) {
  shard_.ExecuteCall(MakePlayCall(1));
  shard_.has_quorum = false;
  shard_.RunFor(200ms);
  shard_.StartCall({.kind = StreamCallKind::kSeek, .stream_id = 1, .position = 60s});
  shard_.RunFor(12s);
  shard_.has_quorum = true;
  shard_.RunFor(100ms);
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_SEEK), 0);
  EXPECT_EQ(CountStreams(0), 1);
}

// The admission of stream 1 is durable, but its viewer gets no answer.
void CrashLeaderAfterLoggingPlay(ScriptedShard& shard) {
  ScriptedController& leader = shard.controllers[0];
  shard.StartCall(MakePlayCall(1));
  while (!leader.append || leader.append->records().empty()) shard.RunFor(1ms);
  shard.log[leader.append->sequence()] = leader.append;
  leader.core.reset();
}

TEST(InheritedAdmissionTest, WaitThroughTheTakeoverShortensTheRetriesOfAPlay) {
  ScriptedShard shard;
  CrashLeaderAfterLoggingPlay(shard);
  for (ScriptedNode& node : shard.nodes) node.link_rate = 100_kbps;
  shard.RunFor(1s);
  StreamCall play = MakePlayCall(1);
  play.forwarding_delay = 700ms;
  const Instant start_time = shard.now;
  EXPECT_TRUE(shard.ExecuteCall(play, 1).problem);
  EXPECT_LT(shard.now - start_time, 400ms);
}

TEST(InheritedAdmissionTest, NewLeaderConfirmsOnlyWhatStillFits) {
  for (const bool has_dropped : {false, true}) {
    ScriptedShard shard;
    CrashLeaderAfterLoggingPlay(shard);
    for (ScriptedNode& node : shard.nodes) node.link_rate = has_dropped ? 100_kbps : node.link_rate;
    shard.RunFor(1s);
    ASSERT_EQ(shard.controllers[1].core->GetStatus(shard.now).stream_count, 1);
    EXPECT_EQ(shard.ExecuteCall(MakePlayCall(1), 1).problem.has_value(), has_dropped);
  }
}

TEST_F(StaleAdmissionTest, OutageQueuesOneCapacityRecordForEachNode) {
  shard_.has_quorum = false;
  shard_.RunFor(200ms);
  leader_.records.clear();
  for (int step = 0; step < 100; ++step) {
    for (ScriptedNode& node : shard_.nodes) node.link_rate += 1_Mbps;
    shard_.RunFor(200ms);
  }
  shard_.has_quorum = true;
  shard_.RunFor(100ms);
  ASSERT_EQ(leader_.records.size(), shard_.nodes.size());
  EXPECT_EQ(leader_.records[0].node().capacity().egress().limit_bps(),
            shard_.nodes[0].link_rate.count());
}

}  // namespace
}  // namespace wavelength
