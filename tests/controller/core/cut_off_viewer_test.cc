// Where a controller cannot see whether a viewer is alive.
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// Has one connected viewer.
class CutOffViewerTest : public testing::Test {
 protected:
  CutOffViewerTest() {
    pb::StreamReport& report = relay_.next_reports.emplace_back();
    report.set_kind(pb::REPORT_CONNECTED);
    report.set_stream_id(1);
    report.set_generation(admission_.generation);
    report.set_is_connected(true);
    shard_.RunFor(1s);
  }

  // From now on, an origin passes on that the viewer has just left its relay.
  void ForwardDisconnection(uint64_t generation) {
    shard_.GetNode("origin-0").amend_acknowledgement = [this, generation, start_time = shard_.now](
                                                           const auto&, pb::NodeMessage& message) {
      pb::ForwardedCapacity& forwarded = *message.mutable_forwarded_capacity();
      forwarded.set_node(admission_.relay);
      *forwarded.mutable_capacity() = message.capacity();
      pb::StreamReport& report = *forwarded.add_viewerless_streams();
      report.set_kind(pb::REPORT_NO_VIEWER);
      report.set_stream_id(1);
      report.set_generation(generation);
      report.set_disconnected_us(Duration(shard_.now - start_time - report_delay_).count());
    };
  }

  pb::StreamState GetLoggedState(size_t controller = 0) const {
    pb::StreamState state{};
    for (const pb::LogRecord& record : shard_.controllers[controller].records) {
      if (record.stream().stream_id() == 1) state = record.stream().reservation().state();
    }
    return state;
  }

  Duration report_delay_{};
  ScriptedShard shard_;
  StreamReply admission_ = shard_.ExecuteCall(MakePlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
};

TEST_F(CutOffViewerTest, ReleasesAViewerThatVanishesWhileItsRelayIsCutOffFromTheController) {
  relay_.is_responsive = false;
  shard_.RunFor(20s);
  ForwardDisconnection(admission_.generation);
  shard_.RunFor(8s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ADMITTED);
  shard_.RunFor(2s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_PARKED);
  EXPECT_FALSE(shard_.HasReservations());
}

TEST_F(CutOffViewerTest, KeepsAViewerWhoseCutOffRelayNoLongerReportsItAsGone) {
  relay_.is_responsive = false;
  ForwardDisconnection(admission_.generation);
  shard_.RunFor(6s);
  shard_.GetNode("origin-0").amend_acknowledgement = nullptr;
  shard_.RunFor(20s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ADMITTED);
}

TEST_F(CutOffViewerTest, IgnoresAForwardedReportOfAnEarlierConnection) {
  relay_.is_responsive = false;
  ForwardDisconnection(admission_.generation - 1);
  shard_.RunFor(20s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ADMITTED);
}

TEST_F(CutOffViewerTest, KeepsALiveViewerThatLosesItsRelayAndReachesNoController) {
  relay_.is_responsive = relay_.is_seen_by_peers = false;
  shard_.RunFor(12s);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_PARKED);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(60s);
  const StreamReply reply = shard_.ExecuteCall(
      {.kind = StreamCallKind::kLocate,
       .stream_id = 1,
       .client_position = ClientPosition{.offset = 500_KiB, .playout = 1s, .is_playing = false}},
      1);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);
}

TEST_F(CutOffViewerTest, ANewLeaderParksTheStreamOfAFailedRelay) {
  relay_.is_responsive = relay_.is_seen_by_peers = false;
  shard_.RunFor(5s);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(12s);
  EXPECT_EQ(GetLoggedState(1), pb::STREAM_PARKED);
}

TEST_F(CutOffViewerTest, ADelayedReportDoesNotRestartTheTimeoutAtATakeover) {
  relay_.is_responsive = false;
  ForwardDisconnection(admission_.generation);
  shard_.RunFor(5s);
  shard_.controllers[0].is_paused = true;
  report_delay_ = 500ms;
  shard_.RunFor(2s);
  report_delay_ = 0s;
  shard_.RunFor(3s);
  EXPECT_EQ(GetLoggedState(1), pb::STREAM_PARKED);
}

TEST_F(CutOffViewerTest, EndsTheParkedStreamOfASetTopAfterTwoMinutes) {
  relay_.is_responsive = relay_.is_seen_by_peers = false;
  shard_.RunFor(12s + 2min);
  EXPECT_EQ(GetLoggedState(), pb::STREAM_ENDED);
}

}  // namespace
}  // namespace wavelength
