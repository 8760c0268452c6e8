#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// Has one admitted stream.
class VanishTimeoutTest : public testing::Test {
 protected:
  void SendReport(pb::ReportKind kind, Duration disconnected_time = 0s) {
    pb::StreamReport& report = relay_.next_reports.emplace_back();
    report.set_kind(kind);
    report.set_stream_id(1);
    if (kind != pb::REPORT_HEARTBEAT) report.set_generation(admission_.generation);
    report.set_is_connected(kind == pb::REPORT_CONNECTED);
    if (kind == pb::REPORT_DISCONNECTED) report.set_disconnected_us(disconnected_time.count());
    while (!relay_.next_reports.empty()) shard_.RunFor(1ms);
  }

  // Runs until the reservation is released, for at most 30 s.
  double MeasureSecondsToRelease() {
    const Instant start = shard_.now;
    while (shard_.HasReservations() && shard_.now < start + 30s) {
      shard_.RunFor(100ms);
    }
    return ToSeconds(shard_.now - start);
  }

  void DisconnectAndIsolateRelay(Duration isolation_delay) {
    SendReport(pb::REPORT_CONNECTED);
    SendReport(pb::REPORT_DISCONNECTED);
    shard_.RunFor(isolation_delay);
    relay_.is_responsive = false;
  }

  ScriptedShard shard_;
  StreamReply admission_ = shard_.ExecuteCall(MakePlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
  const StreamCall set_top_locate_{.kind = StreamCallKind::kLocate, .stream_id = 1, .sequence = 2};
};

TEST_F(VanishTimeoutTest, CountsFromWhenAForwardedCallFirstArrived) {
  shard_.RunFor(8s);
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1, .forwarding_delay = 6s});
  EXPECT_NEAR(MeasureSecondsToRelease(), 3, 0.3);
}

TEST_F(VanishTimeoutTest, AnOldAttemptOfAPlayDoesNotRestartAReleasedStream) {
  StreamCall play = MakePlayCall(1);
  play.forwarding_delay = FromSeconds(MeasureSecondsToRelease());
  EXPECT_EQ(GetReason(shard_.ExecuteCall(play)), ProblemReason::kOverloaded);
}

TEST_F(VanishTimeoutTest, CountsFromADisconnectionThatIsReportedLate) {
  SendReport(pb::REPORT_CONNECTED);
  shard_.RunFor(10s);
  SendReport(pb::REPORT_DISCONNECTED, 5s);
  EXPECT_NEAR(MeasureSecondsToRelease(), 4, 0.3);
}

TEST_F(VanishTimeoutTest, CountsFromTheFailureOfTheRelay) {
  SendReport(pb::REPORT_CONNECTED);
  relay_.is_responsive = false;
  shard_.RunFor(kPeerActivityWindow);
  relay_.is_seen_by_peers = false;
  shard_.RunFor(9s - kPeerActivityWindow);
  EXPECT_TRUE(shard_.HasReservations());
  shard_.RunFor(1s);
  EXPECT_FALSE(shard_.HasReservations());
}

TEST_F(VanishTimeoutTest, IsRestartedByAHeartbeatThroughARelay) {
  shard_.RunFor(8s);
  SendReport(pb::REPORT_HEARTBEAT);
  EXPECT_NEAR(MeasureSecondsToRelease(), 9, 0.3);
}

TEST_F(VanishTimeoutTest, ExpiresForASetTopThatLeftLongBeforeItsRelayBecameUnreachable) {
  shard_.ExecuteCall(set_top_locate_);
  DisconnectAndIsolateRelay(5s);
  EXPECT_NEAR(MeasureSecondsToRelease(), 4, 0.3);
}

// A new leader knows only the numbers of the calls that changed the stream.
TEST_F(VanishTimeoutTest, ExpiresForASetTopThatIsKnownOnlyByALoggedCall) {
  admission_ = shard_.ExecuteCall({.kind = StreamCallKind::kSeek, .stream_id = 1, .sequence = 2});
  ASSERT_EQ(&shard_.GetNode(admission_.relay), &relay_);
  DisconnectAndIsolateRelay(5s);
  EXPECT_NEAR(MeasureSecondsToRelease(), 4, 0.3);
}

TEST_F(VanishTimeoutTest, DoesNotExpireForASetTopThatMayHaveConnectedToAnUnreachableRelay) {
  shard_.ExecuteCall(set_top_locate_);
  DisconnectAndIsolateRelay(1s);
  EXPECT_EQ(MeasureSecondsToRelease(), 30);
}

TEST_F(VanishTimeoutTest, DoesNotExpireForAStockPlayerWhileItsRelayIsUnreachable) {
  DisconnectAndIsolateRelay(5s);
  EXPECT_EQ(MeasureSecondsToRelease(), 30);
}

TEST_F(VanishTimeoutTest, AnOldCallCountsOnceOnASlowStore) {
  shard_.RunFor(6s);
  shard_.store_latency = 300ms;
  const StreamReply reply = shard_.ExecuteCall(
      {.kind = StreamCallKind::kHeartbeat, .stream_id = 1, .forwarding_delay = 5s});
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_NEAR(MeasureSecondsToRelease(), 4, 0.6);
}

TEST_F(VanishTimeoutTest, ADelayedAttemptOfAPlayDoesNotUndoAStop) {
  shard_.ExecuteCall({.kind = StreamCallKind::kStop, .stream_id = 1, .sequence = 2});
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(1))), ProblemReason::kUnknownStream);
}

}  // namespace
}  // namespace wavelength
