#include "controller/driver/audit/token_refusal_limiter.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(TokenRefusalLimiterTest, CountsEveryRefusalInABoundedNumberOfEvents) {
  TokenRefusalLimiter limiter;
  for (int interval = 0; interval < 2; ++interval) {
    size_t event_count = 0;
    for (int index = 0; index < 10'000; ++index) {
      pb::TokenRefusalRecord refusal;
      refusal.set_token("viewer");
      refusal.set_address(std::to_string(index / 2));
      const bool has_event = limiter.AdmitRefusal(refusal);
      ASSERT_FALSE(has_event && index % 2 == 1);
      event_count += has_event;
    }
    EXPECT_EQ(event_count, TokenRefusalLimiter::kMaxEventCount);
    const auto summaries = limiter.TakeSummaries();
    ASSERT_EQ(summaries.size(), 1);
    EXPECT_EQ(event_count + summaries[0].count(), 10'000);
  }
  EXPECT_TRUE(limiter.TakeSummaries().empty());
}

}  // namespace
}  // namespace wavelength
