// Stock players that cannot reconnect keep their connections without a reservation.
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.admission.max_streams_per_viewer = 2;
  return options;
}

// The relays answer progress queries from the plans that they have committed.
class KeptConnectionTest : public testing::Test {
 protected:
  struct RelayStream {
    pb::StreamPlan plan;
    bool is_connected = true;
    bool is_clock_running = true;
  };

  KeptConnectionTest() {
    for (ScriptedNode& node : shard_.nodes) {
      if (node.hello.role() != pb::ROLE_RELAY) continue;
      node.amend_acknowledgement = [this, &node](const auto& command, auto& message) {
        ExecuteCommand(node.hello.name(), command, message);
      };
    }
  }

  void ExecuteCommand(const std::string& relay, const pb::NodeCommand& command,
                      pb::NodeMessage& message) {
    auto& streams = streams_[relay];
    for (const auto& commit : command.commits()) {
      const pb::StreamPlan& plan = prepared_plans_[commit.stream_id()];
      if (plan.generation() != commit.generation()) {
        *message.add_reports() = MakeReport(relay, commit.stream_id(), pb::REPORT_MISSED);
        continue;
      }
      RelayStream& stream = streams[plan.stream_id()];
      stream.plan = plan;
      stream.is_clock_running = plan.clock_mode() != pb::CLOCK_STOPPED;
    }
    for (const auto& release : command.releases()) streams.erase(release.stream_id());
    for (const auto& plan : command.prepares()) {
      if (!loses_pause_plans_ || plan.clock_mode() != pb::CLOCK_STOPPED) {
        prepared_plans_[plan.stream_id()] = plan;
      }
    }
    for (const auto& [id, stream] : streams) {
      if (command.query_all_streams() || std::ranges::count(command.progress_queries(), id) > 0) {
        *message.add_reports() = MakeReport(relay, id, pb::REPORT_PROGRESS);
      }
    }
  }

  pb::StreamReport MakeReport(const std::string& relay, StreamId id, pb::ReportKind kind) {
    const RelayStream& stream = streams_[relay].at(id);
    pb::StreamReport report;
    report.set_kind(kind);
    report.set_stream_id(id);
    report.set_generation(stream.plan.generation());
    report.set_is_connected(stream.is_connected);
    if (!stream.is_connected) report.set_disconnected_us(0);
    report.set_has_viewer_timed_out(!stream.is_connected);
    report.set_is_clock_running(stream.is_clock_running);
    report.set_clock_us(1'000'000);
    report.set_sent_offset(2'000'000);
    *report.mutable_splices() = stream.plan.splices();
    return report;
  }

  void SendReport(const std::string& relay, pb::StreamReport report) {
    shard_.GetNode(relay).next_reports.push_back(std::move(report));
    shard_.RunFor(1s);
  }

  // Returns the stream's relay.
  std::string StartPlayer(StreamId id, bool cannot_reconnect = true) {
    StreamCall call = MakePlayCall(id);
    call.is_stock_player = true;
    call.cannot_reconnect = cannot_reconnect;
    call.quota_key = 7;
    const StreamReply reply = shard_.ExecuteCall(call);
    EXPECT_EQ(GetReason(reply), std::nullopt);
    shard_.RunFor(1s);
    SendReport(reply.relay, MakeReport(reply.relay, id, pb::REPORT_CONNECTED));
    return reply.relay;
  }

  std::string StartParkedPlayer(StreamId id, bool cannot_reconnect = true) {
    std::string relay = StartPlayer(id, cannot_reconnect);
    shard_.ExecuteCall({.kind = kPause, .stream_id = id});
    shard_.RunFor(25s);
    EXPECT_EQ(GetLastRecord(id).reservation().state(), pb::STREAM_PARKED);
    return relay;
  }

  void SetRelayRates(Rate rate) {
    for (const char* relay : {"relay-0", "relay-1"}) shard_.GetNode(relay).link_rate = rate;
  }

  void SuspendPlayer() {
    SetRelayRates(10_kbps);
    shard_.RunFor(20s);
    ASSERT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_SUSPENDED);
  }

  StreamReply RequestMedia() {
    StreamCall call{.kind = kLocate, .stream_id = 1};
    call.client_position = ClientPosition{.offset = 2'000'000_B};
    return shard_.ExecuteCall(call, leader_);
  }

  void ReplaceLeader() {
    shard_.controllers[0].is_paused = true;
    leader_ = 1;
    shard_.RunFor(5s);
  }

  pb::StreamRecord GetLastRecord(StreamId id) const {
    pb::StreamRecord last;
    for (const pb::LogRecord& record : shard_.controllers[leader_].records) {
      if (record.stream().stream_id() == id) last = record.stream();
    }
    return last;
  }

  // The count for which `wavelength drain` waits.
  int64_t CountStreams(const std::string& relay) {
    const ShardStatus status = shard_.controllers[leader_].core->GetStatus(shard_.now);
    return std::ranges::find(status.nodes, relay, &NodeStatus::name)->CountStreams();
  }

  ScriptedShard shard_{2, 1_Gbps, MakeOptions()};
  size_t leader_ = 0;
  bool loses_pause_plans_ = false;
  std::map<StreamId, pb::StreamPlan> prepared_plans_;
  std::map<std::string, std::map<StreamId, RelayStream>> streams_;  // By relay.
};

TEST_F(KeptConnectionTest, APauseParksASuspendedStreamUntilItsResume) {
  StartPlayer(1);
  SuspendPlayer();
  EXPECT_EQ(shard_.ExecuteCall({.kind = kPause, .stream_id = 1}).state, pb::STREAM_PARKED);
  SetRelayRates(1_Gbps);
  shard_.RunFor(20s);
  EXPECT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_PARKED);
  EXPECT_EQ(shard_.ExecuteCall({.kind = kResume, .stream_id = 1}).state, pb::STREAM_ADMITTED);
}

TEST_F(KeptConnectionTest, ARelayCountsAParkedPlayerUntilItsConnectionEnds) {
  const std::string relay = StartParkedPlayer(1);
  shard_.ExecuteCommand(pb::OperatorRecord::DRAIN_NODE, relay);
  EXPECT_EQ(CountStreams(relay), 1);
  ReplaceLeader();
  EXPECT_EQ(CountStreams(relay), 1);
  streams_[relay].at(1).is_connected = false;
  SendReport(relay, MakeReport(relay, 1, pb::REPORT_DISCONNECTED));
  EXPECT_EQ(CountStreams(relay), 0);
}

TEST_F(KeptConnectionTest, ARelayThatANewLeaderCannotReachCountsAParkedPlayerUntilItIsDown) {
  const std::string relay = StartParkedPlayer(1);
  shard_.GetNode(relay).is_responsive = false;
  ReplaceLeader();
  EXPECT_EQ(CountStreams(relay), 1);
  shard_.GetNode(relay).is_seen_by_peers = false;
  shard_.RunFor(10s);
  EXPECT_EQ(CountStreams(relay), 0);
}

TEST_F(KeptConnectionTest, ARelayDoesNotCountAParkedPlayerThatCanReconnect) {
  EXPECT_EQ(CountStreams(StartParkedPlayer(1, /*cannot_reconnect=*/false)), 0);
}

TEST_F(KeptConnectionTest, ASuspendedPlayerContinuesOnItsConnectionAfterATakeover) {
  const std::string relay = StartPlayer(1);
  const uint64_t token_generation = GetLastRecord(1).min_token_generation();
  pb::StreamReport delayed_report = MakeReport(relay, 1, pb::REPORT_OFF_PLAN);
  ASSERT_NO_FATAL_FAILURE(SuspendPlayer());
  SendReport(relay, std::move(delayed_report));
  ASSERT_TRUE(streams_[relay].contains(1));
  EXPECT_FALSE(streams_[relay].at(1).is_clock_running);
  EXPECT_TRUE(streams_[relay].at(1).plan.origin().starts_with("origin-"));
  EXPECT_FALSE(shard_.HasReservations());
  EXPECT_EQ(CountStreams(relay), 1);

  ReplaceLeader();
  SetRelayRates(1_Gbps);
  shard_.RunFor(20s);
  EXPECT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_ADMITTED);
  ASSERT_TRUE(streams_[relay].contains(1));
  EXPECT_TRUE(streams_[relay].at(1).is_clock_running);
  EXPECT_EQ(streams_[relay].at(1).plan.min_token_generation(), token_generation);
}

TEST_F(KeptConnectionTest, ARefusedLocateResetsTheConnectionOfASuspendedPlayer) {
  const std::string relay = StartPlayer(1);
  ASSERT_NO_FATAL_FAILURE(SuspendPlayer());
  EXPECT_EQ(GetReason(RequestMedia()), ProblemReason::kSuspended);
  EXPECT_FALSE(streams_[relay].contains(1));
  ReplaceLeader();
  SetRelayRates(1_Gbps);
  shard_.RunFor(1s);
  EXPECT_EQ(CountStreams(relay), 0);
  EXPECT_EQ(GetReason(RequestMedia()), std::nullopt);
}

TEST_F(KeptConnectionTest, ARefusedLocateResetsTheConnectionOfAParkedPlayer) {
  const std::string relay = StartParkedPlayer(1);
  SetRelayRates(10_kbps);
  shard_.RunFor(1s);
  EXPECT_NE(GetReason(RequestMedia()), std::nullopt);
  EXPECT_FALSE(streams_[relay].contains(1));
}

TEST_F(KeptConnectionTest, ALongSuspensionResetsTheConnectionIfAnotherRelayHasCapacity) {
  const std::string relay = StartPlayer(1);
  shard_.GetNode(relay).link_rate = 10_kbps;
  shard_.RunFor(14s);
  EXPECT_TRUE(streams_[relay].contains(1));
  shard_.RunFor(5s);
  EXPECT_FALSE(streams_[relay].contains(1));
  const StreamReply reply = RequestMedia();
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_NE(reply.relay, relay);
}

TEST_F(KeptConnectionTest, ASuspendedPlayerCanCloseItsConnectionAndReturnToItsRelay) {
  const std::string relay = StartPlayer(1);
  ASSERT_NO_FATAL_FAILURE(SuspendPlayer());
  const auto close_connection = [&] {
    streams_[relay].at(1).is_connected = false;
    pb::StreamReport report = MakeReport(relay, 1, pb::REPORT_DISCONNECTED);
    report.set_has_viewer_timed_out(false);
    SendReport(relay, std::move(report));
  };
  close_connection();
  ASSERT_TRUE(streams_[relay].contains(1));
  streams_[relay].at(1).is_connected = true;
  SendReport(relay, MakeReport(relay, 1, pb::REPORT_CONNECTED));
  shard_.RunFor(20s);
  ASSERT_TRUE(streams_[relay].contains(1));
  close_connection();
  shard_.RunFor(10s);
  EXPECT_FALSE(streams_[relay].contains(1));
}

TEST_F(KeptConnectionTest, ARelayThatHasMissedASuspensionReleasesTheStream) {
  const std::string relay = StartPlayer(1);
  loses_pause_plans_ = true;
  shard_.GetNode(relay).link_rate = 10_kbps;
  shard_.RunFor(5s);
  EXPECT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_SUSPENDED);
  EXPECT_FALSE(streams_[relay].contains(1));
}

TEST_F(KeptConnectionTest, APlayAtTheLimitEndsAParkedStreamWithoutAConnectionFirst) {
  StartParkedPlayer(1);
  StartParkedPlayer(2, /*cannot_reconnect=*/false);
  StartPlayer(3);
  EXPECT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_PARKED);
  EXPECT_EQ(GetLastRecord(2).reservation().state(), pb::STREAM_ENDED);
}

TEST_F(KeptConnectionTest, APlayAtTheLimitEndsTheStreamThatWasParkedFirst) {
  StartParkedPlayer(2);
  StartParkedPlayer(1);
  StartPlayer(3);
  EXPECT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_PARKED);
  EXPECT_EQ(GetLastRecord(2).reservation().state(), pb::STREAM_ENDED);
}

TEST_F(KeptConnectionTest, AStreamEndsIfItsPlayerClosesTheConnectionThatWasJustReplaced) {
  const std::string relay = StartPlayer(1, /*cannot_reconnect=*/false);
  streams_[relay].at(1).is_connected = false;
  pb::StreamReport report = MakeReport(relay, 1, pb::REPORT_DISCONNECTED);
  report.set_has_viewer_timed_out(false);
  shard_.ExecuteCall({.kind = kSeek, .stream_id = 1, .position = 100s});
  SendReport(relay, std::move(report));
  shard_.RunFor(14s);
  EXPECT_EQ(GetLastRecord(1).reservation().state(), pb::STREAM_ENDED);
}

}  // namespace
}  // namespace wavelength
