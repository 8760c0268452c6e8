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

StreamCall MakeStockLocate(Bytes offset) {
  return {
      .kind = StreamCallKind::kLocate, .stream_id = 1, .client_position = ClientPosition{offset}};
}

TEST_F(RepeatedLocateTest, StockPlayerReturnsFromPastAnUnreportedSwitchOfItsOwnCall) {
  ASSERT_GT(shard_.ExecuteCall(MakeStockLocate(1100_KiB)).rendition, 0);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeStockLocate(4_MiB))), std::nullopt);
}

TEST_F(RepeatedLocateTest, SwitchOfACallThatMayBeAStockPlayersDuplicateStaysUnresolved) {
  ASSERT_GT(shard_.ExecuteCall(MakeStockLocate(locate_.client_position->offset)).rendition, 0);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeStockLocate(4_MiB))),
            ProblemReason::kSwitchUnresolved);
}

TEST_F(RepeatedLocateTest, SecondDuplicateOfAStockPlayerDoesNotResolveTheSwitchOfTheFirst) {
  const StreamCall duplicate = MakeStockLocate(locate_.client_position->offset);
  const uint64_t generation = shard_.ExecuteCall(duplicate).generation;
  shard_.RunFor(1s);
  ASSERT_GT(shard_.ExecuteCall(duplicate).generation, generation);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeStockLocate(4_MiB))),
            ProblemReason::kSwitchUnresolved);
}

// The parameter is whether the pending change is in the log when the report arrives.
class ReportedSwitchTest : public RepeatedLocateTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Logging, ReportedSwitchTest, testing::Bool());

TEST_P(ReportedSwitchTest, PendingChangeDoesNotMakeItUnresolvedAgain) {
  const StreamReply switched = shard_.ExecuteCall(MakeStockLocate(locate_.client_position->offset));
  ASSERT_GT(switched.rendition, 0);
  ControllerCore& leader = *shard_.controllers[0].core;
  const CallId pause = shard_.StartCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  if (GetParam()) leader.Flush(shard_.now, shard_.GetUnixTime());
  pb::NodeMessage message;
  pb::StreamReport& report = *message.add_reports();
  report.set_kind(pb::REPORT_APPLIED);
  report.set_stream_id(1);
  report.set_generation(switched.generation);
  report.set_is_connected(true);
  leader.HandleNodeMessage(&shard_.GetNode(switched.relay) - shard_.nodes.data() + 1, message,
                           shard_.now);
  ASSERT_EQ(shard_.WaitForReply(pause).state, pb::STREAM_PAUSED);

  shard_.RunFor(10ms);
  shard_.controllers[0].core.reset();
  while (!shard_.controllers[1].core->is_leader()) shard_.RunFor(1ms);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeStockLocate(4_MiB), 1)), std::nullopt);
}

TEST(HedgedLocateTest, DelayedCallOfAStockPlayerDoesNotFenceItsLaterConnection) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  const StreamReply located = shard.ExecuteCall(MakeStockLocate(0_B));
  pb::StreamReport& report = shard.GetNode(located.relay).next_reports.emplace_back();
  report.set_kind(pb::REPORT_CONNECTED);
  report.set_stream_id(1);
  report.set_generation(located.generation);
  report.set_is_connected(true);
  shard.RunFor(2s);

  StreamCall delayed = MakeStockLocate(0_B);
  delayed.forwarding_delay = 3s;
  EXPECT_EQ(GetReason(shard.ExecuteCall(delayed)), ProblemReason::kOverloaded);
  EXPECT_EQ(shard.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}).generation,
            located.generation);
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

using UnresolvedStartTest = ::testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(AwaitsBurst, UnresolvedStartTest, ::testing::Bool());

TEST_P(UnresolvedStartTest, OutlastsASuspensionOfTheDisconnectedStream) {
  ScriptedShard shard(1);
  ScriptedNode& relay = shard.GetNode("relay-0");
  pb::StreamPlan plan;
  relay.amend_acknowledgement = [&](const pb::NodeCommand& command, pb::NodeMessage& message) {
    for (const StreamId id : command.progress_queries()) {
      pb::StreamReport& report = *message.add_reports();
      report.set_stream_id(id);
      report.set_generation(plan.generation());
      report.set_clock_us(plan.clock_us());
      *report.mutable_splices() = plan.splices();
    }
    if (!command.prepares().empty()) plan = command.prepares(0);
  };
  StreamCall play = MakePlayCall(1);
  play.awaits_burst = GetParam();
  ASSERT_EQ(shard.ExecuteCall(play).rendition, 0);
  for (const Rate rate : {1000_kbps, 10_kbps}) {
    relay.link_rate = rate;
    shard.RunFor(1500ms);
    ASSERT_NE(plan.splices(0).rendition(), 0);
  }

  // The viewer can have connected between the first change's progress report and its commit.
  pb::StreamRecord last_record;
  for (const pb::LogRecord& record : shard.controllers[0].records) {
    if (record.has_stream()) last_record = record.stream();
  }
  ASSERT_EQ(last_record.reservation().state(), pb::STREAM_SUSPENDED);
  ASSERT_EQ(last_record.previous_splices_size(), 1);
  EXPECT_EQ(last_record.previous_splices(0).rendition(), 0);
}

// A stream whose relay reports no connection, and whose locate call has lowered its rendition.
class SuccessiveSwitchTest : public ::testing::Test {
 protected:
  SuccessiveSwitchTest() {
    relay_.amend_acknowledgement = [this](const pb::NodeCommand& command,
                                          pb::NodeMessage& message) {
      if (reported_plan_ && !command.progress_queries().empty()) {
        pb::StreamReport& report = *message.add_reports();
        report.set_stream_id(1);
        report.set_generation(reported_plan_->generation());
        report.set_clock_us(reported_plan_->clock_us());
        *report.mutable_splices() = reported_plan_->splices();
      }
      plans_.insert(plans_.end(), command.prepares().begin(), command.prepares().end());
    };
    shard_.ExecuteCall(MakePlayCall(1));
    relay_.link_rate = 2500_kbps;
    shard_.RunFor(1s);
    located_rendition_ = Locate(2, {}).rendition;
  }

  StreamReply Locate(uint32_t sequence, const ClientPosition& position, size_t controller = 0) {
    return shard_.ExecuteCall({.kind = StreamCallKind::kLocate,
                               .stream_id = 1,
                               .sequence = sequence,
                               .client_position = position},
                              controller);
  }

  // Lowers the relay's rate until the stream has changed, and restores it.
  void DropCapacity(Rate rate) {
    relay_.link_rate = rate;
    for (int i = 0; i < 200 && shard_.controllers[0].CountChanges(pb::CAUSE_CAPACITY_DROP) == 0;
         ++i) {
      shard_.RunFor(10ms);
    }
    ASSERT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_CAPACITY_DROP), 1);
    relay_.link_rate = 1_Gbps;
  }

  ScriptedShard shard_{1};
  ScriptedNode& relay_ = shard_.GetNode("relay-0");
  std::vector<pb::StreamPlan> plans_;
  std::optional<pb::StreamPlan> reported_plan_;
  int located_rendition_ = 0;
};

TEST_F(SuccessiveSwitchTest, NewLeaderContinuesTheBytesOfTheIntermediatePlan) {
  ASSERT_GT(located_rendition_, 0);
  reported_plan_ = plans_.back();
  DropCapacity(1200_kbps);
  ASSERT_GT(plans_.back().splices(0).rendition(), located_rendition_);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(2s);

  const StreamReply reply = Locate(3, {10_KiB, 0s, located_rendition_}, /*controller=*/1);
  ASSERT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(plans_.back().splices(0).rendition(), located_rendition_);
}

TEST_F(SuccessiveSwitchTest, RelayThatMissedASeekDoesNotRestoreTheFormerPlayback) {
  reported_plan_ = plans_.back();
  shard_.ExecuteCall({.kind = StreamCallKind::kSeek, .stream_id = 1, .position = 100s});
  const uint32_t frame_index = plans_.back().splices(0).frame_index();
  ASSERT_GT(frame_index, 0);
  DropCapacity(10_kbps);

  const StreamReply stream = shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1});
  ASSERT_EQ(stream.state, pb::STREAM_SUSPENDED);
  EXPECT_EQ(stream.reservation->splices(0).frame_index(), frame_index);
}

}  // namespace
}  // namespace wavelength
