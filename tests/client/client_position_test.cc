// The playout position, and seeks that count from it.
#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

TEST_F(ClientCoreTest, ARelativeSeekCountsFromTheRequestedPosition) {
  ClientCore client({.title = "film", .buffer_size = 1_MiB, .position = 6s}, servers, *this,
                    /*seed=*/1);
  client.Start(now);
  client.SeekBy(1s, now);
  client.HandleReply(calls.back().attempt, MakeAdmission(60), now);
  EXPECT_EQ(GetLastCall().position, 7s);
}

TEST_F(ClientCoreTest, RelativeSeeksAddUpWithinTheTitle) {
  StartPlayback(20);
  core.SeekBy(3s, now);
  core.SeekBy(3s, now);
  EXPECT_EQ(GetLastCall().position, 6s);
  core.SeekBy(1h, now);
  core.SeekBy(-1s, now);
  EXPECT_EQ(GetLastCall().position, 9s);
}

TEST_F(ClientCoreTest, ALateFrameSetsThePositionBackToItsDecodeTime) {
  StreamReply admission = MakeAdmission();
  admission.is_synthetic = false;
  StartPlayback(20, admission);
  now += 20s;  // The process does not run.
  DeliverFrames(1);
  EXPECT_EQ(core.buffer().position(), 20 * kFrameInterval);
}

TEST_F(ClientCoreTest, HalfOfTheBufferWithoutAWholeFrameDoesNotStartPlayback) {
  core.Start(now);
  SendReply(MakeAdmission());
  AcceptConnection(-kStartupDelay);
  core.HandleMediaData(kFrameSize * 30, {}, 0, now);
  AdvanceClock(kStartupDelay + 10ms);
  core.HandleMediaData(kFrameSize, {}, 0, now);
  AdvanceClock(10ms);
  EXPECT_THAT(event_times[ClientEventKind::kStalled], testing::IsEmpty());

  const ParsedFrame frame{0, 0, kFrameSize * 32, 0s};
  core.HandleMediaData(kFrameSize, {&frame, 1}, 0, now);
  EXPECT_TRUE(core.is_playing());
}

TEST_F(ClientCoreTest, PlaysAndResumesWhileTheNextFrameIsSecondsAway) {
  StreamReply admission = MakeAdmission();
  admission.is_synthetic = false;
  core.Start(now);
  SendReply(admission);
  AcceptConnection(-kStartupDelay);
  const ParsedFrame frame{0, 0, kFrameSize, 0s};
  core.HandleMediaData(kFrameSize + 200_B, {&frame, 1}, 0, now, /*pending_time=*/8s);
  AdvanceClock(kStartupDelay + 500ms);
  EXPECT_TRUE(core.is_playing());

  core.Pause(now);
  core.Resume(now);
  AcceptConnection(core.buffer().position());
  AdvanceClock(500ms);
  EXPECT_TRUE(core.is_playing());
  EXPECT_THAT(event_times[ClientEventKind::kStalled], testing::IsEmpty());
}

}  // namespace
}  // namespace wavelength
