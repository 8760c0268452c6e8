#include "relay/core/access_monitor.h"

#include <gtest/gtest.h>

#include <vector>

#include "protocol/access_limit.h"

namespace wavelength {
namespace {

constexpr Duration kStep = 240ms;
constexpr Duration kRoundTrip = 20ms;

class AccessMonitorTest : public testing::Test {
 protected:
  // Writes at `stream_rate` in each step. Returns the reported rates.
  std::vector<Rate> RunSteps(Duration duration, Rate stream_rate, Rate link_rate) {
    std::vector<Rate> rates;
    for (const Instant end_time = now + duration; now < end_time;) {
      sent_offset = std::max(
          sent_offset, std::min(sent_offset + stream_rate * kStep, monitor.GetMaxSendOffset(4s)));
      now += kStep;
      const Bytes size = std::min(sent_offset - acknowledged_offset, link_rate * kStep);
      acknowledged_offset += size;
      ViewerBacklog backlog{.unacknowledged_size = sent_offset - acknowledged_offset,
                            .round_trip = kRoundTrip};
      const Duration busy_time =
          acknowledged_offset < sent_offset ? max_busy_time : size / link_rate + kRoundTrip;
      if (!is_window_limited) backlog.delivery = {size, std::min(busy_time, kStep)};
      monitor.AddSample(sent_offset, backlog, stream_rate, now);
      if (const auto rate = monitor.TakeReport(now)) rates.push_back(*rate);
    }
    return rates;
  }

  AccessMonitor monitor;
  Instant now{};
  Bytes sent_offset;
  Bytes acknowledged_offset;
  bool is_window_limited = false;
  Duration max_busy_time = kStep;
};

TEST_F(AccessMonitorTest, ReportsTheRateOfALinkThatFallsBehindAndKeepsItsSocketShort) {
  EXPECT_TRUE(RunSteps(10s, 6_Mbps, 50_Mbps).empty());
  EXPECT_NEAR(RunSteps(960ms, 6_Mbps, 3_Mbps).at(0) / 3_Mbps, 1, 0.05);
  RunSteps(10s, 6_Mbps, 3_Mbps);
  EXPECT_LE(sent_offset - acknowledged_offset, 3_Mbps * 250ms);
  EXPECT_TRUE(monitor.NeedsShortSteps(now));
}

TEST_F(AccessMonitorTest, WritesNothingBetweenItsFirstReportAndThePlan) {
  ASSERT_EQ(RunSteps(960ms, 6_Mbps, 3_Mbps).size(), 1);
  EXPECT_LE(monitor.GetMaxSendOffset(4s), sent_offset);
  monitor.HandlePlan(3_Mbps, now);
  EXPECT_GT(monitor.GetMaxSendOffset(4s), acknowledged_offset);
}

TEST_F(AccessMonitorTest, DelaysNoWriteOfAViewerWithAShortGuardTimeOnASuspicion) {
  ASSERT_TRUE(RunSteps(480ms, 6_Mbps, 3_Mbps).empty());
  EXPECT_LT(monitor.GetMaxSendOffset(4s), kUnboundedOffset);
  EXPECT_EQ(monitor.GetMaxSendOffset(1s), kUnboundedOffset);
}

TEST_F(AccessMonitorTest, WithholdsTheEndOfAnObservedResponseOnlyWhileTheLinkIsSlow) {
  for (const Rate link_rate : {50_Mbps, 3_Mbps}) {
    const Bytes end_offset = sent_offset + 6_Mbps * 2s;
    monitor.ObserveBefore(end_offset - 1_B, now);
    EXPECT_EQ(monitor.GetMaxSendOffset(4s), end_offset - 1_B);
    sent_offset = end_offset - 1_B;
    const bool is_slow = link_rate < 6_Mbps;
    EXPECT_EQ(RunSteps(1200ms, 6_Mbps, link_rate).size(), is_slow ? 1 : 0);
    EXPECT_EQ(sent_offset < end_offset, is_slow);
  }
}

TEST_F(AccessMonitorTest, IgnoresAnOutageOfAFastLink) {
  EXPECT_TRUE(RunSteps(2s, 6_Mbps, Rate()).empty());
  EXPECT_TRUE(RunSteps(10s, 6_Mbps, 50_Mbps).empty());
}

TEST_F(AccessMonitorTest, IgnoresTheQueueOfALinkThatIsFasterThanTheSchedule) {
  sent_offset = 4_MiB;
  EXPECT_TRUE(RunSteps(10s, 6_Mbps, 7_Mbps).empty());
}

TEST_F(AccessMonitorTest, IgnoresAViewerWhoseReceiveWindowLimitsIt) {
  is_window_limited = true;
  EXPECT_TRUE(RunSteps(10s, 6_Mbps, 3_Mbps).empty());
}

TEST_F(AccessMonitorTest, IgnoresASocketThatIsMostlyIdleBecauseTheRelayIsLate) {
  max_busy_time = kStep / 2;
  EXPECT_TRUE(RunSteps(10s, 6_Mbps, 1_Mbps).empty());
}

TEST_F(AccessMonitorTest, RenewsTheLimitWithinItsLifetimeUntilWritesAreFaster) {
  RunSteps(3s, 6_Mbps, 3_Mbps);
  RunSteps(20s, 1500_kbps, 3_Mbps);
  EXPECT_GE(RunSteps(kAccessLimitLifetime, 1500_kbps, 3_Mbps).size(), 2);
  RunSteps(1s, 1500_kbps, 50_Mbps);
  EXPECT_TRUE(RunSteps(60s, 1500_kbps, 3_Mbps).empty());
}

TEST_F(AccessMonitorTest, ReportsALinkThatNoRenditionFitsOnceInTenSeconds) {
  EXPECT_LE(RunSteps(20s, 6_Mbps, 1_Mbps).size(), 5);
  EXPECT_LE(RunSteps(100s, 6_Mbps, 1_Mbps).size(), 10);
}

TEST_F(AccessMonitorTest, ReportsAFurtherDropAndAForgottenLimitPromptly) {
  RunSteps(17s, 6_Mbps, 3_Mbps);
  EXPECT_LT(RunSteps(2s, 6_Mbps, 1_Mbps).at(0), 2400_kbps);
  RunSteps(20s, 6_Mbps, 1_Mbps);
  ASSERT_TRUE(RunSteps(1s, 6_Mbps, 1_Mbps).empty());
  monitor.HandlePlan(/*limit=*/Rate(), now);
  EXPECT_FALSE(RunSteps(1s, 6_Mbps, 1_Mbps).empty());
}

TEST_F(AccessMonitorTest, RenewsTheLimitThatAnotherRelayHasMeasured) {
  monitor.HandlePlan(3_Mbps, now);
  EXPECT_EQ(RunSteps(1s, 1500_kbps, 3_Mbps).at(0), 3_Mbps);
}

}  // namespace
}  // namespace wavelength
