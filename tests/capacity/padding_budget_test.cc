#include "capacity/padding_budget.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

constexpr Rate kLimit = 100_Mbps;

// Returns the granted rate, if peers request the whole link while the node sends `own_rate`.
Rate MeasureGrantedRate(Rate idle_rate, Rate own_rate) {
  PaddingBudget budget;
  budget.SetRates(kLimit, idle_rate);
  Bytes granted;
  for (Instant now(1h); now < Instant(1h + 10s); now += 5ms) {
    budget.AddOwnTraffic(own_rate * 5ms, now);
    granted += budget.GrantPadding(kLimit * 5ms, now);
  }
  return granted / 10s;
}

TEST(PaddingBudgetTest, GrantsTheIdleRateUpToNineTenthsOfTheLink) {
  EXPECT_NEAR(MeasureGrantedRate(kLimit, Rate()) / kLimit, 0.9, 0.01);
  EXPECT_NEAR(MeasureGrantedRate(40_Mbps, Rate()) / kLimit, 0.4, 0.01);
}

TEST(PaddingBudgetTest, OwnTrafficThatTheIdleRateOmitsReducesTheGrants) {
  EXPECT_NEAR(MeasureGrantedRate(kLimit, 70_Mbps) / kLimit, 0.2, 0.01);
}

}  // namespace
}  // namespace wavelength
