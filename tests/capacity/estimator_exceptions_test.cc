// Shows known exceptions of docs/promises.md. Each test is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/capacity/model_link.h"

namespace wavelength {
namespace {

TEST(EstimatorExceptionTest, ASmallDropOfBothDirectionsIsDetectedWithin500Milliseconds) {
  const auto compute_limit = [](double capacity) {
    ModelLink link(1, 0.7);
    link.capacity = capacity;
    link.queue_delays = {capacity < 1 ? kMaxQueueDelay : 0ms, kMaxQueueDelay};
    link.RunFor(500ms);
    return link.GetLimit();
  };
  EXPECT_NEAR(compute_limit(1), 1, 0.01);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(compute_limit(0.9), 0.9, 0.01), "compute_limit");
}

TEST(EstimatorExceptionTest, ASmallDropOfASlowLinkWithUnevenCountersIsDetectedInOneSecond) {
  const auto compute_limit = [](Bytes max_counter_lag, Duration duration) {
    ModelLink link(1, 0.7, 40_Mbps);
    link.max_counter_lag = max_counter_lag;
    link.media_round_trip = 80ms;
    link.capacity = 0.92;
    link.RunFor(duration);
    return link.GetLimit();
  };
  EXPECT_LT(compute_limit(0_B, 1s), 0.93);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(compute_limit(64_KiB, 1s), 0.93), "compute_limit");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(compute_limit(128_KiB, 30s), 0.93), "compute_limit");
}

// The delays follow a trace of a relay whose links both dropped from 130 to 80 Mb/s.
TEST(EstimatorExceptionTest, ADropWhoseQueueLateAcknowledgementsKeepShortIsDetectedInOneSecond) {
  ModelLink link(1, 0.7, 130_Mbps);
  link.capacity = 0.6;
  link.max_counter_lag = 256_KiB;
  for (Duration time{}; time < 1s; time += 1ms) {
    link.queue_delays = {.forward = std::max<Duration>(time - 400ms, 0ms) / 15, .reverse = 75ms};
    link.RunFor(1ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(link.GetLimit(), 0.62), "GetLimit");
}

TEST(EstimatorExceptionTest, ABottleneckThatOnlyViewersCrossStopsAdmissions) {
  ModelLink link(0.7, 0.65);
  link.media_capacity = 0.4;
  link.RunFor(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(link.GetMeasured(), 0.42), "GetMeasured");
}

}  // namespace
}  // namespace wavelength
