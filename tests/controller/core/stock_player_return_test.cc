// A stock player can return long after its connection has ended.
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

StreamCall MakeStockPlayCall(StreamId id) {
  StreamCall call = MakePlayCall(id);
  call.is_stock_player = true;
  call.quota_key = 7;
  return call;
}

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.admission.max_streams_per_viewer = 1;
  return options;
}

// Has one admitted stream.
class StockPlayerReturnTest : public testing::Test {
 protected:
  void SendReport(pb::ReportKind kind) {
    pb::StreamReport& report = relay_.next_reports.emplace_back();
    report.set_kind(kind);
    report.set_stream_id(1);
    report.set_generation(admission_.generation);
    report.set_is_connected(kind == pb::REPORT_CONNECTED);
    if (kind == pb::REPORT_DISCONNECTED) report.set_disconnected_us(0);
    while (!relay_.next_reports.empty()) shard_.RunFor(1ms);
  }

  void FailRelayOfConnectedPlayer() {
    SendReport(pb::REPORT_CONNECTED);
    relay_.is_responsive = relay_.is_seen_by_peers = false;
    shard_.RunFor(15s);
  }

  pb::StreamState GetLoggedState(size_t controller = 0) const {
    pb::StreamState state{};
    for (const pb::LogRecord& record : shard_.controllers[controller].records) {
      if (record.stream().stream_id() == 1) state = record.stream().reservation().state();
    }
    return state;
  }

  StreamReply Reconnect(size_t controller = 0) {
    return shard_.ExecuteCall({.kind = StreamCallKind::kLocate,
                               .stream_id = 1,
                               .client_position = ClientPosition{.offset = 100_KiB}},
                              controller);
  }

  ScriptedShard shard_{3, 1_Gbps, MakeOptions()};
  StreamReply admission_ = shard_.ExecuteCall(MakeStockPlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
};

TEST_F(StockPlayerReturnTest, ContinuesLongAfterARelayFailureAndATakeover) {
  FailRelayOfConnectedPlayer();
  EXPECT_EQ(GetLoggedState(), pb::STREAM_PARKED);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(30s);
  const StreamReply reply = Reconnect(1);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
}

TEST_F(StockPlayerReturnTest, ContinuesLongAfterThePauseTimeout) {
  SendReport(pb::REPORT_CONNECTED);
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  shard_.RunFor(60s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_PARKED);
  EXPECT_EQ(Reconnect().state, pb::STREAM_ADMITTED);
}

TEST_F(StockPlayerReturnTest, AParkedStreamEndsAfterThreeHours) {
  FailRelayOfConnectedPlayer();
  shard_.controllers[1].is_paused = true;
  shard_.now += 3h - 1min;
  shard_.RunFor(30s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_PARKED);
  shard_.RunFor(45s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ENDED);
}

TEST_F(StockPlayerReturnTest, APlayerThatClosesItsConnectionIsNotKept) {
  SendReport(pb::REPORT_CONNECTED);
  SendReport(pb::REPORT_DISCONNECTED);
  shard_.RunFor(10s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ENDED);
}

TEST_F(StockPlayerReturnTest, APlayerThatNeverConnectsIsNotKept) {
  shard_.RunFor(10s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ENDED);
}

TEST_F(StockPlayerReturnTest, APlayAtTheQuotaEndsAParkedStream) {
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeStockPlayCall(2))), ProblemReason::kQuotaExceeded);
  FailRelayOfConnectedPlayer();
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeStockPlayCall(3))), std::nullopt);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ENDED);
}

TEST_F(StockPlayerReturnTest, TheRelayLearnsOfAPauseCallOnAPausedStream) {
  SendReport(pb::REPORT_CONNECTED);
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  shard_.RunFor(1s);
  relay_.commands.clear();
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1});
  shard_.RunFor(1s);
  EXPECT_TRUE(std::ranges::any_of(relay_.commands, [](const pb::NodeCommand& command) {
    return !command.prepares().empty() && command.prepares(0).is_paused_by_call();
  }));
}

}  // namespace
}  // namespace wavelength
