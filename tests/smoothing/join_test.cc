#include "smoothing/join.h"

#include <gtest/gtest.h>

#include <limits>

#include "base/unit_text.h"
#include "tests/smoothing/playback_model.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

constexpr Rate kTopRate = 2_Mbps;
constexpr Rate kLowRate = 500_kbps;

class JoinTest : public testing::Test {
 protected:
  SendJoinRequest MakeRequest(Duration clock, Bytes sent_offset, bool is_clock_running) const {
    return {.splices = splices_,
            .clock = clock,
            .is_clock_running = is_clock_running,
            .sent_offset = sent_offset,
            .client_buffer_size = 4_MiB};
  }
  SendJoin ComputeJoin(const SendJoinRequest& request) const {
    return JoinSendSchedule(title_.ladder, request).value();
  }
  HopSchedule JoinFromStart() const { return ComputeJoin(MakeRequest(0s, 0_B, false)).schedule; }

  ModelTitle title_{
      {MakeConstantRateFrames(600s, kTopRate), MakeConstantRateFrames(600s, kLowRate)}};
  std::vector<StreamSplice> splices_{StreamSplice()};
};

TEST_F(JoinTest, StartFollowsTheGuardRampAtNearlyTheLeastRate) {
  const HopSchedule send = JoinFromStart();
  EXPECT_EQ(send.prefix.front(), (SchedulePoint{-800ms, 0_B}));
  EXPECT_GE(send.EvaluateOffset(0s), kTopRate * 500ms);
  EXPECT_GE(send.EvaluateOffset(5s), kTopRate * 7500ms);
  EXPECT_GE(send.EvaluateOffset(30s), kTopRate * 34s);
  // 7.5 s of video in 5.8 s needs 1.29 times the rate.
  EXPECT_LE(send.ComputeMaxRate() / kTopRate, 1.32);
}

TEST_F(JoinTest, NewPlanDuringTheStartupKeepsTheLeastGuardTime) {
  SendJoinRequest request = MakeRequest(-1s, 0_B, /*is_clock_running=*/true);
  request.guard_margin = 300ms;
  EXPECT_EQ(ComputeJoin(request).initial_guard.guard_time, kMinGuardTime + request.guard_margin);
}

TEST_F(JoinTest, RateLimitLengthensTheStartup) {
  SendJoinRequest request = MakeRequest(0s, 0_B, false);
  request.max_rate = kTopRate;
  const SendJoin join = ComputeJoin(request);
  EXPECT_EQ(join.schedule.ComputeMaxRate(), kTopRate);
  EXPECT_GE(join.startup_delay, kFullGuardTime);
  EXPECT_LE(join.startup_delay, 4_MiB / kTopRate / 2);
}

TEST_F(JoinTest, ResumeDelayFallsWithTheBufferedVideo) {
  EXPECT_EQ(ComputeJoin(MakeRequest(10s, kTopRate * 10s, false)).startup_delay,
            kDefaultStartupDelay);
  EXPECT_LT(ComputeJoin(MakeRequest(10s, kTopRate * 10'600ms, false)).startup_delay, 400ms);
  EXPECT_EQ(ComputeJoin(MakeRequest(10s, kTopRate * 12s, false)).startup_delay, 0s);
}

TEST_F(JoinTest, FailoverRebuildsTheGuardTimeUnlessTheTargetIsLow) {
  SendJoinRequest request = MakeRequest(100s, kTopRate * 101s, true);
  EXPECT_GE(ComputeJoin(request).schedule.EvaluateOffset(106s), kTopRate * 108'500ms);
  request.target_guard_time = kMinGuardTime;
  EXPECT_LE(ComputeJoin(request).schedule.ComputeMaxRate() / kTopRate, 1.02);
}

TEST_F(JoinTest, RefusesUnsafeRequests) {
  EXPECT_FALSE(JoinSendSchedule(title_.ladder, MakeRequest(10s, kTopRate * 10s, true)));
  SendJoinRequest request = MakeRequest(0s, 0_B, false);
  request.schedule_index = title_.ladder[0].FindScheduleIndex(8_MiB);
  EXPECT_FALSE(JoinSendSchedule(title_.ladder, request));
  request.schedule_index.reset();
  request.client_buffer_size = 64_KiB;
  EXPECT_FALSE(JoinSendSchedule(title_.ladder, request));
}

TEST_F(JoinTest, DowngradeLowersTheRateBeforeTheKeyframe) {
  const Bytes sent_offset = kTopRate * 112'100ms;
  splices_.push_back(FindSwitchSplice(title_.ladder, splices_[0], sent_offset, 1).value());
  EXPECT_EQ(splices_[1].stream_offset, kTopRate * 114s);
  EXPECT_LE(ComputeJoin(MakeRequest(100s, sent_offset, true)).schedule.ComputeMaxRate() / kLowRate,
            1.02);
}

TEST_F(JoinTest, DeferralSpendsBufferedVideoDownToTheGuardTime) {
  const auto compute_deferred_rate = [&](Duration buffered_time) {
    SendJoinRequest request = MakeRequest(100s, kTopRate * (100s + buffered_time), true);
    request.guard_time_before_switch = 1s;
    request.deferral = {8s, kLowRate};
    return (ComputeJoin(request).schedule.EvaluateOffset(108s) - request.sent_offset) / 8s;
  };
  EXPECT_NEAR(compute_deferred_rate(10s) / kLowRate, 1, 0.01);
  EXPECT_NEAR(compute_deferred_rate(5s) / kTopRate, 0.5, 0.02);
}

TEST_F(JoinTest, LimitedPrefetchDoesNotFillTheBufferBeforeADemandingScene) {
  FrameIndex frames = MakeConstantRateFrames(600s, kLowRate);
  for (size_t index = 0; index < frames.frame_count(); ++index) {
    const Duration time = frames.decode_times[index];
    if (time >= 130s && time < 160s) frames.frame_sizes[index] *= 3;
  }
  const ModelTitle title{{frames}};
  const auto compute_buffered_time = [&](bool limits_prefetch) {
    SendJoinRequest request = MakeRequest(100s, kLowRate * 103s, true);
    request.limits_prefetch = limits_prefetch;
    const HopSchedule send = JoinSendSchedule(title.ladder, request).value().schedule;
    EXPECT_TRUE(CheckSendSchedule(title, request, send));
    return send.EvaluateOffset(120s) / kLowRate - 120s;
  };
  EXPECT_GT(compute_buffered_time(false), 15s);
  EXPECT_LT(compute_buffered_time(true), 5s);
}

TEST_F(JoinTest, LimitedPrefetchKeepsTheBytesSentDuringALongStartup) {
  SendJoinRequest request = MakeRequest(-2s, kTopRate * 6s, /*is_clock_running=*/true);
  request.guard_margin = 1s;
  request.limits_prefetch = true;
  EXPECT_TRUE(CheckSendSchedule(title_, request, ComputeJoin(request).schedule));
}

TEST_F(JoinTest, SwitchAtTheLastKeyframeKeepsTheFullGuardTime) {
  const ModelTitle title{
      {MakeConstantRateFrames(60'100ms, kTopRate), MakeConstantRateFrames(60'100ms, kLowRate)}};
  splices_ = {{0_B, 1, 0}};
  splices_.push_back(FindSwitchSplice(title.ladder, splices_[0], kLowRate * 59s, 0).value());
  const auto join = JoinSendSchedule(title.ladder, MakeRequest(50s, kLowRate * 59s, true));
  EXPECT_LE(join.value().schedule.GetEndPoint().time, 60'100ms - kFullGuardTime);
}

TEST_F(JoinTest, NoSwitchFollowsTheLastKeyframe) {
  EXPECT_FALSE(FindSwitchSplice(title_.ladder, splices_[0], kTopRate * 599s, 1));
}

TEST_F(JoinTest, StreamAheadOfItsScheduleKeepsSending) {
  SendJoinRequest request = MakeRequest(100s, kTopRate * 114s, true);
  request.schedule_index = title_.ladder[0].FindScheduleIndex(1_MiB);
  const HopSchedule send = ComputeJoin(request).schedule;
  for (Duration clock = 100s; clock < 130s; clock += 500ms) {
    EXPECT_GT(send.EvaluateOffset(clock + 500ms), send.EvaluateOffset(clock));
  }
}

TEST_F(JoinTest, SwitchWithAFullBufferKeepsSending) {
  // In each 10 s between keyframes, the rate triples halfway.
  std::vector<FrameIndex> frames(2, FrameIndex{.duration = 120s});
  for (int frame = 0; frame < 3000; ++frame) {
    const uint32_t size = frame % 250 < 125 ? 4000 : 12'000;
    frames[0].AppendFrame(frame * 40ms, size, frame % 250 == 0);
    frames[1].AppendFrame(frame * 40ms, size / 2, frame % 250 == 0);
  }
  const ModelTitle title(frames);
  const StoredSchedule& stored =
      title.ladder[0].schedules()[*title.ladder[0].FindScheduleIndex(4_MiB)];
  const Bytes sent_offset = stored.EvaluateOffset(0s);
  splices_.push_back(FindSwitchSplice(title.ladder, splices_[0], sent_offset, 1).value());
  const SendJoinRequest request = MakeRequest(0s, sent_offset, true);
  const HopSchedule send = JoinSendSchedule(title.ladder, request).value().schedule;
  EXPECT_GT(send.EvaluateOffset(500ms), sent_offset);
  EXPECT_TRUE(CheckSendSchedule(title, request, send));
}

TEST_F(JoinTest, AnyReportedPositionGivesAValidScheduleOrNone) {
  constexpr int64_t kMax = std::numeric_limits<int64_t>::max();
  for (const Duration clock :
       {Duration::min(), -1us, 599'999'999us, Duration(700s), Duration::max()}) {
    for (const Bytes offset : {Bytes(-kMax), 0_B, kTopRate * 600s - 1_B, Bytes(kMax)}) {
      for (const bool is_clock_running : {false, true}) {
        const auto join =
            JoinSendSchedule(title_.ladder, MakeRequest(clock, offset, is_clock_running));
        ASSERT_TRUE(join || is_clock_running);
        if (!join) continue;
        const HopSchedule fetch = JoinFetchSchedule(join->schedule, *join->schedule.stored, offset);
        EXPECT_TRUE(CheckPolyline(join->schedule.ListPoints(), kTopRate * 600s));
        EXPECT_TRUE(CheckPolyline(fetch.ListPoints(), kTopRate * 600s));
      }
    }
  }
}

TEST_F(JoinTest, FetchBuildsItsLeadWithinFiveSeconds) {
  const HopSchedule send = JoinFromStart();
  const HopSchedule fetch = JoinFetchSchedule(send, *send.stored, 0_B);
  EXPECT_GE(fetch.EvaluateOffset(5s) + kOffsetRounding,
            send.EvaluateOffset(5s + kDefaultOriginLead));
  EXPECT_LE(fetch.ComputeMaxRate() / send.ComputeMaxRate(), 1.101);
}

TEST_F(JoinTest, FetchWithoutLeadOrRelayShareEqualsSend) {
  const HopSchedule send = JoinFromStart();
  EXPECT_EQ(JoinFetchSchedule(send, *send.stored, 0_B, 0s).ListPoints(), send.ListPoints());
}

}  // namespace
}  // namespace wavelength
