// What a parked stream of a stock player keeps: its connection, and its position at the quota.
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

StreamCall MakeStockPlayCall(StreamId id) {
  StreamCall call = MakePlayCall(id);
  call.is_stock_player = call.cannot_reconnect = true;
  call.quota_key = call.prober_key = 7;
  return call;
}

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.admission.max_streams_per_viewer = 1;
  return options;
}

// Stream 1 has a connected player that does not read, and is parked by the pause timeout.
class ParkedStreamTest : public testing::Test {
 protected:
  ParkedStreamTest() {
    relay_.amend_acknowledgement = [this](const auto& command, pb::NodeMessage& message) {
      if (command.query_all_streams() || !command.progress_queries().empty()) {
        *message.add_reports() = MakeReport(pb::REPORT_PROGRESS);
      }
    };
    SendReport(MakeReport(pb::REPORT_CONNECTED));
    generation_ = shard_.ExecuteCall({.kind = kPause, .stream_id = 1}).generation;
    shard_.RunFor(40s);
  }

  pb::StreamReport MakeReport(pb::ReportKind kind) const {
    pb::StreamReport report;
    report.set_kind(kind);
    report.set_stream_id(1);
    report.set_generation(generation_);
    report.set_is_connected(kind != pb::REPORT_DISCONNECTED);
    if (kind == pb::REPORT_DISCONNECTED) report.set_disconnected_us(0);
    report.set_sent_offset(100'000);
    report.add_splices();
    return report;
  }

  void SendReport(pb::StreamReport report) {
    relay_.next_reports.push_back(std::move(report));
    shard_.RunFor(1s);
  }

  pb::StreamRecord GetLastRecord(StreamId id = 1) const {
    pb::StreamRecord last;
    for (const pb::LogRecord& record : shard_.controllers[leader_].records) {
      if (record.stream().stream_id() == id) last = record.stream();
    }
    return last;
  }
  pb::StreamState GetState(StreamId id = 1) const {
    return GetLastRecord(id).reservation().state();
  }

  bool IsReleased() const {
    return std::ranges::any_of(relay_.commands,
                               [](const auto& command) { return !command.releases().empty(); });
  }

  ScriptedShard shard_{3, 1_Gbps, MakeOptions()};
  size_t leader_ = 0;
  StreamReply admission_ = shard_.ExecuteCall(MakeStockPlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
  uint64_t generation_ = admission_.generation;
};

TEST_F(ParkedStreamTest, ContinuesOnItsConnectionAfterATakeover) {
  EXPECT_EQ(GetState(), pb::STREAM_PARKED);
  shard_.controllers[0].is_paused = true;
  leader_ = 1;
  shard_.RunFor(20s);
  SendReport(MakeReport(pb::REPORT_OFF_PLAN));
  EXPECT_EQ(GetLastRecord().cause(), pb::CAUSE_RESUME);
  EXPECT_EQ(GetLastRecord().min_token_generation(), admission_.generation);
  EXPECT_EQ(shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, 1).relay, admission_.relay);
  EXPECT_FALSE(IsReleased());
}

TEST_F(ParkedStreamTest, AStopClosesItsConnection) {
  ASSERT_FALSE(IsReleased());
  shard_.ExecuteCall({.kind = kStop, .stream_id = 1});
  shard_.RunFor(1s);
  EXPECT_TRUE(IsReleased());
}

TEST_F(ParkedStreamTest, ARelayThatWouldSendWithoutAReservationReleasesIt) {
  ASSERT_FALSE(IsReleased());
  pb::StreamReport report = MakeReport(pb::REPORT_OFF_PLAN);
  report.set_is_clock_running(true);
  SendReport(report);
  EXPECT_TRUE(IsReleased());
  EXPECT_EQ(GetState(), pb::STREAM_PARKED);
}

TEST_F(ParkedStreamTest, EndsAfterItsPlayerHasClosedTheConnection) {
  SendReport(MakeReport(pb::REPORT_DISCONNECTED));
  shard_.RunFor(9s);
  EXPECT_EQ(GetState(), pb::STREAM_ENDED);
}

TEST_F(ParkedStreamTest, RemainsAfterItsConnectionHasTimedOut) {
  pb::StreamReport report = MakeReport(pb::REPORT_DISCONNECTED);
  report.set_has_viewer_timed_out(true);
  SendReport(report);
  shard_.RunFor(20s);
  EXPECT_EQ(GetState(), pb::STREAM_PARKED);
  EXPECT_TRUE(IsReleased());
}

TEST_F(ParkedStreamTest, IsNotGivenToAnotherPlayerWithItsProberKey) {
  EXPECT_EQ(GetReason(shard_.ExecuteCall({.kind = kClaim, .prober_key = 7})),
            ProblemReason::kUnknownStream);
}

TEST_F(ParkedStreamTest, RemainsAfterARefusedPlay) {
  StreamCall play = MakeStockPlayCall(2);
  play.position = 1h;
  EXPECT_EQ(GetReason(shard_.ExecuteCall(play)), ProblemReason::kPositionPastEnd);
  EXPECT_EQ(GetState(), pb::STREAM_PARKED);
}

TEST_F(ParkedStreamTest, AdmitsOnlyOneOfTwoPlaysAndItsResume) {
  const CallId first = shard_.StartCall(MakeStockPlayCall(2));
  const CallId second = shard_.StartCall(MakeStockPlayCall(3));
  const CallId locate = shard_.StartCall({.kind = kLocate, .stream_id = 1});
  EXPECT_EQ(GetReason(shard_.WaitForReply(first)), std::nullopt);
  EXPECT_EQ(GetReason(shard_.WaitForReply(second)), ProblemReason::kQuotaExceeded);
  EXPECT_NE(GetReason(shard_.WaitForReply(locate)), std::nullopt);
  EXPECT_EQ(GetState(), pb::STREAM_ENDED);
}

}  // namespace
}  // namespace wavelength
