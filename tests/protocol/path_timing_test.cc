#include "protocol/path_timing.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(PathTimingTest, RetransmissionTimeoutsDouble) {
  const PathTiming path{.round_trip = 60ms, .variation = 5ms};
  EXPECT_EQ(path.GetReplyTimeout(0), 80ms);
  EXPECT_EQ(path.GetReplyTimeout(1), 80ms + 260ms);
  EXPECT_EQ(path.GetReplyTimeout(2), 80ms + 260ms + 520ms);
}

TEST(PathTimingTest, LargeVariationLengthensTheRetransmissionTimeout) {
  EXPECT_EQ((PathTiming{100ms, 80ms}).GetRetransmissionTimeout(), 420ms);
}

TEST(RoundTripEstimatorTest, FirstSampleReplacesTheInitialTiming) {
  RoundTripEstimator estimator(kSlowestAccessPath);
  EXPECT_EQ(estimator.timing(), kSlowestAccessPath);
  estimator.AddSample(8ms);
  EXPECT_EQ(estimator.timing(), (PathTiming{8ms, 2ms}));
}

TEST(RoundTripEstimatorTest, FollowsARisingRoundTripAndKeepsTheMinimum) {
  RoundTripEstimator estimator(kSlowestBackbonePath);
  estimator.AddSample(20ms);
  estimator.AddSample(85ms);
  EXPECT_GE(estimator.timing().GetMaxRoundTrip(), 85ms);
  for (int i = 0; i < 60; ++i) estimator.AddSample(85ms);
  EXPECT_NEAR(ToSeconds(estimator.timing().GetMaxRoundTrip()), 0.085, 0.001);
  EXPECT_EQ(estimator.min_round_trip(), 20ms);
}

}  // namespace
}  // namespace wavelength
