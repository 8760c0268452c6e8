// Delayed and repeated attempts of calls with a sequence number.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "controller/core/calls/viewer_log_limiter.h"
#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

constexpr int kMinBurstSize = 100;  // Of a viewer's budget, with a small audit archive.

ControllerOptions MakeSmallArchiveOptions() {
  ControllerOptions options;
  options.audit_archive_size = 1_MiB;
  return options;
}

StreamCall MakeNumberedCall(StreamCallKind kind, uint32_t sequence) {
  StreamCall call = kind == kPlay ? MakePlayCall(1) : StreamCall{.kind = kind, .stream_id = 1};
  call.sequence = sequence;
  call.quota_key = 7;
  return call;
}

class NumberedCallTest : public testing::Test {
 protected:
  NumberedCallTest() { EXPECT_EQ(GetReason(SendCall(kPlay, 1)), std::nullopt); }

  StreamReply SendCall(StreamCallKind kind, uint32_t sequence) {
    return shard_.ExecuteCall(MakeNumberedCall(kind, sequence), leader_index_);
  }

  // Returns once the report of one stall is durable.
  void ReportStall(uint32_t sequence) {
    StreamCall call = MakeNumberedCall(kHeartbeat, sequence);
    call.report = PlaybackReport{.stall_count = 1, .stall_time = 1500ms};
    EXPECT_EQ(GetReason(shard_.ExecuteCall(call, leader_index_)), std::nullopt);
    shard_.RunFor(200ms);
  }

  int64_t CountLoggedStalls() const {
    int64_t stall_count = 0;
    for (const pb::LogRecord& record : shard_.controllers[leader_index_].records) {
      stall_count += record.playback().stall_count();
    }
    return stall_count;
  }

  void ReplaceLeader() {
    shard_.controllers[0].core.reset();
    leader_index_ = 1;
    while (!shard_.controllers[1].core->is_leader()) shard_.RunFor(1ms);
  }

  ScriptedShard shard_{3, 1_Gbps, MakeSmallArchiveOptions()};
  size_t leader_index_ = 0;
};

// The parameter says whether the standby takes over before the delayed stop arrives.
class DelayedStopTest : public NumberedCallTest, public testing::WithParamInterface<bool> {
 protected:
  void ExpectOnlyLaterStopEndsStream() {
    if (GetParam()) ReplaceLeader();
    EXPECT_EQ(GetReason(SendCall(kStop, 2)), std::nullopt);
    EXPECT_EQ(GetReason(SendCall(kGet, 0)), std::nullopt);
    EXPECT_EQ(GetReason(SendCall(kStop, 5)), std::nullopt);
    EXPECT_EQ(GetReason(SendCall(kGet, 0)), ProblemReason::kUnknownStream);
  }
};

TEST_P(DelayedStopTest, RepetitionAfterTheStopHasExpiredIsIgnored) {
  SendCall(kStop, 2);
  SendCall(kPlay, 3);
  for (Duration time{}; time <= kVanishTimeout + 1s; time += 1s) {
    SendCall(kHeartbeat, 0);
    shard_.RunFor(1s);
  }
  ExpectOnlyLaterStopEndsStream();
}

TEST_P(DelayedStopTest, FirstAttemptAfterALaterPlayIsIgnored) {
  SendCall(kPlay, 3);
  ExpectOnlyLaterStopEndsStream();
}

TEST_P(DelayedStopTest, FirstAttemptAfterALaterResumeIsIgnored) {
  SendCall(kResume, 4);
  ExpectOnlyLaterStopEndsStream();
}

INSTANTIATE_TEST_SUITE_P(Takeover, DelayedStopTest, testing::Bool());

class UnchangedCallBudgetTest : public NumberedCallTest,
                                public testing::WithParamInterface<StreamCallKind> {};

TEST_P(UnchangedCallBudgetTest, NewNumbersUseTheViewersBudget) {
  constexpr uint32_t kBudget = kMinBurstSize + ViewerLogLimiter::StreamBudget::kBurstSize;
  uint32_t sequence = 1;
  std::optional<ProblemReason> reason;
  while (!reason && sequence < 2 * kBudget) reason = GetReason(SendCall(GetParam(), ++sequence));
  EXPECT_EQ(reason, ProblemReason::kQuotaExceeded);
  EXPECT_EQ(sequence, kBudget + 1);
  EXPECT_EQ(GetReason(SendCall(GetParam(), sequence - 1)), std::nullopt);
  EXPECT_EQ(GetReason(SendCall(kStop, sequence + 1)), std::nullopt);
}

TEST_P(UnchangedCallBudgetTest, ConcurrentAttemptsWaitForOneRecord) {
  shard_.RunFor(10ms);
  const uint64_t first_batch_sequence = shard_.log.rbegin()->first + 1;
  shard_.has_quorum = false;
  std::vector<CallId> ids;
  for (int index = 0; index < 10; ++index) {
    ids.push_back(shard_.StartCall(MakeNumberedCall(GetParam(), 2)));
    shard_.RunFor(1ms);
  }
  for (const CallId id : ids) EXPECT_FALSE(shard_.controllers[0].replies.contains(id));
  shard_.has_quorum = true;
  for (const CallId id : ids) EXPECT_EQ(GetReason(shard_.WaitForReply(id)), std::nullopt);

  int64_t record_count = 0;
  for (const auto& [sequence, batch] : shard_.log) {
    if (sequence < first_batch_sequence) continue;
    record_count += std::ranges::count_if(batch->records(), &pb::LogRecord::has_stream);
  }
  EXPECT_EQ(record_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Kinds, UnchangedCallBudgetTest, testing::Values(kResume, kPlay));

TEST_F(NumberedCallTest, EachNumberedReportIsLoggedOnceInAnyOrder) {
  for (const uint32_t sequence : {3, 3, 2, 4, 2, 3}) ReportStall(sequence);
  EXPECT_EQ(CountLoggedStalls(), 3);
}

TEST_F(NumberedCallTest, ResumeThatWaitsForTheRelayDoesNotUndoALaterPause) {
  const StreamReply paused = SendCall(kPause, 2);
  shard_.GetNode(paused.relay).round_trip = 60ms;
  const CallId resume = shard_.StartCall(MakeNumberedCall(kResume, 3));
  EXPECT_EQ(SendCall(kPause, 4).state, pb::STREAM_PAUSED);
  shard_.WaitForReply(resume);
  EXPECT_EQ(SendCall(kGet, 0).state, pb::STREAM_PAUSED);
}

TEST_F(NumberedCallTest, HeartbeatDoesNotSupersedeAnEarlierCall) {
  ReportStall(3);
  EXPECT_EQ(SendCall(kPause, 2).state, pb::STREAM_PAUSED);
}

TEST_F(NumberedCallTest, ReportIsLoggedOnceAcrossATakeover) {
  ReportStall(2);
  ReplaceLeader();
  ReportStall(2);
  EXPECT_EQ(CountLoggedStalls(), 1);
}

// Expected failure: a snapshot omits the numbers of the logged reports.
TEST_F(NumberedCallTest, ReportIsNotLoggedAgainAfterASnapshot) {
  ReportStall(2);
  const uint64_t last_sequence = shard_.log.rbegin()->first;
  for (int count = 0; count < 60 && shard_.log.begin()->first <= last_sequence; ++count) {
    SendCall(kHeartbeat, 0);
    shard_.RunFor(1s);
  }
  ASSERT_GT(shard_.log.begin()->first, last_sequence);
  shard_.RestartController(1);
  ReplaceLeader();
  ReportStall(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountLoggedStalls(), 0), "Which is: 1");
}

}  // namespace
}  // namespace wavelength
