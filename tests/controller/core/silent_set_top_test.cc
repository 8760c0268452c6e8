// A set-top whose host lacks CPU time loses its reservation, and keeps its stream.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

StreamCall MakeSetTopPlayCall(StreamId id) {
  StreamCall call = MakePlayCall(id);
  call.sequence = 1;
  call.quota_key = 7;
  return call;
}

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.admission.max_streams_per_viewer = 1;
  options.set_top_retention = 30s;
  return options;
}

// Has one admitted stream.
class SilentSetTopTest : public testing::Test {
 protected:
  void ConnectAndClose() {
    for (const pb::ReportKind kind : {pb::REPORT_CONNECTED, pb::REPORT_DISCONNECTED}) {
      pb::StreamReport& report = shard_.GetNode(admission_.relay).next_reports.emplace_back();
      report.set_kind(kind);
      report.set_stream_id(1);
      report.set_generation(admission_.generation);
      report.set_is_connected(kind == pb::REPORT_CONNECTED);
      if (kind == pb::REPORT_DISCONNECTED) report.set_disconnected_us(0);
      shard_.RunFor(200ms);
    }
  }

  void SendHeartbeatsFor(Duration duration) {
    for (const Instant end = shard_.now + duration; shard_.now < end;) {
      shard_.RunFor(kViewerHeartbeatInterval);
      ASSERT_EQ(GetReason(shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1})), std::nullopt);
    }
  }

  void RunUntilReleased() {
    shard_.RunFor(kVanishTimeout + 1s);
    EXPECT_FALSE(shard_.HasReservations());
  }

  void ExpectLocateContinuesPlayback(size_t controller = 0) {
    const StreamReply reply =
        shard_.ExecuteCall({.kind = kLocate,
                            .stream_id = 1,
                            .sequence = 5,
                            .client_position = ClientPosition{.playout = 0s, .is_playing = false}},
                           controller);
    ASSERT_EQ(GetReason(reply), std::nullopt);
    EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
    EXPECT_EQ(reply.playback_index, admission_.playback_index);
  }

  size_t CountStreams(size_t controller = 0) {
    return shard_.controllers[controller].core->GetStatus(shard_.now).stream_count;
  }

  ScriptedShard shard_{3, 1_Gbps, MakeOptions()};
  StreamReply admission_ = shard_.ExecuteCall(MakeSetTopPlayCall(1));
};

TEST_F(SilentSetTopTest, ContinuesIfItHasNeverConnected) {
  RunUntilReleased();
  ExpectLocateContinuesPlayback();
}

TEST_F(SilentSetTopTest, ContinuesIfItHasClosedItsConnection) {
  ConnectAndClose();
  RunUntilReleased();
  ExpectLocateContinuesPlayback();
}

TEST_F(SilentSetTopTest, ContinuesAfterAPauseAndATakeover) {
  ConnectAndClose();
  shard_.ExecuteCall({.kind = kPause, .stream_id = 1, .sequence = 2});
  RunUntilReleased();
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(20s);
  ExpectLocateContinuesPlayback(1);
}

TEST_F(SilentSetTopTest, ContinuesAfterThePauseTimeout) {
  shard_.ExecuteCall({.kind = kPause, .stream_id = 1, .sequence = 2});
  SendHeartbeatsFor(60s);
  ASSERT_FALSE(shard_.HasReservations());
  shard_.RunFor(kVanishTimeout + 29s);
  ExpectLocateContinuesPlayback();
}

TEST_F(SilentSetTopTest, EachSilenceHasAWholeRetention) {
  RunUntilReleased();
  SendHeartbeatsFor(40s);
  shard_.RunFor(kVanishTimeout + 29s);
  EXPECT_EQ(CountStreams(), 1);
  shard_.RunFor(2s);
  EXPECT_EQ(CountStreams(), 0);
}

TEST_F(SilentSetTopTest, ATakeoverDoesNotExtendTheRetention) {
  RunUntilReleased();
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(30s);
  ASSERT_TRUE(shard_.controllers[1].core->is_leader());
  EXPECT_EQ(CountStreams(1), 0);
}

TEST_F(SilentSetTopTest, ItsParkedStreamDoesNotCountTowardsTheQuota) {
  ASSERT_EQ(GetReason(shard_.ExecuteCall(MakeSetTopPlayCall(2))), ProblemReason::kQuotaExceeded);
  RunUntilReleased();
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeSetTopPlayCall(3))), std::nullopt);
  EXPECT_EQ(CountStreams(), 1);
}

TEST_F(SilentSetTopTest, ARepeatedPlayGetsANewReservation) {
  RunUntilReleased();
  const StreamReply reply = shard_.ExecuteCall(MakeSetTopPlayCall(1));
  ASSERT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
  EXPECT_TRUE(shard_.HasReservations());
}

TEST_F(SilentSetTopTest, ARepeatedPlayThatDoesNotFitIsRefused) {
  RunUntilReleased();
  for (ScriptedNode& node : shard_.nodes) node.link_rate = 100_kbps;
  shard_.RunFor(1s);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakeSetTopPlayCall(1))), ProblemReason::kNoCapacity);
}

TEST_F(SilentSetTopTest, ADelayedAttemptOfItsPlayDoesNotReplaceItsPlayback) {
  shard_.ExecuteCall({.kind = kPause, .stream_id = 1, .sequence = 2});
  RunUntilReleased();
  shard_.ExecuteCall(MakeSetTopPlayCall(1));
  EXPECT_FALSE(shard_.HasReservations());
  ExpectLocateContinuesPlayback();
}

}  // namespace
}  // namespace wavelength
