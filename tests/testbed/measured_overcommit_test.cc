#include "testbed/bench/report_status.h"
#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

class MeasuredOvercommitTest : public HistoryFixture {
 protected:
  // The result of `bench` if a link's reservations exceed its measured rate for `duration`.
  Status CheckOvercommitment(Duration duration) {
    LogCapacity(20s, kOrigin0, 9_Mbps).mutable_capacity()->mutable_egress()->set_measured_bps(1000);
    LogCapacity(20s + duration, kOrigin0, 9_Mbps);
    const HistoryReport report = CheckHistory(history);
    EXPECT_EQ(report.max_measured_overcommit, duration);
    boost::json::object json = ConvertReportToJson(report);
    json["crash_count"] = 0;
    return GetReportStatus(json);
  }
};

TEST_F(MeasuredOvercommitTest, ReservationsAboveTheMeasuredRateForFiveSecondsFailTheRun) {
  const Status status = CheckOvercommitment(5s);
  ASSERT_FALSE(status);
  EXPECT_EQ(
      status.error().message,
      "max_measured_overcommit_s is 5.000; expected at most 2. A link's reservations exceeded "
      "its measured rate, as they can if nodes lack CPU time");
}

TEST_F(MeasuredOvercommitTest, ReservationsAboveTheMeasuredRateForTwoSecondsPass) {
  EXPECT_TRUE(CheckOvercommitment(2s));
}

}  // namespace
}  // namespace wavelength
