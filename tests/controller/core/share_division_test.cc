#include <gtest/gtest.h>

#include <deque>

#include "controller/core/nodes/node_table.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

constexpr const char* kLinkName = "backbone";
constexpr const char* kInferredLinkName = "origin-0,origin-1->region-0,region-1";

// A report without a plan makes the leader replan from the reservation's position.
void AnswerProgressQueries(const pb::NodeCommand& command, pb::NodeMessage& message) {
  for (const StreamId id : command.progress_queries()) message.add_reports()->set_stream_id(id);
}

// Shards whose two origins pass notices on, as a ControllerSession does. Each shard's own region is
// called region-0.
class ShareDivisionTest : public ::testing::Test {
 protected:
  void StartShards(uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      ControllerOptions options{.shard = index, .shard_count = count};
      options.admission.max_cache_fraction = 0;
      options.layout.origins = {{"origin-0", 10_Gbps}, {"origin-1", 10_Gbps}};
      for (uint32_t region = 0; region < count; ++region) {
        options.layout.regions.push_back(
            {fmt::format("region-{}", region), (index + region) % count, 30_Gbps, 3});
      }
      ScriptedShard& shard = shards_.emplace_back(3, 10_Gbps, options);
      for (ScriptedNode& node : shard.nodes) node.amend_acknowledgement = AnswerProgressQueries;
      for (size_t origin = 0; origin < 2; ++origin) {
        shard.nodes[origin].amend_acknowledgement =
            std::bind_front(&ShareDivisionTest::ExchangeNotices, this, origin);
      }
    }
    RunFor(1s);
  }

  void ExchangeNotices(size_t origin, const pb::NodeCommand& command, pb::NodeMessage& message) {
    if (origin_measured_rate_) {
      message.mutable_capacity()->mutable_egress()->set_measured_bps(
          origin_measured_rate_->count());
    }
    if (!command.has_share_notice()) return;
    last_commands_[origin][command.shard()] = {elapsed_time_, command};
    for (auto [shard, entry] : last_commands_[origin]) {
      if (shard == command.shard()) continue;
      auto& [time, other] = entry;
      other.mutable_share_notice()->set_age_us((elapsed_time_ - time).count());
      *message.add_share_notices() = other.share_notice();
      for (pb::ShareNotice& notice : *other.mutable_shared_link_notices()) {
        notice.set_age_us(other.share_notice().age_us());
        *message.add_shared_link_notices() = notice;
      }
    }
  }

  void RunFor(Duration duration) {
    for (; duration > 0s; duration -= 10ms, elapsed_time_ += 10ms) {
      for (ScriptedShard& shard : shards_) shard.RunFor(10ms);
    }
  }

  // Controller 0 leads again afterwards.
  void RestartLeader(uint32_t index) {
    shards_[index].controllers[1].core.reset();
    shards_[index].RestartController(0);
    RunFor(3s);
    ASSERT_TRUE(shards_[index].controllers[0].core->is_leader());
  }

  void DeclareLink(uint32_t index, Rate rate) {
    NetworkLayout& layout = shards_[index].options().layout;
    layout.links = {{kLinkName, {{0, 1}, ListIndexes(layout.regions.size())}, rate}};
    RestartLeader(index);
  }

  StreamCall MakeShortPlayCall() {
    StreamCall call = MakePlayCall(++last_stream_id_);
    call.position = title_position_;
    return call;
  }

  void SetOriginRates(Rate rate) {
    for (ScriptedShard& shard : shards_) shard.nodes[0].link_rate = shard.nodes[1].link_rate = rate;
    RunFor(500ms);
  }

  void SetOriginMeasuredRates(Rate rate) {
    origin_measured_rate_ = rate;
    RunFor(500ms);
  }

  // Returns the number that were admitted.
  int PlayStreams(uint32_t index, int count) {
    int admitted_count = 0;
    for (int play = 0; play < count; ++play) {
      const CallId call = shards_[index].StartCall(MakeShortPlayCall());
      RunFor(20ms);
      // A play can wait for the other shards.
      for (int step = 0; step < 100 && !shards_[index].controllers[0].replies.contains(call);
           ++step) {
        RunFor(10ms);
      }
      admitted_count += shards_[index].WaitForReply(call).problem ? 0 : 1;
    }
    return admitted_count;
  }

  ShardStatus GetStatus(uint32_t index) {
    return shards_[index].controllers[0].core->GetStatus(shards_[index].now);
  }

  int64_t GetOriginShare(uint32_t index) { return GetStatus(index).nodes.at(0).record.share_ppm(); }

  // As in the newest durable record.
  int64_t GetLinkShare(uint32_t index, const std::string& name = kLinkName) const {
    int64_t share_ppm = 0;
    for (const pb::LogRecord& record : shards_[index].controllers[0].records) {
      if (record.shared_link().name() == name) share_ppm = record.shared_link().share_ppm();
    }
    return share_ppm;
  }

  void CapLink(uint32_t index, Rate rate) {
    pb::OperatorRecord cap;
    cap.set_kind(pb::OperatorRecord::CAP_LINK);
    cap.set_target(kLinkName);
    cap.set_is_enabled(true);
    cap.set_rate_bps(rate.count());
    shards_[index].controllers[0].core->HandleOperatorCommand(1000, cap, shards_[index].now);
  }

  int64_t CountDrops(uint32_t index) const {
    return shards_[index].controllers[0].CountChanges(pb::CAUSE_CAPACITY_DROP);
  }

  void RemoveLastShard() {
    shards_.pop_back();
    for (uint32_t index = 0; index < shards_.size(); ++index) {
      shards_[index].options().shard_count = shards_.size();
      std::erase_if(shards_[index].options().layout.regions,
                    [&](const auto& region) { return region.shard == shards_.size(); });
      RestartLeader(index);
    }
  }

  std::deque<ScriptedShard> shards_;
  std::array<std::map<uint32_t, std::pair<Duration, pb::NodeCommand>>, 2> last_commands_;
  std::optional<Rate> origin_measured_rate_;  // Default: the limit.
  Duration elapsed_time_{};
  StreamId last_stream_id_ = 0;
  Duration title_position_ = 270s;
};

TEST_F(ShareDivisionTest, ANewLinkChangesNoStreamAndAdmitsBeforeShardZeroKnowsIt) {
  StartShards(2);
  ASSERT_EQ(PlayStreams(1, 6), 6);
  DeclareLink(1, 1_Gbps);
  EXPECT_EQ(CountDrops(1), 0);
  EXPECT_EQ(PlayStreams(1, 1), 1);
  DeclareLink(0, 1_Gbps);
  EXPECT_EQ(CountDrops(1), 0);
  EXPECT_EQ(GetLinkShare(0) + GetLinkShare(1), kWholeSharePpm);
}

TEST_F(ShareDivisionTest, AFirstCapShedsOnlyIfTheWholeLinkIsOvercommitted) {
  StartShards(2);
  for (const uint32_t index : {0, 1}) {
    shards_[index].options().layout.links = {{kLinkName, {{0, 1}, {0, 1}}, std::nullopt, false}};
    RestartLeader(index);
  }
  ASSERT_EQ(PlayStreams(1, 6), 6);
  for (const uint32_t index : {0, 1}) CapLink(index, 900_Mbps);
  RunFor(2s);
  EXPECT_EQ(CountDrops(1), 0);
  for (const uint32_t index : {0, 1}) CapLink(index, 1_Mbps);
  RunFor(2s);
  EXPECT_GT(CountDrops(1), 0);
}

TEST_F(ShareDivisionTest, ACapThatAShardWithoutALeaderExceedsAdmitsNobody) {
  StartShards(2);
  for (const uint32_t index : {0, 1}) DeclareLink(index, 1_Gbps);
  ASSERT_EQ(PlayStreams(1, 20), 20);
  RunFor(500ms);
  for (ScriptedController& controller : shards_[1].controllers) controller.is_paused = true;
  CapLink(0, 30_Mbps);
  RunFor(500ms);
  EXPECT_EQ(PlayStreams(0, 1), 0);
}

TEST_F(ShareDivisionTest, SharesSumToTheLinkAfterOneShardHasForgottenItsTransfers) {
  StartShards(2);
  for (const uint32_t index : {0, 1}) DeclareLink(index, 1_Gbps);
  shards_[1].controllers[0].is_paused = true;
  shards_[0].options().layout.links.clear();
  RestartLeader(0);
  DeclareLink(0, 1_Gbps);
  EXPECT_EQ(GetLinkShare(0) + GetLinkShare(1), kWholeSharePpm);
}

TEST_F(ShareDivisionTest, AShardAdoptsALinkThatOnlyAnotherHasInferred) {
  StartShards(2);
  shards_.pop_back();
  for (auto& commands : last_commands_) {
    pb::ShareNotice& notice = *commands.at(1).second.add_shared_link_notices();
    notice.set_shard(1);
    notice.set_shared_link(kInferredLinkName);
    for (const char* name : {"origin-0", "origin-1"}) notice.add_origins(name);
    for (const char* name : {"region-0", "region-1"}) notice.add_regions(name);
    notice.set_limit_bps((100_Mbps).count());
    notice.set_share_ppm(200);
    notice.set_required_ppm(200);
    notice.add_received_ppm(200);
  }
  RunFor(800ms);
  EXPECT_NEAR(GetLinkShare(0, kInferredLinkName), 0.5 * kWholeSharePpm, 1000);
}

TEST_F(ShareDivisionTest, AQueuedPlayPrecedesLaterPlaysOfAnotherShard) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  ASSERT_EQ(PlayStreams(0, 6), 6);
  ASSERT_LT(PlayStreams(1, 60), 60);
  ASSERT_LT(PlayStreams(0, 6), 6);
  constexpr int kQueuedCount = 3;
  for (int index = 0; index < kQueuedCount; ++index) {
    StreamCall play = MakeShortPlayCall();
    play.max_wait = 300s;
    ASSERT_EQ(shards_[0].ExecuteCall(play).state, pb::STREAM_QUEUED);
  }
  RunFor(1500ms);
  const auto count_waiting = [&] {
    return kQueuedCount - shards_[0].controllers[0].CountChanges(pb::CAUSE_DEQUEUE);
  };
  ASSERT_GT(count_waiting(), 0);
  for (StreamId id = 7; id < 17 && count_waiting() > 0; ++id) {
    shards_[1].StartCall({.kind = StreamCallKind::kStop, .stream_id = id});
    RunFor(20ms);
    EXPECT_EQ(PlayStreams(1, 1), 0);
    RunFor(300ms);
  }
  EXPECT_EQ(count_waiting(), 0);
}

TEST_F(ShareDivisionTest, StreamsThatAwaitBackupsPrecedePlaysOfAnotherShard) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  title_position_ = 0s;
  ASSERT_EQ(PlayStreams(0, 6), 6);
  ScriptedNode& origin = shards_[0].nodes[1];
  origin.is_responsive = origin.is_seen_by_peers = false;
  RunFor(4s);
  const auto count_unprotected = [&] {
    return GetStatus(0).nodes.at(0).resources.at(0).usage.unprotected_count;
  };
  ASSERT_EQ(count_unprotected(), 6);
  // Each shard's view of the link's rate is scripted, so only shard 0 lacks capacity.
  origin.link_rate = 8_Mbps;
  origin.is_seen_by_peers = true;
  shards_[0].ResumeNode(origin);
  RunFor(2s);
  ASSERT_GT(count_unprotected(), 0);
  EXPECT_EQ(PlayStreams(0, 1), 0);
  EXPECT_EQ(PlayStreams(1, 1), 0);

  SetOriginRates(100_Mbps);
  RunFor(4s);
  EXPECT_EQ(PlayStreams(1, 1), 1);
}

TEST_F(ShareDivisionTest, AWaitingCacheFillPrecedesPlaysOfAnotherShard) {
  StartShards(2);
  shards_[0].options().admission.max_cache_fraction = 0.5;
  RestartLeader(0);
  SetOriginRates(100_Mbps);
  title_position_ = 0s;
  ASSERT_EQ(PlayStreams(0, 7), 7);
  for (int count = 0; PlayStreams(1, 1) == 1; ++count) ASSERT_LT(count, 80);
  shards_[0].ExecuteCommand(pb::OperatorRecord::PIN_TITLE, "title-0");
  const auto count_fills = [&] {
    return shards_[0].controllers[0].CountChanges(pb::CAUSE_CACHE_FILL);
  };
  RunFor(500ms);
  const int64_t initial_count = count_fills();
  int admitted_count = 0;
  for (StreamId id = 8; id < 20 && count_fills() == initial_count; ++id) {
    shards_[1].StartCall({.kind = StreamCallKind::kStop, .stream_id = id});
    RunFor(20ms);
    admitted_count += PlayStreams(1, 1);
    RunFor(200ms);
  }
  EXPECT_EQ(admitted_count, 0);
  EXPECT_GT(count_fills(), initial_count);
}

TEST_F(ShareDivisionTest, AShardWithoutStreamsQueuesForALinkThatAnotherHasFilled) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  ASSERT_LT(PlayStreams(1, 80), 80);
  SetOriginRates(95_Mbps);  // Removes the spare.
  StreamCall play = MakeShortPlayCall();
  play.max_wait = 300s;
  ASSERT_EQ(shards_[0].ExecuteCall(play).state, pb::STREAM_QUEUED);
  for (StreamId id = 1; id <= 6; ++id) {
    shards_[1].StartCall({.kind = StreamCallKind::kStop, .stream_id = id});
  }
  RunFor(2s);
  EXPECT_EQ(shards_[0].controllers[0].CountChanges(pb::CAUSE_DEQUEUE), 1);
}

TEST_F(ShareDivisionTest, AnIdleShardKeepsItsShareWhileAPauseHasLoweredTheMeasuredRate) {
  StartShards(2);
  ASSERT_EQ(PlayStreams(0, 1), 1);
  SetOriginMeasuredRates(100_kbps);
  EXPECT_GT(GetOriginShare(1), 0.4 * kWholeSharePpm);
}

TEST_F(ShareDivisionTest, APlayThatMayWaitIsNotQueuedWhileAnotherShardHasTheSpare) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  const int stream_count = PlayStreams(1, 80);
  SetOriginRates(95_Mbps);  // Removes the spare.
  // Shard 0 learns of the departures below before their donation arrives.
  for (auto& commands : last_commands_) {
    commands.at(1).second.mutable_share_notice()->set_required_ppm(0);
  }
  shards_[0].RunFor(200ms);
  StreamCall play = MakeShortPlayCall();
  play.max_wait = 30s;
  const CallId call = shards_[0].StartCall(play);
  for (int id = 1; id <= stream_count; ++id) {
    shards_[1].StartCall({.kind = StreamCallKind::kStop, .stream_id = static_cast<StreamId>(id)});
  }
  RunFor(1s);
  const StreamReply reply = shards_[0].WaitForReply(call);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
}

TEST_F(ShareDivisionTest, AFallOfTheMeasuredRateWithholdsNoShareUntilTheNextNotices) {
  StartShards(5);
  SetOriginMeasuredRates(1_Gbps);
  origin_measured_rate_ = 700_Mbps;
  // The other shards do not run, so their notices keep stating their shares of 1 Gb/s.
  const auto is_rate_known = [&] {
    const ShardStatus status = GetStatus(0);
    return std::ranges::all_of(std::span(status.nodes).first(2), [](const NodeStatus& origin) {
      return Rate(origin.record.capacity().egress().measured_bps()) == 700_Mbps;
    });
  };
  while (!is_rate_known()) shards_[0].RunFor(1ms);
  EXPECT_EQ(GetReason(shards_[0].ExecuteCall(MakeShortPlayCall())), std::nullopt);

  // The former proof is now older than P1 permits.
  shards_[0].RunFor(300ms);
  EXPECT_EQ(GetReason(shards_[0].ExecuteCall(MakeShortPlayCall())), ProblemReason::kNoCapacity);
}

TEST_F(ShareDivisionTest, AnIdleShardGetsHalfOfASmallSpare) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  ASSERT_LT(PlayStreams(1, 80), 80);
  for (StreamId id = 1; id <= 4; ++id) {
    shards_[1].StartCall({.kind = StreamCallKind::kStop, .stream_id = id});
  }
  RunFor(1s);
  for (const auto& commands : last_commands_) {
    const pb::ShareNotice& busy = commands.at(1).second.share_notice();
    EXPECT_GT(commands.at(0).second.share_notice().share_ppm(),
              0.37 * (kWholeSharePpm - busy.required_ppm()));
  }
}

TEST_F(ShareDivisionTest, APlayThatCannotWaitGetsTheSpareOfAnotherShard) {
  int refused_count = 0;  // Of plays that then got the spare by queueing.
  for (Rate rate = 100_Mbps; rate > 95_Mbps; rate -= 250_kbps) {
    shards_.clear();
    last_commands_ = {};
    StartShards(2);
    SetOriginRates(100_Mbps);
    ASSERT_LT(PlayStreams(1, 80), 80);
    SetOriginRates(rate);
    if (PlayStreams(0, 1) == 1) continue;
    StreamCall play = MakeShortPlayCall();
    play.max_wait = 300s;
    shards_[0].ExecuteCall(play);
    RunFor(2s);
    refused_count += shards_[0].controllers[0].CountChanges(pb::CAUSE_DEQUEUE) > 0 ? 1 : 0;
  }
  EXPECT_EQ(refused_count, 0);
}

TEST_F(ShareDivisionTest, APlayIsQueuedForWhatTheStartupsOfAnotherShardWillRelease) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  title_position_ = 0s;
  ASSERT_LT(PlayStreams(1, 80), 80);
  ASSERT_LT(PlayStreams(0, 3), 3);
  SetOriginRates(98_Mbps);  // Removes the spare.
  StreamCall play = MakeShortPlayCall();
  play.max_wait = 30s;
  EXPECT_EQ(shards_[0].ExecuteCall(play).state, pb::STREAM_QUEUED);
}

TEST_F(ShareDivisionTest, AShardThatAwaitsItsFirstShareClosesNoLinkWithRoom) {
  StartShards(2);
  DeclareLink(0, 1_Gbps);
  shards_.pop_back();
  for (const Rate load : {10_Mbps, 2_Gbps}) {
    for (auto& commands : last_commands_) {
      commands.at(1).first = elapsed_time_;
      commands.at(1).second.clear_shared_link_notices();
      pb::ShareNotice& notice = *commands.at(1).second.add_shared_link_notices();
      notice.set_shard(1);
      notice.set_shared_link(kLinkName);
      notice.set_peak_load_bps(load.count());
      notice.set_awaits_share(true);
    }
    RunFor(300ms);
    const StreamReply reply = shards_[0].ExecuteCall(MakeShortPlayCall());
    EXPECT_EQ(reply.problem && reply.problem->detail.ends_with("share_exchange"), load > 1_Gbps);
    EXPECT_EQ(reply.problem.has_value(), load > 1_Gbps);
  }
}

TEST_F(ShareDivisionTest, ViewersThatADropHasAffectedPrecedePlaysOfAnotherShard) {
  StartShards(2);
  SetOriginRates(100_Mbps);
  ASSERT_LT(PlayStreams(0, 60), 60);
  RunFor(2s);
  SetOriginRates(10_Mbps);
  RunFor(1s);
  ASSERT_GT(GetStatus(0).suspended_count, 0);
  for (StreamId id = 1; id <= last_stream_id_; ++id) {
    shards_[0].StartCall({.kind = StreamCallKind::kResume, .stream_id = id});
  }
  SetOriginRates(200_Mbps);
  RunFor(1700ms);
  EXPECT_EQ(PlayStreams(1, 1), 0);
  RunFor(4s);
  EXPECT_EQ(PlayStreams(1, 1), 1);
}

TEST_F(ShareDivisionTest, TheOnlyRemainingShardGetsTheWholeOrigin) {
  StartShards(2);
  RemoveLastShard();
  EXPECT_LT(GetOriginShare(0), kWholeSharePpm);
  RunFor(10s);
  EXPECT_EQ(GetOriginShare(0), kWholeSharePpm);
  EXPECT_EQ(PlayStreams(0, 1), 1);
}

TEST_F(ShareDivisionTest, TwoRemainingShardsDivideTheShareOfAThird) {
  StartShards(3);
  RemoveLastShard();
  RunFor(10s);
  EXPECT_EQ(GetOriginShare(0) + GetOriginShare(1), kWholeSharePpm);
  EXPECT_GT(GetOriginShare(1), 0.4 * kWholeSharePpm);
}

TEST_F(ShareDivisionTest, SharesSumToOneWhenTheLowerOfTwoRemovedShardsReturns) {
  StartShards(3);
  RemoveLastShard();
  RunFor(10s);
  for (ScriptedController& controller : shards_[1].controllers) controller.is_paused = true;
  shards_[0].options().shard_count = 1;
  RestartLeader(0);
  RunFor(10s);
  ASSERT_EQ(GetOriginShare(0), kWholeSharePpm);
  shards_[0].options().shard_count = 2;
  RestartLeader(1);
  RestartLeader(0);
  EXPECT_EQ(GetOriginShare(0) + GetOriginShare(1), kWholeSharePpm);
}

TEST_F(ShareDivisionTest, ARunningShardKeepsItsShareIfALeaderHasAnOlderConfiguration) {
  StartShards(2);
  shards_[0].options().shard_count = 1;
  RestartLeader(0);
  RunFor(12s);
  EXPECT_NEAR(GetOriginShare(0), 0.5 * kWholeSharePpm, 1);
  EXPECT_EQ(GetOriginShare(0) + GetOriginShare(1), kWholeSharePpm);
}

}  // namespace
}  // namespace wavelength
