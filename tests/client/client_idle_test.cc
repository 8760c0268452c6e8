#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

using ClientIdleTest = ClientCoreTest;

TEST_F(ClientIdleTest, APausedClientOutlastsALongPartitionFromTheControllers) {
  for (const bool is_pause_answered : {false, true}) {
    if (!is_pause_answered) StartPlayback(20);
    core.Pause(now);
    if (is_pause_answered) SendReply({});
    for (const Instant end_time = now + 10min; now < end_time;) {
      AdvanceClock(kViewerHeartbeatInterval);
      core.HandleCallFailure(calls.back().attempt, "timeout", now);
    }
    AdvanceClock(1s);
    SendReply({});
    core.Resume(now);
    ASSERT_FALSE(event_times.contains(ClientEventKind::kFailed));
    AcceptConnection(0s);
  }
}

class CompleteBufferTest : public ClientCoreTest {
 protected:
  void SetUp() override {
    core.Start(now);
    SendReply(MakeAdmission(55));
    AcceptConnection(5500ms - kStartupDelay);
    DeliverFrames(45);
    AdvanceClock(kStartupDelay);
    core.HandleMediaEnd(now);
    AdvanceClock(kViewerHeartbeatInterval);
    ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  }
};

TEST_F(CompleteBufferTest, IsPlayedOutAfterItsStreamWasReleased) {
  SendProblem(ProblemReason::kUnknownStream);
  AdvanceClock(2s);
  EXPECT_FALSE(event_times.contains(ClientEventKind::kFailed));
  EXPECT_TRUE(event_times.contains(ClientEventKind::kEnded));
}

TEST_F(CompleteBufferTest, IsNotPlayedOutAfterATakedown) {
  SendProblem(ProblemReason::kTitleTakenDown);
  EXPECT_TRUE(event_times.contains(ClientEventKind::kFailed));
}

}  // namespace
}  // namespace wavelength
