#include "capacity/media/delayed_total.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

constexpr Instant kStartTime{100s};

TEST(DelayedTotalTest, ReturnsTheTotalItselfWithoutADelay) {
  DelayedTotal total;
  EXPECT_EQ(total.AddSample(100_B, 0ms, kStartTime), 100_B);
  EXPECT_EQ(total.AddSample(300_B, 0ms, kStartTime + 20ms), 300_B);
}

TEST(DelayedTotalTest, InterpolatesAnIncreaseThatTheDelayPutsBetweenSamples) {
  DelayedTotal total;
  total.AddSample(0_B, 30ms, kStartTime);
  total.AddSample(0_B, 30ms, kStartTime + 20ms);
  EXPECT_EQ(total.AddSample(1000_B, 30ms, kStartTime + 40ms), 0_B);
  EXPECT_EQ(total.AddSample(1000_B, 30ms, kStartTime + 60ms), 500_B);
  EXPECT_EQ(total.AddSample(1000_B, 30ms, kStartTime + 80ms), 1000_B);
}

TEST(DelayedTotalTest, AShorterDelayKeepsTheOrderOfTheSamples) {
  DelayedTotal total;
  total.AddSample(0_B, 0ms, kStartTime);
  EXPECT_EQ(total.AddSample(800_B, 60ms, kStartTime + 20ms), 200_B);
  EXPECT_EQ(total.AddSample(900_B, 0ms, kStartTime + 40ms), 400_B);
  EXPECT_EQ(total.AddSample(900_B, 0ms, kStartTime + 80ms), 900_B);
}

}  // namespace
}  // namespace wavelength
