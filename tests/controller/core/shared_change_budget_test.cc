// Viewers behind one address share a quota key.
#include <gtest/gtest.h>

#include "controller/core/calls/viewer_log_limiter.h"

namespace wavelength {
namespace {

constexpr uint64_t kQuotaKey = 7;
constexpr Instant kNow(1000s);

// Returns how many changes of stream `id` are permitted at once.
int UseBudget(ViewerLogLimiter& limiter, StreamId id) {
  int count = 0;
  for (; limiter.CanLogChange(kQuotaKey, id, kNow); ++count) {
    limiter.CountChange(kQuotaKey, id, kNow);
  }
  return count;
}

TEST(SharedChangeBudgetTest, AnAdmittedStreamCanChangeAfterOthersHaveUsedTheBudget) {
  ViewerLogLimiter limiter(16, 16_GiB);
  UseBudget(limiter, 1);
  EXPECT_FALSE(limiter.CanLogPlay(kQuotaKey, kNow));
  EXPECT_EQ(UseBudget(limiter, 2), ViewerLogLimiter::StreamBudget::kBurstSize);
  EXPECT_TRUE(limiter.CanLogPlay(kQuotaKey, kNow + ViewerLogLimiter::Budget::kRefillInterval));
}

TEST(SharedChangeBudgetTest, GrowsWithTheLimitOfStreams) {
  ViewerLogLimiter limiter(160, 16_GiB);
  EXPECT_GT(UseBudget(limiter, 1), 10 * ViewerLogLimiter::Budget::kBurstSize);
  EXPECT_TRUE(limiter.CanLogPlay(kQuotaKey, kNow + ViewerLogLimiter::Budget::kRefillInterval / 10));
}

}  // namespace
}  // namespace wavelength
