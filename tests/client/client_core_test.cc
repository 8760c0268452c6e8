#include "client/core/client_core.h"

#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

using enum ClientEventKind;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ClientCoreTest, SendsHeartbeatsToItsLastRelayOnlyWhileNoControllerAnswers) {
  StartPlayback(20);
  core.Pause(now);
  for (int call_count = 0; call_count < 4; ++call_count) {
    SendReply({});
    AdvanceClock(kViewerHeartbeatInterval);
  }
  EXPECT_EQ(relay_heartbeat_count, 0);
  core.Seek(5s, now);
  AdvanceClock(kVanishTimeout - kViewerHeartbeatInterval);
  EXPECT_EQ(relay_heartbeat_count, 2);
  core.Stop(now);
  AdvanceClock(kVanishTimeout);
  EXPECT_EQ(relay_heartbeat_count, 2);
}

TEST_F(ClientCoreTest, SendsHeartbeatsToTheAdmittedRelayIfItsFirstLocateGetsNoAnswer) {
  core.Start(now);
  SendReply(MakeAdmission());
  AdvanceClock(kVanishTimeout);
  EXPECT_EQ(relay_heartbeat_count, 2);
}

TEST_F(ClientCoreTest, PlaysFromAPositionToTheEndAndReleasesTheStream) {
  core.Start(now);
  SendReply(MakeAdmission(60));
  AcceptConnection(6s - kStartupDelay);
  DeliverFrames(40);
  AdvanceClock(kStartupDelay);
  core.HandleMediaEnd(now);
  AdvanceClock(kViewerHeartbeatInterval);
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  EXPECT_EQ(GetLastCall().report->startup, kStartupDelay);
  SendReply({});
  AdvanceClock(2s);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kStop);
  SendReply({});
  EXPECT_TRUE(core.is_finished());
  EXPECT_EQ(core.buffer().played_offset(), kFrameSize * 40);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(kStartupDelay));
  EXPECT_EQ(event_times[kEnded].size(), 1);
  EXPECT_THAT(event_times[kStalled], IsEmpty());
}

TEST_F(ClientCoreTest, RequestsMediaWithoutALocateIfAPlayOrSeekReplyHasTheLocation) {
  core.Start(now);
  SendReply(MakeLocatedAdmission());
  EXPECT_EQ(media_offset, 0_B);
  core.HandleMediaResponse(-kStartupDelay, now, now);
  DeliverFrames(20);
  AdvanceClock(kStartupDelay);
  EXPECT_TRUE(core.is_playing());
  core.Seek(6s, now);
  EXPECT_FALSE(media_offset);
  SendReply(MakeLocatedAdmission(60));
  EXPECT_EQ(media_offset, 0_B);
  EXPECT_EQ(calls.size(), 2);
}

TEST_F(ClientCoreTest, ConnectsToItsLastRelayDuringASeekOrResumeCall) {
  core.Start(now);
  SendReply(MakeLocatedAdmission());
  core.Seek(6s, now);
  EXPECT_THAT(preconnected_urls, ElementsAre("https://relay-0"));
  SendReply(MakeAdmission(60));
  SendReply({.relay = "relay-2", .relay_url = "https://relay-2"});
  core.Pause(now);
  core.Resume(now);
  EXPECT_THAT(preconnected_urls, ElementsAre("https://relay-0", "https://relay-2"));
}

TEST_F(ClientCoreTest, FailsOverFromTheRelayOfAPlayReply) {
  core.Start(now);
  SendReply(MakeLocatedAdmission());
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
  EXPECT_THAT(preconnected_urls, ElementsAre("https://relay-1"));
}

TEST_F(ClientCoreTest, DoesNotUseTheLocationOfAPlayReplyAfterAPause) {
  core.Start(now);
  core.Pause(now);
  SendReply(MakeLocatedAdmission());
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kPause);
  core.Resume(now);
  EXPECT_FALSE(media_offset);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kLocate);
}

TEST_F(ClientCoreTest, ConnectsToTheBackupRelayOfItsLastLocationWhileItLocates) {
  StartPlayback(20);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  SendReply({.relay = "relay-1", .backup_relay_url = "https://relay-2"});
  core.HandleMediaResponse(0s, now, now);
  DeliverFrames(1);
  EXPECT_THAT(preconnected_urls, IsEmpty());
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-1");
  EXPECT_THAT(preconnected_urls, ElementsAre("https://relay-2"));
}

TEST_F(ClientCoreTest, FailsOverFromTheNextByteWithoutChangingItsClock) {
  StartPlayback(20);
  core.HandleMediaData(17_B, {}, 1, now);
  AdvanceClock(kRelaySilenceTimeout);
  EXPECT_FALSE(media_offset);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
  const ClientPosition position = *GetLastCall().client_position;
  EXPECT_EQ(position.playout, kRelaySilenceTimeout);
  EXPECT_EQ(position.rendition, 1);
  EXPECT_TRUE(position.is_playing);
  AcceptConnection(1s);
  EXPECT_EQ(media_offset, kFrameSize * 20 + 17_B);
  AdvanceClock(100ms);
  EXPECT_EQ(core.buffer().position(), kRelaySilenceTimeout + 100ms);
}

TEST_F(ClientCoreTest, FailsOverFromTheStartOfAPartialHeader) {
  StartPlayback(20);
  partial_header_size = 5_B;
  core.HandleMediaData(partial_header_size, {}, 0, now);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_EQ(GetLastCall().client_position->offset, kFrameSize * 20);
  AcceptConnection(0s);
  EXPECT_EQ(media_offset, kFrameSize * 20);
  EXPECT_TRUE(core.is_playing());
}

TEST_F(ClientCoreTest, AdoptsTheStartupDelayOfAFailoverThatItsBufferCannotCover) {
  StartPlayback(15);
  core.HandleMediaData(17_B, {}, 0, now);
  AdvanceClock(kRelaySilenceTimeout);
  AcceptConnection(kRelaySilenceTimeout - kStartupDelay);
  const Duration stall_time = now.time_since_epoch();
  DeliverFrames(5);
  AdvanceClock(kStartupDelay);
  EXPECT_THAT(event_times[kStalled], ElementsAre(stall_time));
  EXPECT_EQ(event_times[kPlaybackStarted].back(), stall_time + kStartupDelay);
  EXPECT_TRUE(media_offset);
}

TEST_F(ClientCoreTest, AllowsALongerSilenceWithAnAmpleBuffer) {
  StartPlayback(30);
  core.HandleMediaData(17_B, {}, 1, now);
  AdvanceClock(kAmpleBufferSilenceTimeout - 10ms);
  EXPECT_TRUE(media_offset);
  AdvanceClock(10ms);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
}

TEST_F(ClientCoreTest, FailsOverEarlyIfAWriteIsOverdueAndTheRelayHasNoConnection) {
  StartPlayback(30);
  DeliverFrames(1);
  AdvanceClock(kAmpleBufferWriteInterval);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kLocate);
  AdvanceClock(100ms);
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  SendReply({.is_connected = false});
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
}

TEST_F(ClientCoreTest, KeepsALateRelayThatHasItsConnectionOrSendsAgain) {
  StartPlayback(45);
  for (const bool is_connected : {true, false}) {
    DeliverFrames(1);
    AdvanceClock(kAmpleBufferWriteInterval + 100ms);
    ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
    if (!is_connected) DeliverFrames(1);
    SendReply({.is_connected = is_connected});
    EXPECT_TRUE(media_offset);
  }
}

void StartDistantPlayback(ClientCoreTest& test, Duration round_trip, int frame_count) {
  ConnectDistantClient(test, round_trip);
  test.DeliverFrames(frame_count);
  test.AdvanceClock(kStartupDelay - round_trip + 1ms);
  ASSERT_TRUE(test.core.is_playing());
}

TEST_F(ClientCoreTest, DistantClientHedgesNoCallThatIsOnTime) {
  StartDistantPlayback(*this, /*round_trip=*/120ms, /*frame_count=*/40);
  EXPECT_EQ(calls.size(), 2);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_TRUE(GetLastCall().client_position->is_playing);
  AdvanceClock(3 * 120ms);
  EXPECT_EQ(calls.size(), 3);
  AdvanceClock(100ms);
  EXPECT_EQ(calls.size(), 4);
}

TEST_F(ClientCoreTest, DistantClientWithLittleVideoPlaysThroughAReconnection) {
  StartDistantPlayback(*this, /*round_trip=*/60ms, /*frame_count=*/14);
  AdvanceClock(450ms);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_TRUE(GetLastCall().client_position->is_playing);
  AcceptConnection(450ms);
  AdvanceClock(600ms);
  DeliverFrames(10);
  EXPECT_THAT(event_times[kStalled], IsEmpty());
  EXPECT_FALSE(core.is_behind_relay());
}

TEST_F(ClientCoreTest, WaitsForTheEndOfALateBurstAlthoughItHasTheStartLead) {
  core.Start(now);
  SendReply(MakeAdmission());
  SendReply({.relay = "relay-0"});
  core.HandleMediaResponse(-100ms, now, now, /*burst_end_offset=*/kFrameSize * 10);
  DeliverFrames(9);
  AdvanceClock(300ms);
  EXPECT_FALSE(core.is_playing());
  DeliverFrames(1);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(300ms));
  EXPECT_TRUE(core.is_behind_relay());
}

TEST_F(ClientCoreTest, StartsWhenItsBurstArrivesAndNeedsNoBackpressureWithinTheClockTolerance) {
  core.Start(now);
  SendReply(MakeAdmission());
  SendReply({.relay = "relay-0"});
  core.HandleMediaResponse(-1ms, now, now, /*burst_end_offset=*/kFrameSize * 10);
  AdvanceClock(30ms);
  DeliverFrames(10);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(30ms));
  EXPECT_FALSE(core.is_behind_relay());
}

TEST_F(ClientCoreTest, FullBufferBehindTheRelayHasSpaceForTheKeepalivesOfAResume) {
  core.Start(now);
  SendReply(MakeAdmission());
  SendReply({.relay = "relay-0"});
  core.HandleMediaResponse(-1ms, now, now, /*burst_end_offset=*/kFrameSize * 10);
  AdvanceClock(300ms);
  DeliverFrames(49);
  ASSERT_TRUE(core.is_behind_relay());
  core.HandleMediaData(core.GetFreeSpace(), {}, /*rendition=*/0, now);
  core.Pause(now);
  core.Resume(now);
  AcceptConnection(-400ms);
  core.HandleMediaData(1_B, {}, /*rendition=*/0, now);
  EXPECT_THAT(event_times[kOverflow], IsEmpty());
}

TEST_F(ClientCoreTest, StallDuringAReconnectionEndsOnTheSameConnection) {
  StartPlayback(5);
  AdvanceClock(400ms);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const size_t call_count = calls.size();
  AdvanceClock(120ms);
  EXPECT_EQ(calls.size(), call_count);
  SendReply({.relay = "relay-1"});
  AdvanceClock(180ms);
  core.HandleMediaResponse(700ms, now, now);
  DeliverFrames(3);
  EXPECT_FALSE(core.is_playing());
  DeliverFrames(1);
  EXPECT_THAT(event_times[kStalled], ElementsAre(kStartupDelay + 500ms));
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(kStartupDelay, kStartupDelay + 700ms));
  EXPECT_EQ(media_offset, kFrameSize * 5);
  EXPECT_TRUE(core.is_behind_relay());
  core.Seek(0s, now);
  SendReply(MakeAdmission());
  AcceptConnection(-kStartupDelay);
  EXPECT_FALSE(core.is_behind_relay());
}

TEST_F(ClientCoreTest, ClientWithLittleVideoAsksAgainAboutASilentRelay) {
  StartPlayback(/*buffered_frame_count=*/8);
  AdvanceClock(300ms);
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  SendReply({.is_connected = true});
  AdvanceClock(100ms);
  SendReply({.is_connected = false});
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
}

TEST_F(ClientCoreTest, AsksForANewPlanDuringALongStartup) {
  core.Start(now);
  SendReply(MakeAdmission());
  AcceptConnection(-60s);
  for (int second = 0; second < 3; ++second) {
    EXPECT_TRUE(media_offset);
    AdvanceClock(1s);
    DeliverFrames(2);
  }
  EXPECT_FALSE(media_offset);
  EXPECT_THAT(GetLastCall().failed_relay, IsEmpty());
  AcceptConnection(-kStartupDelay);
  EXPECT_EQ(media_offset, kFrameSize * 6);
  AdvanceClock(kStartupDelay);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(3s + kStartupDelay));
}

TEST_F(ClientCoreTest, HedgesACallToASilentControllerAndIgnoresItsLateReply) {
  StartPlayback(30);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const CallAttempt first_attempt = calls.back().attempt;
  AdvanceClock(200ms);
  EXPECT_EQ(calls.back().attempt.server.controller_index, 1);
  EXPECT_EQ(GetLastCall().sequence, first_attempt.sequence);
  AcceptConnection(200ms);
  EXPECT_EQ(servers.preferred_controller_index, 1);
  core.HandleReply(first_attempt, {.problem = Problem{ProblemReason::kUnknownStream}}, now);
  EXPECT_TRUE(media_offset);
}

TEST_F(ClientCoreTest, PauseKeepsTheBufferAndThePosition) {
  StartPlayback(30);
  AdvanceClock(250ms);
  core.Pause(now);
  EXPECT_FALSE(media_offset);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kPause);
  SendReply({});
  AdvanceClock(kViewerHeartbeatInterval);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  core.Resume(now);
  EXPECT_EQ(GetLastCall().client_position->playout, 250ms);
  AcceptConnection(250ms);
  EXPECT_EQ(media_offset, kFrameSize * 30);
  AdvanceClock(1ms);
  EXPECT_TRUE(core.is_playing());
}

TEST_F(ClientCoreTest, SeekStartsANewPlaybackAtOffsetZero) {
  StartPlayback(30);
  core.Seek(1h, now);
  EXPECT_LT(GetLastCall().position, kFrameInterval * kFrameCount);
  StreamReply reply = MakeAdmission(80);
  reply.playback_index = 1;
  SendReply(reply);
  EXPECT_EQ(GetLastCall().playback_index, 1);
  AcceptConnection(8s - kStartupDelay);
  EXPECT_EQ(media_offset, 0_B);
  DeliverFrames(10);
  EXPECT_THAT(event_times[kGap], IsEmpty());
}

TEST_F(ClientCoreTest, SeeksToItsPositionIfTheControllerCannotResolveASwitch) {
  StartPlayback(20);
  AdvanceClock(kRelaySilenceTimeout);
  SendProblem(ProblemReason::kSwitchUnresolved);
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kSeek);
  EXPECT_EQ(GetLastCall().position, kRelaySilenceTimeout);
  SendReply(MakeAdmission(10));
  AcceptConnection(1s - kStartupDelay);
  EXPECT_EQ(media_offset, 0_B);
  EXPECT_THAT(event_times[kFailed], IsEmpty());
}

TEST_F(ClientCoreTest, PollsWhileQueuedUntilTheRefusal) {
  core.Start(now);
  SendReply({.state = pb::STREAM_QUEUED, .wait = 5s});
  AdvanceClock(1s);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kGet);
  SendProblem(ProblemReason::kQueueTimeout);
  EXPECT_THAT(event_times[kRefused], ElementsAre(1s));
}

TEST_F(ClientCoreTest, StopBeforeTheDecisionReleasesTheAdmission) {
  core.Start(now);
  core.Stop(now);
  SendReply(MakeAdmission());
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kStop);
  EXPECT_EQ(GetLastCall().stream_id, 7);
}

TEST_F(ClientCoreTest, ResumesFromTheNextByteAfterALongSuspension) {
  StartPlayback(10);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  while (now < Instant(10min)) {
    SendProblem(ProblemReason::kSuspended);
    AdvanceClock(kViewerHeartbeatInterval);
  }
  EXPECT_EQ(event_times[kSuspended].size(), 1);
  AcceptConnection(500ms);
  EXPECT_EQ(media_offset, kFrameSize * 10);
}

TEST_F(ClientCoreTest, ReportsARefusalIfNoControllerAnswers) {
  core.Start(now);
  for (size_t index = 0; index < calls.size(); ++index) {
    core.HandleCallFailure(calls[index].attempt, "connection refused", now);
    AdvanceClock(200ms);
  }
  EXPECT_TRUE(core.is_finished());
  EXPECT_THAT(event_times[kRefused], ElementsAre(testing::Le(4s)));
}

}  // namespace
}  // namespace wavelength
