#include <gtest/gtest.h>

#include "controller/core/calls/viewer_log_limiter.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

constexpr int kBurstSize = ViewerLogLimiter::Budget::kBurstSize;
constexpr int kExcessCount = 1000;

StreamCall MakeViewerPlay(StreamId id, uint64_t quota_key) {
  StreamCall call = MakePlayCall(id);
  call.quota_key = quota_key;
  return call;
}

// Sends kBurstSize + kExcessCount calls, and keeps stream 1 alive until their summary is due.
void SendFlood(ScriptedShard& shard, const StreamCall& call) {
  for (int index = 0; index < kBurstSize + kExcessCount; ++index) {
    shard.StartCall(call);
    if (index % 500 == 0) shard.RunFor(2ms);
  }
  for (Duration time{}; time <= ViewerLogLimiter::kSummaryInterval; time += 1s) {
    shard.StartCall({.kind = StreamCallKind::kHeartbeat, .stream_id = 1});
    shard.RunFor(1s);
  }
}

TEST(ViewerLogLimitTest, ExcessReportsAreSummed) {
  ScriptedShard shard;
  ASSERT_EQ(GetReason(shard.ExecuteCall(MakeViewerPlay(1, 7))), std::nullopt);
  StreamCall heartbeat{.kind = StreamCallKind::kHeartbeat, .stream_id = 1};
  heartbeat.report = PlaybackReport();
  shard.ExecuteCall(heartbeat);
  heartbeat.report->stall_count = 1;
  SendFlood(shard, heartbeat);

  int record_count = 0;
  int64_t stall_count = 0;
  for (const pb::LogRecord& record : shard.controllers[0].records) {
    record_count += record.has_playback();
    stall_count += record.playback().stall_count();
  }
  EXPECT_EQ(record_count, kBurstSize + 1);
  EXPECT_EQ(stall_count, kBurstSize + kExcessCount);
}

TEST(ViewerLogLimitTest, ExcessRefusalsAreSummedAndRefuseNoPlay) {
  ScriptedShard shard;
  StreamCall play = MakeViewerPlay(2, 7);
  play.title = "absent";
  SendFlood(shard, play);

  int record_count = 0;
  int64_t repeat_count = 0;
  for (const pb::LogRecord& record : shard.controllers[0].records) {
    record_count += record.has_refusal();
    repeat_count += record.refusal().repeat_count();
  }
  EXPECT_EQ(record_count, kBurstSize + 1);
  EXPECT_EQ(record_count + repeat_count, kBurstSize + kExcessCount);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakeViewerPlay(3, 7))), std::nullopt);
}

TEST(ViewerLogLimitTest, ExcessChangesOfOneViewerAreRefused) {
  ScriptedShard shard;
  StreamId id = 0;
  std::optional<ProblemReason> reason;
  while (!reason && id < kBurstSize + kExcessCount) {
    reason = GetReason(shard.ExecuteCall(MakeViewerPlay(++id, 7)));
    shard.StartCall({.kind = StreamCallKind::kStop, .stream_id = id});
    shard.controllers[0].replies.clear();
    for (ScriptedController& controller : shard.controllers) controller.records.clear();
    for (ScriptedNode& node : shard.nodes) node.commands.clear();
  }
  EXPECT_EQ(reason, ProblemReason::kQuotaExceeded);
  EXPECT_GT(id, kBurstSize);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakeViewerPlay(++id, 9))), std::nullopt);
  shard.RunFor(ViewerLogLimiter::Budget::kRefillInterval);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakeViewerPlay(++id, 7))), std::nullopt);
}

TEST(ViewerLogLimitTest, CallsWithoutRecordsAddABoundedNumberOfBatches) {
  ScriptedShard shard;
  const auto send_calls = [&](int count) {
    const uint64_t first_sequence = shard.log.rbegin()->first;
    for (int index = 0; index < count; ++index) {
      shard.StartCall({.kind = StreamCallKind::kHeartbeat, .stream_id = 1});
      shard.RunFor(1ms);
    }
    return shard.log.rbegin()->first - first_sequence;
  };
  EXPECT_GT(send_calls(1000), 900);
  send_calls(2 * kBurstSize);
  EXPECT_LT(send_calls(1000), 50);
  EXPECT_EQ(GetReason(shard.ExecuteCall({.kind = StreamCallKind::kHeartbeat, .stream_id = 1})),
            ProblemReason::kUnknownStream);
}

}  // namespace
}  // namespace wavelength
