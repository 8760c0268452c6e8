#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// A stream whose locate call has been answered, and whose next plan needs a lower rendition.
class RepeatedLocateTest : public ::testing::Test {
 protected:
  RepeatedLocateTest() {
    shard_.ExecuteCall(MakePlayCall(1));
    first_generation_ = shard_.ExecuteCall(locate_).generation;
    shard_.RunFor(1s);
    for (ScriptedNode& node : shard_.nodes) node.link_rate = 1900_kbps;
    shard_.RunFor(1s);
  }

  ScriptedShard shard_;
  StreamCall locate_{.kind = StreamCallKind::kLocate,
                     .stream_id = 1,
                     .sequence = 2,
                     .client_position = ClientPosition{1_MiB, 1s, 0}};
  uint64_t first_generation_ = 0;
};

TEST_F(RepeatedLocateTest, DuplicateDoesNotChangeTheBytes) {
  EXPECT_EQ(shard_.ExecuteCall(locate_).generation, first_generation_);
  ++locate_.sequence;
  EXPECT_GT(shard_.ExecuteCall(locate_).rendition, 0);
}

TEST_F(RepeatedLocateTest, ResumeWithoutAPositionDoesNotChangeTheBytesOfADisconnectedViewer) {
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  const StreamReply resumed = shard_.ExecuteCall({.kind = StreamCallKind::kResume, .stream_id = 1});
  EXPECT_FALSE(resumed.problem);
  EXPECT_EQ(resumed.rendition, 0);
  ++locate_.sequence;
  const StreamReply located = shard_.ExecuteCall(locate_);
  EXPECT_EQ(located.state, pb::STREAM_ADMITTED);
  EXPECT_GT(located.rendition, 0);
}

TEST_F(RepeatedLocateTest, ClientThatReadPastAnUnusedSpliceKeepsItsBytes) {
  ++locate_.sequence;
  shard_.ExecuteCall(locate_);
  ++locate_.sequence;
  locate_.client_position = {4_MiB, 12s, 0};
  shard_.ExecuteCall(locate_);
  const StreamReply stream = shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1});
  ASSERT_EQ(stream.reservation->splices_size(), 2);
  EXPECT_GE(stream.reservation->splices(1).stream_offset(), (4_MiB).count());
}

TEST(HedgedLocateTest, LateDuplicateDoesNotFenceTheFirstAnswer) {
  // With the second delay, the first locate needs a new plan.
  for (const Duration locate_delay : {0ms, 400ms}) {
    ScriptedShard shard;
    shard.ExecuteCall(MakePlayCall(1));
    shard.RunFor(locate_delay);
    StreamCall locate{.kind = StreamCallKind::kLocate, .stream_id = 1, .sequence = 2};
    locate.client_position = ClientPosition{};
    const uint64_t generation = shard.ExecuteCall(locate).generation;
    shard.RunFor(600ms);
    EXPECT_EQ(shard.ExecuteCall(locate).generation, generation);
    ++locate.sequence;
    EXPECT_GT(shard.ExecuteCall(locate).generation, generation);
  }
}

StreamCall MakePlayingLocate(uint32_t sequence, Bytes offset) {
  return {.kind = StreamCallKind::kLocate,
          .stream_id = 1,
          .sequence = sequence,
          .client_position = ClientPosition{offset, 1s, 0}};
}

TEST(HedgedLocateTest, LateDuplicateDoesNotFenceAFailoverThatHasGotANewBackup) {
  ScriptedShard shard(/*relay_count=*/3);
  const std::string failed_relay = shard.ExecuteCall(MakePlayCall(1)).relay;
  StreamCall locate = MakePlayingLocate(2, 1_MiB);
  locate.failed_relay = failed_relay;
  const StreamReply first = shard.ExecuteCall(locate);
  const StreamReply stream = shard.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1});
  const uint32_t backup = stream.reservation->path().backup_relay();
  shard.nodes[backup].is_responsive = shard.nodes[backup].is_seen_by_peers = false;
  uint64_t generation = first.generation;
  for (int i = 0; i < 50 && generation == first.generation; ++i) {
    shard.RunFor(100ms);
    generation = shard.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}).generation;
  }
  ASSERT_GT(generation, first.generation);
  EXPECT_EQ(shard.ExecuteCall(locate).generation, generation);
}

TEST(LocateTest, PlanIncludesTheTimeForWhichTheCallTraveled) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  StreamCall locate = MakePlayingLocate(2, 1_MiB);
  locate.round_trip = 200ms;
  shard.ExecuteCall(locate);
  const StreamReply stream = shard.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1});
  EXPECT_EQ(Duration(stream.reservation->send_schedule().prefix_time_deltas_us(0)), 1100ms);
}

TEST(LocateTest, ClientAheadOfARunningPlanGetsANewOne) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  const uint64_t generation = shard.ExecuteCall(MakePlayingLocate(2, 1_MiB)).generation;
  EXPECT_EQ(shard.ExecuteCall(MakePlayingLocate(3, 1_MiB)).generation, generation);
  EXPECT_GT(shard.ExecuteCall(MakePlayingLocate(4, 1300_KiB)).generation, generation);
}

TEST(LocateTest, PlanIncludesTheTimeForWhichTheCallWaited) {
  ScriptedShard shard;
  shard.GetNode(shard.ExecuteCall(MakePlayCall(1)).relay).is_responsive = false;
  const Instant call_time = shard.now;
  shard.ExecuteCall(MakePlayingLocate(2, 1_MiB));
  const Duration wait_time = shard.now - call_time;
  ASSERT_GT(wait_time, 300ms);
  const StreamReply stream = shard.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1});
  const Duration start_clock(stream.reservation->send_schedule().prefix_time_deltas_us(0));
  EXPECT_NEAR(ToSeconds(start_clock), ToSeconds(1s + wait_time), 0.02);
}

}  // namespace
}  // namespace wavelength
