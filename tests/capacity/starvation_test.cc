#include "capacity/media/starvation.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

class StarvationMeterTest : public testing::Test {
 protected:
  void RunFor(Duration duration, double fraction) {
    constexpr Duration kInterval = 120ms;
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      now_ += kInterval;
      stolen_time_ += FromSeconds(ToSeconds(kInterval) * fraction);
      meter_.AddSample(stolen_time_, now_);
    }
  }

  StarvationMeter meter_;
  Instant now_{100s};
  Duration stolen_time_ = 1h;  // Since the host's boot.
};

TEST_F(StarvationMeterTest, FollowsARiseWithinHalfASecond) {
  RunFor(1s, 0);
  EXPECT_EQ(meter_.withheld_fraction(), 0);
  RunFor(3s, 0.3);
  EXPECT_NEAR(meter_.withheld_fraction(), 0.3, 0.01);
  RunFor(480ms, 0.7);
  EXPECT_NEAR(meter_.withheld_fraction(), 0.7, 0.01);
}

TEST_F(StarvationMeterTest, AShortPauseOfTheStealDoesNotEndAStarvation) {
  RunFor(3s, 0.6);
  RunFor(480ms, 0);
  EXPECT_EQ(ClassifyStarvation(meter_.withheld_fraction()), StarvationLevel::kSevere);
  RunFor(1600ms, 0);
  EXPECT_EQ(ClassifyStarvation(meter_.withheld_fraction()), StarvationLevel::kNone);
  EXPECT_EQ(ClassifyStarvation(meter_.FindPeakFraction()), StarvationLevel::kSevere);
  RunFor(2s, 0);
  EXPECT_EQ(meter_.FindPeakFraction(), 0);
}

}  // namespace
}  // namespace wavelength
