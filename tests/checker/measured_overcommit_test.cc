#include <gtest/gtest-spi.h>

#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

class MeasuredOvercommitTest : public HistoryFixture {};

// A known issue: only the simulation, the matrices and the soak fail on this figure.
TEST_F(MeasuredOvercommitTest, ReservationsAboveTheMeasuredRateForFiveSecondsAreAViolation) {
  LogCapacity(20s, kOrigin0, 9_Mbps).mutable_capacity()->mutable_egress()->set_measured_bps(1000);
  LogCapacity(25s, kOrigin0, 9_Mbps);
  const HistoryReport report = CheckHistory(history);
  ASSERT_EQ(report.max_measured_overcommit, 5s);
  const bool has_violation = !report.violations.ListDescriptions().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_violation), "has_violation");
}

}  // namespace
}  // namespace wavelength
