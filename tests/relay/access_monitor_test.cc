#include "relay/core/access_monitor.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

constexpr Duration kStep = 240ms;
constexpr Duration kRoundTrip = 20ms;

class AccessMonitorTest : public testing::Test {
 protected:
  // Writes at `stream_rate` in each step. Returns the last reported rate.
  std::optional<Rate> RunSteps(Duration duration, Rate stream_rate, Rate link_rate) {
    std::optional<Rate> reported_rate;
    for (const Instant end_time = now + duration; now < end_time;) {
      monitor.RecordWrite(sent_offset, now);
      sent_offset = std::max(
          sent_offset, std::min(sent_offset + stream_rate * kStep, monitor.max_send_offset()));
      now += kStep;
      acknowledged_offset = std::min(sent_offset, acknowledged_offset + link_rate * kStep);
      monitor.AddSample(sent_offset,
                        {sent_offset - acknowledged_offset, is_window_closed, kRoundTrip}, now);
      if (const auto rate = monitor.TakeReport(now)) reported_rate = rate;
    }
    return reported_rate;
  }

  AccessMonitor monitor;
  Instant now{};
  Bytes sent_offset;
  Bytes acknowledged_offset;
  bool is_window_closed = false;
};

TEST_F(AccessMonitorTest, ReportsTheRateOfALinkThatFallsBehindAndKeepsItsSocketShort) {
  EXPECT_FALSE(RunSteps(10s, 6_Mbps, 50_Mbps));
  EXPECT_NEAR(RunSteps(1500ms, 6_Mbps, 3_Mbps).value() / 3_Mbps, 1, 0.05);
  RunSteps(10s, 6_Mbps, 3_Mbps);
  EXPECT_LE(sent_offset - acknowledged_offset, 3_Mbps * kStep);
}

TEST_F(AccessMonitorTest, IgnoresAnOutageOfAFastLink) {
  EXPECT_FALSE(RunSteps(2s, 6_Mbps, Rate()));
  EXPECT_FALSE(RunSteps(10s, 6_Mbps, 50_Mbps));
}

TEST_F(AccessMonitorTest, IgnoresAViewerWhoseReceiveBufferIsFull) {
  is_window_closed = true;
  EXPECT_FALSE(RunSteps(10s, 6_Mbps, 3_Mbps));
}

TEST_F(AccessMonitorTest, StopsWatchingOnceAWriteIsFasterThanTheReportedRate) {
  RunSteps(3s, 6_Mbps, 3_Mbps);
  RunSteps(3s, 1_Mbps, 3_Mbps);
  EXPECT_TRUE(monitor.IsWatching(now));
  EXPECT_FALSE(RunSteps(1s, 6_Mbps, 50_Mbps));
  EXPECT_FALSE(monitor.IsWatching(now));
}

}  // namespace
}  // namespace wavelength
