#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

using enum ClientEventKind;
using testing::ElementsAre;
using testing::IsEmpty;

class StalledClientTest : public ClientCoreTest {
 protected:
  // Returns 100 ms after the missed deadline.
  void SetUp() override {
    StreamReply admission = MakeAdmission();
    admission.frame_count *= 10;
    admission.title_duration *= 10;
    StartPlayback(4, admission);
    for (int write_index = 0; write_index < 5; ++write_index) {
      AdvanceClock(300ms);
      DeliverFrames(4);
      if (write_index == 0) SendReply({});  // To the question about the silence.
      AdvanceClock(100ms);
    }
    AdvanceClock(500ms);
    ASSERT_THAT(event_times[kStalled], ElementsAre(kStartupDelay + 2400ms));
  }

  void PlayUntilStallReport() {
    const Instant end_time = now + PlaybackReporter::kMaxStallReportDelay + 500ms;
    const size_t call_count = calls.size();
    while (calls.size() == call_count && now < end_time) {
      DeliverFrames(1);
      AdvanceClock(kFrameInterval);
    }
    ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
    ASSERT_TRUE(GetLastCall().report);
  }
};

TEST_F(StalledClientTest, ContinuesOnItsConnectionAndReportsTheStallWithoutAHedge) {
  DeliverFrames(10);
  EXPECT_TRUE(core.is_playing());
  PlayUntilStallReport();
  EXPECT_EQ(GetLastCall().report->stall_count, 1);
  EXPECT_EQ(GetLastCall().report->stall_time, 100ms);
  EXPECT_TRUE(calls.back().attempt.is_deferrable);
  AdvanceClock(700ms);
  EXPECT_EQ(calls.size(), 4);
  EXPECT_THAT(event_times[kMediaClosed], IsEmpty());
}

TEST_F(StalledClientTest, AdoptsANewClockOnceItIsFarBehindTheRelays) {
  for (int write_index = 0; write_index < 5; ++write_index) {
    DeliverFrames(0);
    AdvanceClock(500ms);
  }
  EXPECT_TRUE(media_offset);
  DeliverFrames(1);
  EXPECT_FALSE(GetLastCall().client_position->is_playing);
  EXPECT_EQ(GetLastCall().failed_relay, "");
  AcceptConnection(2200ms);
  DeliverFrames(10);
  PlayUntilStallReport();
  EXPECT_EQ(GetLastCall().report->stall_count, 1);
  EXPECT_EQ(GetLastCall().report->stall_time, 2800ms);
}

TEST_F(ClientCoreTest, LocatesAfterAStallIfItIsAheadOfItsRelaysClock) {
  StartPlayback(30);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_EQ(core.GetClientPosition(now + 1s).playout, 1s);
  AcceptConnection(-2s);
  for (int write_index = 0; write_index < 6; ++write_index) {
    DeliverFrames(0);
    AdvanceClock(550ms);
  }
  ASSERT_EQ(event_times[kStalled].size(), 1);
  DeliverFrames(10);
  EXPECT_FALSE(media_offset);
  AdvanceClock(ComputeRetryDelay(2));
  EXPECT_FALSE(GetLastCall().client_position->is_playing);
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
  AdvanceClock(kStartupDelay);
  DeliverFrames(10);
  EXPECT_EQ(calls.size(), 2);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(2 * kStartupDelay + 100ms));
  EXPECT_THAT(event_times[kStalled], IsEmpty());
}

TEST_F(ClientCoreTest, DoesNotStartWithLessThanHalfOfTheGuardTime) {
  StartPlayback(2);
  AdvanceClock(300ms);
  EXPECT_THAT(event_times[kPlaybackStarted], IsEmpty());
  EXPECT_THAT(event_times[kStalled], IsEmpty());
}

TEST_F(ClientCoreTest, DistantClientDoesNotStartWithLessVideoThanTwoLossesTake) {
  ConnectDistantClient(*this, /*round_trip=*/60ms);
  DeliverFrames(5);
  AdvanceClock(1s);
  EXPECT_THAT(event_times[kPlaybackStarted], IsEmpty());
  EXPECT_THAT(event_times[kStalled], IsEmpty());
}

TEST_F(ClientCoreTest, RetransmittedMediaRequestDoesNotAdvanceTheClock) {
  core.Start(now);
  SendReply(MakeAdmission());
  SendReply({.relay = "relay-0"});
  const Instant request_time = now;
  AdvanceClock(kMinRetransmissionDelay);
  core.HandleMediaResponse(-kStartupDelay, request_time, now);
  DeliverFrames(10);
  AdvanceClock(kStartupDelay);
  EXPECT_THAT(event_times[kPlaybackStarted], ElementsAre(kMinRetransmissionDelay + kStartupDelay));
}

TEST_F(ClientCoreTest, RealMediaDoesNotStartWithOneFrame) {
  StreamReply admission = MakeAdmission();
  admission.is_synthetic = false;
  StartPlayback(1, admission);
  EXPECT_FALSE(core.is_playing());
}

TEST_F(ClientCoreTest, ALongFrameIntervalOfRealMediaIsNoStallButALateFrameIs) {
  StreamReply admission = MakeAdmission();
  admission.is_synthetic = false;
  StartPlayback(4, admission);
  AdvanceClock(600ms);
  core.HandleMediaData(kFrameSize, std::array{ParsedFrame{4, 0, kFrameSize, 700ms}}, 0, now);
  EXPECT_THAT(event_times[kStalled], IsEmpty());
  AdvanceClock(600ms);
  core.HandleMediaData(kFrameSize, std::array{ParsedFrame{5, 0, kFrameSize, 800ms}}, 0, now);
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

TEST_F(ClientCoreTest, ReportsAStallAtTheMissedDeadlineJustAfterTheStart) {
  StartPlayback(4);
  AdvanceClock(500ms);
  EXPECT_THAT(event_times[kStalled], ElementsAre(kStartupDelay + 400ms));
}

TEST_F(ClientCoreTest, DistantClientWithLittleVideoNamesItsFailedRelay) {
  ConnectDistantClient(*this, /*round_trip=*/60ms);
  DeliverFrames(14);
  AdvanceClock(kStartupDelay + 400ms);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
}

}  // namespace
}  // namespace wavelength
