#include "client/core/client_core.h"

#include <gmock/gmock.h>

#include <utility>

#include "base/unit_text.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

using enum ClientEventKind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kFrameInterval = 100ms;
constexpr Bytes kFrameSize = 1000_B;
constexpr uint32_t kFrameCount = 100;
constexpr Duration kStartupDelay = 500ms;

class ClientCoreTest : public testing::Test, public ClientEffects {
 public:
  struct SentCall {
    CallAttempt attempt;
    StreamCall call;
  };

  void SendCall(CallAttempt attempt, const StreamCall& call, Duration) override {
    calls.push_back({attempt, call});
  }
  void OpenMedia(const StreamReply&, Bytes offset) override { media_offset = offset; }
  void SendRelayHeartbeat() override { ++relay_heartbeat_count; }
  void CloseMedia() override { media_offset.reset(); }
  Bytes DiscardPartialHeader() override { return std::exchange(partial_header_size, 0_B); }
  void BeginPlayback(const StreamReply& stream) override { next_index = stream.first_frame_index; }
  void ReportEvent(const ClientEvent& event) override {
    event_times[event.kind].push_back(event.time.time_since_epoch());
  }

  static StreamReply MakeAdmission(uint32_t first_frame_index = 0) {
    return {.stream_id = 7,
            .relay = "relay-0",
            .first_frame_index = first_frame_index,
            .first_frame_time = kFrameInterval * first_frame_index,
            .is_synthetic = true,
            .frame_count = kFrameCount,
            .title_duration = kFrameInterval * kFrameCount};
  }

  const StreamCall& GetLastCall() const { return calls.back().call; }
  void SendReply(const StreamReply& reply) { core.HandleReply(calls.back().attempt, reply, now); }
  void SendProblem(ProblemReason reason) { SendReply({.problem = Problem{reason}}); }

  void AdvanceClock(Duration duration) {
    const Instant end_time = now + duration;
    while (core.GetNextDeadline() <= end_time) core.HandleTimer(now = core.GetNextDeadline());
    core.HandleTimer(now = end_time);
  }

  void AcceptConnection(Duration relay_clock) {
    ASSERT_EQ(GetLastCall().kind, StreamCallKind::kLocate);
    SendReply({.relay = "relay-0"});
    core.HandleMediaResponse(relay_clock, now, now);
  }

  void DeliverFrames(int count, int rendition = 0) {
    std::vector<ParsedFrame> frames(count);
    for (ParsedFrame& frame : frames) {
      frame = {next_index, rendition, kFrameSize, kFrameInterval * next_index};
      ++next_index;
    }
    core.HandleMediaData(kFrameSize * count, frames, rendition, now);
  }

  // Returns when playback starts.
  void StartPlayback(int buffered_frame_count, const StreamReply& admission = MakeAdmission()) {
    core.Start(now);
    SendReply(admission);
    AcceptConnection(-kStartupDelay);
    DeliverFrames(buffered_frame_count);
    AdvanceClock(kStartupDelay);
  }

  Instant now{};
  std::vector<SentCall> calls;
  std::map<ClientEventKind, std::vector<Duration>> event_times;
  std::optional<Bytes> media_offset;
  int relay_heartbeat_count = 0;
  Bytes partial_header_size;
  uint32_t next_index = 0;
  ControllerSelection controllers{.controller_count = 2};
  ClientCore core{{.title = "film", .buffer_size = kFrameSize * 50}, controllers, *this};
};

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

// Every reply takes `round_trip`. Returns when playback starts.
void StartDistantPlayback(ClientCoreTest& test, Duration round_trip, int frame_count) {
  test.core.Start(test.now);
  test.AdvanceClock(3 * round_trip);
  test.SendReply(ClientCoreTest::MakeAdmission());
  test.AdvanceClock(round_trip);
  test.SendReply({.relay = "relay-0"});
  test.AdvanceClock(round_trip);
  test.core.HandleMediaResponse(-kStartupDelay, test.now - round_trip, test.now);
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

TEST_F(ClientCoreTest, DistantClientStallsAtOnceIfItsBufferCannotCoverAReconnection) {
  StartDistantPlayback(*this, /*round_trip=*/60ms, /*frame_count=*/14);
  AdvanceClock(450ms);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_THAT(event_times[kStalled], ElementsAre(now.time_since_epoch()));
  EXPECT_FALSE(GetLastCall().client_position->is_playing);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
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
  EXPECT_EQ(calls.back().attempt.controller_index, 1);
  EXPECT_EQ(GetLastCall().sequence, first_attempt.sequence);
  AcceptConnection(200ms);
  EXPECT_EQ(controllers.preferred_index, 1);
  core.HandleReply(first_attempt, {.problem = Problem{ProblemReason::kUnknownStream}}, now);
  EXPECT_TRUE(media_offset);
}

TEST_F(ClientCoreTest, StallsAtTheMissedDeadlineAndAdoptsANewClock) {
  StartPlayback(3);
  AdvanceClock(400ms);
  EXPECT_THAT(event_times[kStalled], ElementsAre(kStartupDelay + 300ms));
  DeliverFrames(1);
  EXPECT_FALSE(GetLastCall().client_position->is_playing);
  EXPECT_EQ(GetLastCall().failed_relay, "");
  AcceptConnection(100ms);
  DeliverFrames(10);
  AdvanceClock(250ms);
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  EXPECT_EQ(GetLastCall().report->stall_count, 1);
  EXPECT_EQ(GetLastCall().report->stall_time, 300ms);
}

TEST_F(ClientCoreTest, RejectsARelayClockPastItsStoppedPosition) {
  core.Start(now);
  SendReply(MakeAdmission());
  AcceptConnection(1ms);
  EXPECT_FALSE(media_offset);
  EXPECT_EQ(calls.size(), 3);
}

TEST_F(ClientCoreTest, LateFirstFramesLengthenTheStartup) {
  core.Start(now);
  SendReply(MakeAdmission());
  AcceptConnection(-kStartupDelay);
  AdvanceClock(kStartupDelay + 100ms);
  DeliverFrames(1);
  AcceptConnection(-kStartupDelay);
  DeliverFrames(10);
  AdvanceClock(kStartupDelay);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(2 * kStartupDelay + 100ms));
  EXPECT_THAT(event_times[kStalled], IsEmpty());
}

TEST_F(ClientCoreTest, DoesNotStartWithLessThanHalfOfTheGuardTime) {
  StartPlayback(2);
  AdvanceClock(300ms);
  EXPECT_THAT(event_times[kPlaybackStarted], IsEmpty());
  EXPECT_THAT(event_times[kStalled], IsEmpty());
}

TEST_F(ClientCoreTest, ALongFrameIntervalOfRealMediaIsNoStallButALateFrameIs) {
  StreamReply admission = MakeAdmission();
  admission.is_synthetic = false;
  StartPlayback(1, admission);
  AdvanceClock(600ms);
  core.HandleMediaData(kFrameSize, std::array{ParsedFrame{1, 0, kFrameSize, 700ms}}, 0, now);
  EXPECT_THAT(event_times[kStalled], IsEmpty());
  AdvanceClock(600ms);
  core.HandleMediaData(kFrameSize, std::array{ParsedFrame{2, 0, kFrameSize, 800ms}}, 0, now);
  EXPECT_THAT(event_times[kStalled], ElementsAre(kStartupDelay + 800ms));
}

TEST_F(ClientCoreTest, ReportsGapsDuplicatesOverflowsAndAnEarlyEnd) {
  StartPlayback(50);
  DeliverFrames(1);  // It replaces the frame that was played.
  EXPECT_THAT(event_times[kOverflow], IsEmpty());
  next_index += 1;
  DeliverFrames(1);
  next_index -= 1;
  DeliverFrames(1);
  EXPECT_EQ(event_times[kOverflow].size(), 1);
  EXPECT_EQ(event_times[kGap].size(), 1);
  EXPECT_EQ(event_times[kDuplicate].size(), 1);
  core.HandleMediaEnd(now);
  EXPECT_EQ(event_times[kGap].size(), 2);
}

TEST_F(ClientCoreTest, ReportsARenditionChangeAtItsPlayoutTime) {
  StartPlayback(4);
  DeliverFrames(10, /*rendition=*/2);
  AdvanceClock(1s);
  EXPECT_THAT(event_times[kRenditionChanged], ElementsAre(kStartupDelay + 400ms));
  EXPECT_EQ(core.buffer().rendition(), 2);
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
    AdvanceClock(1s);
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
