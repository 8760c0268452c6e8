#include <gtest/gtest.h>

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

}  // namespace
}  // namespace wavelength
