#include "relay/core/player_monitor.h"

#include <gtest/gtest.h>

#include "relay/core/segment_router.h"

namespace wavelength {
namespace {

using enum PlayerMonitor::Order;

class PlayerMonitorTest : public testing::Test {
 protected:
  void RequestPosition(uint32_t index, Duration time) {
    player_.RecordPositionRequest(index, Instant(time));
  }

  // Loads segments 10 to 19 at once, and the next two when they are due.
  void FillPositionTrack() {
    for (uint32_t index = 10; index < 20; ++index) RequestPosition(index, 30ms * (index - 10));
    RequestPosition(20, 2s);
    RequestPosition(21, 6s);
  }

  void RequestSegment(PlayerMonitor::Order order, Duration time, ClientMediaData data) {
    data.object_duration = 2s;
    player_.RecordSegmentRequest(order, data, Instant(time));
  }

  // Playback starts at 0.5 s. The last request is for the segment at 6 s.
  void StartPlayback() {
    player_.RecordPlaylistRequest(Instant(0s));
    RequestSegment(kFirst, 100ms, {.is_waiting = true});
    RequestSegment(kNext, 400ms, {.buffer_length = 2s, .is_waiting = true});
    RequestSegment(kNext, 1s, {.buffer_length = 3500ms});
    RequestSegment(kNext, 2s, {.buffer_length = 4500ms});
  }

  PlayerMonitor player_;
};

TEST_F(PlayerMonitorTest, JitterAndPausesOfThePositionTrackAreNoSkip) {
  FillPositionTrack();
  RequestPosition(22, 11s);
  RequestPosition(23, 14s);
  RequestPosition(24, 30s);
  RequestPosition(25, 34s);
  EXPECT_FALSE(player_.has_skipped());
}

TEST_F(PlayerMonitorTest, AnEarlyPositionRequestIsOneSkip) {
  FillPositionTrack();
  RequestPosition(22, 7s);
  EXPECT_TRUE(player_.has_skipped());
  player_.ClearSkip();
  RequestPosition(23, 11s);
  EXPECT_FALSE(player_.has_skipped());
}

TEST_F(PlayerMonitorTest, ShortSkipsAddUp) {
  FillPositionTrack();
  RequestPosition(22, 9200ms);
  EXPECT_FALSE(player_.has_skipped());
  RequestPosition(23, 12400ms);
  EXPECT_TRUE(player_.has_skipped());
}

TEST_F(PlayerMonitorTest, RefillingThePositionTrackAfterASeekIsNoSkip) {
  FillPositionTrack();
  player_.RecordSegmentRequest(kSeek, std::nullopt, Instant(7s));
  player_.ClearSkip();
  for (uint32_t index = 100; index < 110; ++index) RequestPosition(index, 7s + 1ms * index);
  RequestPosition(110, 9s);
  EXPECT_FALSE(player_.has_skipped());
}

TEST_F(PlayerMonitorTest, ReportsTheStartupOnce) {
  StartPlayback();
  EXPECT_EQ(player_.TakeReport().value().startup, 500ms);
  player_.RecordPlaylistRequest(Instant(3s));
  RequestSegment(kNext, 4s, {.buffer_length = 4500ms});
  EXPECT_FALSE(player_.TakeReport());
  EXPECT_FALSE(player_.has_skipped());
}

TEST_F(PlayerMonitorTest, PrefersTheStatedStartDelay) {
  player_.RecordPlaylistRequest(Instant(0s));
  RequestSegment(kFirst, 100ms, {.is_waiting = true});
  RequestSegment(kNext, 1s, {.buffer_length = 2s, .start_delay = 1300ms});
  EXPECT_EQ(player_.TakeReport().value().startup, 1300ms);
}

TEST_F(PlayerMonitorTest, APlayerThatFailsOverHasNoStartup) {
  player_.RecordPlaylistRequest(Instant(0s));
  RequestSegment(kFirst, 100ms, {.buffer_length = 5s});
  RequestSegment(kNext, 2s, {.buffer_length = 5s});
  EXPECT_FALSE(player_.TakeReport());
}

TEST_F(PlayerMonitorTest, AStallLastsForTheTimeThatWasNotPlayed) {
  StartPlayback();
  player_.TakeReport();
  RequestSegment(kRepeated, 7500ms, {.buffer_length = 0s, .is_waiting = true, .has_starved = true});
  RequestSegment(kNext, 9s, {.buffer_length = 1900ms});
  const PlaybackReport report = player_.TakeReport().value();
  EXPECT_EQ(report.stall_count, 1);
  EXPECT_EQ(report.stall_time, 2400ms);
}

TEST_F(PlayerMonitorTest, TheStarvationOfASeekIsNoStall) {
  StartPlayback();
  player_.TakeReport();
  RequestSegment(kNext, 4s,
                 {.buffer_length = 9s, .has_starved = true});  // Backward, in the buffer.
  RequestSegment(kSeek, 5s, {.buffer_length = 0s, .is_waiting = true, .has_starved = true});
  RequestSegment(kNext, 6s, {.buffer_length = 1s, .has_starved = true});
  EXPECT_FALSE(player_.TakeReport());
}

TEST_F(PlayerMonitorTest, ABufferThatShrinksFasterThanTimeIsASkip) {
  StartPlayback();
  RequestSegment(kNext, 4s, {.buffer_length = 2s});
  EXPECT_TRUE(player_.has_skipped());
}

TEST(SegmentRouterTest, ASkipNeedsTheLeaderOnce) {
  SegmentRouter<int, char> router;
  router.SetRoute(1, 5, 'a', Instant(0s));
  for (const auto& [index, time] : {std::pair(10, 0s), {11, 4s}, {12, 5s}}) {
    router.FindPlayer(1)->RecordPositionRequest(index, Instant(time));
  }
  EXPECT_FALSE(router.RouteRequest(1, 6, Instant(6s)));
  router.SetRoute(1, 6, 'b', Instant(6s));
  EXPECT_EQ(router.RouteRequest(1, 7, Instant(7s)), 'b');
}

}  // namespace
}  // namespace wavelength
