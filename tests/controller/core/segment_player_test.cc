// The leader infers what a segment player does from its requests and from the end of its lease.
#include <gtest/gtest.h>

#include "protocol/segments.h"
#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

StreamCall MakeSegmentPlayCall() {
  StreamCall call = MakePlayCall(1);
  call.is_stock_player = true;
  call.segment_window = kDefaultSegmentWindow;
  return call;
}

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.admission.segment_pause_timeout = 16s;
  return options;
}

// Has one admitted stream.
class SegmentPlayerTest : public testing::Test {
 protected:
  StreamReply RequestSegment(uint32_t index, bool has_skipped = false) {
    return shard_.ExecuteCall({.kind = StreamCallKind::kLocate,
                               .stream_id = 1,
                               .round_trip = 20ms,
                               .client_position = ClientPosition{.is_playing = false},
                               .segment_index = index,
                               .has_skipped = has_skipped});
  }

  void SendReport(pb::StreamReport report) {
    report.set_stream_id(1);
    report.set_generation(admission_.generation);
    relay_.next_reports.push_back(std::move(report));
    while (!relay_.next_reports.empty()) shard_.RunFor(1ms);
  }

  // The player loads three segments, and then closes its request or makes no other.
  void EndSession(bool has_lease_expired) {
    pb::StreamReport report;
    report.set_kind(pb::REPORT_CONNECTED);
    report.set_is_connected(true);
    SendReport(report);
    shard_.RunFor(3s);
    report.set_kind(pb::REPORT_DISCONNECTED);
    report.set_is_connected(false);
    report.set_disconnected_us(0);
    report.set_has_viewer_timed_out(has_lease_expired);
    report.set_has_lease_expired(has_lease_expired);
    const auto title = shard_.titles().FindById(MakePlayCall(1).title);
    report.set_sent_offset(title->title->renditions()[0].keyframes()[3].offset.count());
    SendReport(report);
  }

  const pb::StreamRecord& GetLastRecord(size_t controller = 0) const {
    const auto& records = shard_.controllers[controller].records;
    return std::find_if(records.rbegin(), records.rend(), std::mem_fn(&pb::LogRecord::has_stream))
        ->stream();
  }

  ScriptedShard shard_{3, 1_Gbps, MakeOptions()};
  StreamReply admission_ = shard_.ExecuteCall(MakeSegmentPlayCall());
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
};

TEST_F(SegmentPlayerTest, AFirstRequestWithinTheStartToleranceKeepsThePlan) {
  shard_.RunFor(350ms);
  EXPECT_EQ(RequestSegment(0).generation, admission_.generation);
}

TEST_F(SegmentPlayerTest, ALateFirstRequestIsNoSeek) {
  shard_.RunFor(kStartTolerance);
  EXPECT_GT(RequestSegment(0).generation, admission_.generation);
  EXPECT_EQ(GetLastRecord().cause(), pb::CAUSE_RECONNECT);
}

TEST_F(SegmentPlayerTest, AnExpiredLeaseKeepsTheFloorUntilThePauseTimeout) {
  EndSession(/*has_lease_expired=*/true);
  shard_.RunFor(14s);
  EXPECT_EQ(GetLastRecord().reservation().state(), pb::STREAM_PAUSED);
  EXPECT_TRUE(shard_.HasReservations());
  shard_.RunFor(4s);
  EXPECT_EQ(GetLastRecord().cause(), pb::CAUSE_PAUSE_TIMEOUT);
  EXPECT_FALSE(shard_.HasReservations());
  EXPECT_EQ(RequestSegment(3).state, pb::STREAM_ADMITTED);
}

TEST_F(SegmentPlayerTest, APausedPlayerKeepsItsFloorThroughATakeover) {
  EndSession(/*has_lease_expired=*/true);
  shard_.RunFor(kSegmentLeaseTimeout + 500ms);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(kVanishTimeout + 1s);
  EXPECT_EQ(shard_.ExecuteCall({.stream_id = 1}, 1).state, pb::STREAM_PAUSED);
}

TEST_F(SegmentPlayerTest, AClosedRequestReleasesTheReservation) {
  EndSession(/*has_lease_expired=*/false);
  shard_.RunFor(kVanishTimeout + 1s);
  EXPECT_EQ(shard_.controllers[0].CountChanges(pb::CAUSE_PAUSE), 0);
  EXPECT_FALSE(shard_.HasReservations());
}

TEST_F(SegmentPlayerTest, APlayerThatIsBehindItsScheduleContinuesWithoutAStartup) {
  EndSession(/*has_lease_expired=*/true);
  EXPECT_EQ(RequestSegment(3).startup_delay, 0s);
  EXPECT_EQ(GetLastRecord().cause(), pb::CAUSE_RECONNECT);
}

TEST_F(SegmentPlayerTest, APlayerThatASlowLinkHasDelayedGetsAPlanForAnEmptyBuffer) {
  pb::StreamReport report;
  report.set_kind(pb::REPORT_SLOW_ACCESS);
  report.set_is_connected(true);
  report.set_access_rate_bps((100_Mbps).count());  // It excludes no rendition.
  SendReport(report);
  EndSession(/*has_lease_expired=*/true);
  EXPECT_GT(RequestSegment(3).startup_delay, 0s);
  EXPECT_EQ(GetLastRecord().cause(), pb::CAUSE_RECONNECT);
}

TEST_F(SegmentPlayerTest, ASkipGetsAPlanForAnEmptyBuffer) {
  EndSession(/*has_lease_expired=*/true);
  RequestSegment(3, /*has_skipped=*/true);
  EXPECT_EQ(GetLastRecord().cause(), pb::CAUSE_SEEK);
}

}  // namespace
}  // namespace wavelength
