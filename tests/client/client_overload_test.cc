#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

using enum ClientEventKind;
using testing::IsEmpty;

class ClientOverloadTest : public ClientCoreTest {
 protected:
  void SetUp() override {
    servers.relays = std::make_shared<const RelayUrls>(
        RelayUrls{.own = {"https://relay-0", "https://relay-1", "https://relay-2"}});
    location.frame_count *= 100;
    location.title_duration *= 100;
    has_reached_relay = false;
    core.Start(now);
    SendReply(location);
    core.HandleMediaResponse(-kStartupDelay, now, now);
    DeliverFrames(10);
    AdvanceClock(kStartupDelay);
  }

  // Every server closes each new connection after 1 s.
  void ShedAttempts(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time; AdvanceClock(100ms)) {
      for (; pending_index < calls.size() && now >= calls[pending_index].time + 1s;
           ++pending_index) {
        if (calls[pending_index].attempt.server.is_relay()) core.HandleSlowHandshake(now);
        core.HandleCallFailure(calls[pending_index].attempt, "closed", now);
      }
    }
  }

  // The relay keeps the connection alive, and completes no frame.
  void DeliverNoFrames(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time && media_offset;) {
      AdvanceClock(500ms);
      DeliverFrames(0);
    }
  }

  StreamReply location = MakeLocatedAdmission();
  size_t pending_index = 1;
};

TEST_F(ClientOverloadTest, BoundsItsHandshakesWhileRelaysShedThem) {
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  ShedAttempts(2s);
  const size_t first_index = calls.size();
  EXPECT_LE(first_index, 1 + 5);
  ShedAttempts(10min);
  // The mean delay is 16 s, and an attempt takes 1 s.
  EXPECT_NEAR(calls.size() - first_index, 600.0 / 17, 10);
  for (size_t index = first_index; index < calls.size(); ++index) {
    EXPECT_TRUE(calls[index].attempt.server.is_relay());
    EXPECT_GE(calls[index].time - calls[index - 1].time, 1s);
  }
  EXPECT_EQ(relay_heartbeat_count, 0);
  EXPECT_THAT(event_times[kFailed], IsEmpty());
}

TEST_F(ClientOverloadTest, CallsAControllerOnceNoRelayIsReachable) {
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  ShedAttempts(1min);
  for (const Instant end_time = now + 1min; calls.back().attempt.server.is_relay();) {
    ASSERT_LT(now, end_time);
    for (; pending_index < calls.size(); ++pending_index) {
      core.HandleCallFailure(calls[pending_index].attempt, "connection refused", now);
    }
    AdvanceClock(100ms);
  }
}

TEST_F(ClientOverloadTest, MakesNoCallWhileABusyRelaysWritesAreLate) {
  core.HandleSlowHandshake(now);
  for (int write_index = 0; write_index < 3; ++write_index) {
    DeliverFrames(0);
    AdvanceClock(5s);
  }
  EXPECT_EQ(calls.size(), 1);
  AdvanceClock(kBusyRelaySilenceTimeout - 5s);
  EXPECT_FALSE(media_offset);
}

TEST_F(ClientOverloadTest, FailsOverPromptlyAgainAfterTenSecondsOfPlayback) {
  core.HandleSlowHandshake(now);
  for (int write_index = 0; write_index < 22; ++write_index) {
    DeliverFrames(5);
    AdvanceClock(500ms);
  }
  AdvanceClock(kRelaySilenceTimeout - 500ms);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
}

TEST_F(ClientOverloadTest, ReplacesALatePlanRarelyAndOnItsConnection) {
  DeliverFrames(0);
  DeliverNoFrames(5s);
  for (int locate_index = 0; locate_index < 3; ++locate_index) {
    // The driver can use the media connection only for a call without a delay.
    ASSERT_EQ(calls.size(), 2 + locate_index);
    ASSERT_EQ(calls.back().time, now);
    EXPECT_EQ(calls.back().attempt.server.relay_url, "https://relay-0");
    SendReply(location);
    core.HandleMediaResponse(core.buffer().position() - kStartupDelay, now, now);
    const Instant response_time = now;
    DeliverNoFrames(30s);
    EXPECT_GT(now - response_time, 20s);
  }
}

TEST(PlaybackReporterTest, ReportsRepeatedStallsAboutEveryThreeMinutes) {
  PlaybackReporter reporter(/*seed=*/1);
  int report_count = 0;
  for (Instant now; now < Instant(1h); now += 2s) {
    reporter.RecordEvent(kStalled, now - 1s);
    reporter.RecordEvent(kPlaybackStarted, now);
    if (now >= reporter.stall_report_time() && reporter.TakeReport()) ++report_count;
  }
  EXPECT_NEAR(report_count, 3600.0 / 160, 10);
}

}  // namespace
}  // namespace wavelength
