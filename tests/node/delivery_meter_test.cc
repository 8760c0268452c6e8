#include "node/core/delivery_meter.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

constexpr Bytes kReadSize = 12'500_B;  // One for each millisecond is 100 Mb/s.

// A relay that requests 100 Mb/s from one origin.
class DeliveryMeterTest : public testing::Test {
 protected:
  // The origin answers `reply_count` reads in every 10 ms. Returns the last report.
  std::optional<pb::NodeMessage> RunFor(Duration duration, int reply_count) {
    std::optional<pb::NodeMessage> report;
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      for (int index = 0; index < reply_count && !reads_.empty(); ++index) {
        path_.RecordActivity();
        reads_.front().MarkDelivered();
        reads_.pop_front();
      }
      for (int index = 0; index < 10; ++index) {
        reads_.push_back(path_.StartRead(kReadSize));
      }
      if (now_.time_since_epoch() % DeliveryMeter::kSampleInterval != 0s) continue;
      report = meter_.SampleLatePaths(now_);
      report_count_ += report.has_value();
    }
    return report;
  }

  DeliveryMeter meter_;
  OriginMeter& path_ = meter_.GetOriginMeter("origin-0");
  std::deque<OriginMeter::Read> reads_;
  Instant now_{1h};
  int report_count_ = 0;
};

TEST_F(DeliveryMeterTest, ReportsWhatALatePathDeliversUntilItHasCaughtUp) {
  RunFor(2s, 10);
  EXPECT_EQ(report_count_, 0);
  const pb::LatePath path = RunFor(1500ms, 6).value().late_paths(0);
  EXPECT_EQ(path.origin(), "origin-0");
  EXPECT_NEAR(Rate(path.delivered_bps()) / 60_Mbps, 1, 0.01);
  EXPECT_FALSE(RunFor(1s, 20));
}

TEST_F(DeliveryMeterTest, OneLargeReadDoesNotRaiseTheNextReport) {
  RunFor(2s, 10);
  RunFor(2s, 6);
  path_.StartRead(500_KiB).MarkDelivered();
  EXPECT_NEAR(Rate(RunFor(100ms, 6).value().late_paths(0).delivered_bps()) / 60_Mbps, 1, 0.01);
}

TEST_F(DeliveryMeterTest, ReadsThatCompleteLateDoNotRaiseTheRateOfALongBacklog) {
  RunFor(2s, 10);
  RunFor(2s, 6);
  RunFor(200ms, 3);
  // The last two windows of 800 ms include the delayed reads, but not all of their delay.
  RunFor(600ms, 6);
  RunFor(100ms, 12);
  EXPECT_NEAR(Rate(RunFor(200ms, 6).value().late_paths(0).delivered_bps()) / 60_Mbps, 1, 0.01);
}

TEST_F(DeliveryMeterTest, ALongBacklogReportsASecondDropWithinOneWindow) {
  RunFor(2s, 10);
  RunFor(3s, 6);
  EXPECT_NEAR(Rate(RunFor(1s, 3).value().late_paths(0).delivered_bps()) / 30_Mbps, 1, 0.01);
}

TEST_F(DeliveryMeterTest, OnlyADrainedQueueRestartsTheReportedDuration) {
  RunFor(2s, 10);
  RunFor(1s, 5);  // Leaves a queue of 500 ms.
  const Duration duration(RunFor(1s, 10).value().late_paths(0).duration_us());
  EXPECT_FALSE(RunFor(1s, 12));  // 300 ms remain.
  EXPECT_EQ(Duration(RunFor(1s, 6).value().late_paths(0).duration_us()), duration + 2s);
  EXPECT_FALSE(RunFor(1s, 20));
  EXPECT_LT(Duration(RunFor(1s, 5).value().late_paths(0).duration_us()), 1s);
}

TEST_F(DeliveryMeterTest, AShortStandingQueueIsNotALatePath) {
  RunFor(2s, 10);
  RunFor(3s, 9);
  RunFor(5s, 10);
  EXPECT_EQ(report_count_, 0);
}

TEST_F(DeliveryMeterTest, AnOutageIsNotALatePath) {
  RunFor(2s, 10);
  RunFor(1s, 0);
  RunFor(1s, 100);
  EXPECT_EQ(report_count_, 0);
}

}  // namespace
}  // namespace wavelength
