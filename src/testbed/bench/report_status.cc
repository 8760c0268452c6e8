#include "testbed/bench/report_status.h"

namespace wavelength {
namespace {

constexpr double kMaxMeasuredOvercommitSeconds = 2;

}  // namespace

Status GetReportStatus(const boost::json::object& report) {
  const auto violation_count = report.at("violation_count").to_number<int64_t>();
  const auto crash_count = report.at("crash_count").to_number<int64_t>();
  if (violation_count > 0 || crash_count > 0) {
    return MakeError(ErrorCode::kConflict, "{} promise violations and {} node crashes",
                     violation_count, crash_count);
  }
  const auto overcommit_s = report.at("max_measured_overcommit_s").to_number<double>();
  if (overcommit_s > kMaxMeasuredOvercommitSeconds) {
    return MakeError(ErrorCode::kConflict,
                     "max_measured_overcommit_s is {:.3f}; expected at most {}. A link's "
                     "reservations exceeded its measured rate, as they can if nodes lack CPU time",
                     overcommit_s, kMaxMeasuredOvercommitSeconds);
  }
  return {};
}

}  // namespace wavelength
