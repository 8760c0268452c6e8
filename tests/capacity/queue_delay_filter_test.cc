#include "capacity/queue_delay_filter.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(QueueDelayFilterTest, SubtractsTheOffsetAndDriftOfTheClocks) {
  for (const Duration drift_per_second : {-200us, 200us}) {
    QueueDelayFilter filter;
    for (int second = 0; second < 600; ++second) {
      const Duration queue_delay = second % 5 * 10ms;
      const Duration clock_difference = -3h + drift_per_second * second + queue_delay;
      ASSERT_NEAR(ToSeconds(filter.AddSample(clock_difference, Instant(second * 1s))),
                  ToSeconds(queue_delay), 0.003)
          << second;
    }
  }
}

TEST(QueueDelayFilterTest, ALastingDelayBecomesTheBaseline) {
  QueueDelayFilter filter;
  filter.AddSample(10ms, Instant(0s));
  EXPECT_EQ(filter.AddSample(75ms, Instant(1s)), 65ms);
  EXPECT_EQ(filter.AddSample(75ms, Instant(1s) + QueueDelayFilter::kBaselineWindow), 0ms);
}

}  // namespace
}  // namespace wavelength
