#include <gtest/gtest.h>

#include "smoothing/join.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

constexpr Duration kRuralRoundTrip = 80ms;

class GuardMarginTest : public testing::Test {
 protected:
  StreamReply StartStream(Duration round_trip) {
    StreamCall play = MakePlayCall(1);
    play.round_trip = round_trip;
    play.awaits_burst = true;
    return shard_.ExecuteCall(play);
  }

  // The viewer connects, and locates about 5 s later with a stopped clock and `offset` bytes.
  StreamReply Reconnect(const StreamReply& stream, Bytes offset, std::string failed_relay = {}) {
    pb::StreamReport& report = shard_.GetNode(stream.relay).next_reports.emplace_back();
    report.set_kind(pb::REPORT_CONNECTED);
    report.set_stream_id(1);
    report.set_generation(stream.generation);
    report.set_is_connected(true);
    shard_.RunFor(5s);
    ScriptedNode& relay = shard_.GetNode(stream.relay);
    relay.is_responsive = false;
    shard_.RunFor(relay_pause_time_);
    shard_.ResumeNode(relay);
    shard_.RunFor(100ms);
    return shard_.ExecuteCall({.kind = StreamCallKind::kLocate,
                               .stream_id = 1,
                               .sequence = ++sequence_,
                               .round_trip = kRuralRoundTrip,
                               .client_position = ClientPosition{offset, 0s, 0, false},
                               .failed_relay = std::move(failed_relay)});
  }

  Duration Seek() {
    return shard_.ExecuteCall({.kind = StreamCallKind::kSeek, .stream_id = 1}).startup_delay;
  }

  // The startup of the current schedule, including the part that a burst skips.
  Duration GetScheduledStartup(int controller_index = 0) {
    const StreamReply stream =
        shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}, controller_index);
    return stream.startup_delay + Duration(stream.reservation->skipped_delay_us());
  }

  ScriptedShard shard_;
  uint32_t sequence_ = 1;
  Duration relay_pause_time_{};  // Just before each Reconnect.
};

TEST_F(GuardMarginTest, NearViewerGetsTheDefaultStartup) {
  EXPECT_LE(StartStream(7500us).startup_delay, 100ms);
  EXPECT_EQ(GetScheduledStartup(), kDefaultStartupDelay);
}

TEST_F(GuardMarginTest, ViewerAt20MillisecondsGetsAMarginOf50Milliseconds) {
  EXPECT_LE(StartStream(20ms).startup_delay, 150ms);
  EXPECT_EQ(GetScheduledStartup(), kDefaultStartupDelay + 50ms);
}

TEST_F(GuardMarginTest, RegionalViewerGetsGuardTimeForTwoLossesBehindFullQueues) {
  EXPECT_LE(StartStream(30ms).startup_delay, 200ms);
  EXPECT_EQ(GetScheduledStartup(), kDefaultStartupDelay + 90ms);
}

TEST_F(GuardMarginTest, DistantViewerStartsLaterWithMoreGuardTimeAlsoAfterATakeover) {
  EXPECT_LE(StartStream(kRuralRoundTrip).startup_delay, 450ms);
  const Duration margin = GetScheduledStartup() - kDefaultStartupDelay;
  EXPECT_GE(margin, 200ms);
  EXPECT_LE(margin, 400ms);
  const StreamReply stream = shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1});
  EXPECT_EQ(Duration(stream.reservation->initial_guard_us()), kMinGuardTime + margin);
  shard_.controllers[0].is_paused = true;
  shard_.RunFor(3s);
  EXPECT_FALSE(shard_.ExecuteCall({.kind = StreamCallKind::kSeek, .stream_id = 1}, 1).problem);
  EXPECT_EQ(GetScheduledStartup(1), kDefaultStartupDelay + margin);
}

TEST_F(GuardMarginTest, EachStallLengthensTheNextStartupUpToALimit) {
  const StreamReply start = StartStream(kRuralRoundTrip);
  const Duration scheduled_startup = GetScheduledStartup();
  const StreamReply first = Reconnect(start, 1_B);
  EXPECT_GE(first.startup_delay, scheduled_startup + 400ms);
  StreamReply last = Reconnect(first, 1_B);
  EXPECT_GE(last.startup_delay, first.startup_delay + kMinGuardTime);
  for (int i = 0; i < 5; ++i) last = Reconnect(last, 1_B);
  EXPECT_LE(last.startup_delay, 3s);
}

TEST_F(GuardMarginTest, StallAfterARelayFailureGetsAShorterStartup) {
  const StreamReply start = StartStream(kRuralRoundTrip);
  EXPECT_LE(Reconnect(start, 1_B, start.relay).startup_delay,
            kDefaultStartupDelay - kRuralRoundTrip);
}

TEST_F(GuardMarginTest, StallAfterAShortPauseOfTheRelayGetsTheDefaultStartup) {
  const StreamReply start = StartStream(kRuralRoundTrip);
  relay_pause_time_ = 1s;
  EXPECT_LE(Reconnect(start, 1_B).startup_delay, kDefaultStartupDelay);
}

TEST_F(GuardMarginTest, ResumeWithBufferedVideoIsNoStall) {
  const StreamReply start = StartStream(kRuralRoundTrip);
  Reconnect(start, 2_MiB);
  EXPECT_EQ(Seek(), start.startup_delay);
}

}  // namespace
}  // namespace wavelength
