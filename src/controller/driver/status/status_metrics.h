#pragma once

#include "controller/driver/status/shard_report.h"

namespace wavelength {

// One shard's report as gauges in Prometheus's text format; see docs/runbook.md.
std::string FormatStatusMetrics(const ShardReport& report);

}  // namespace wavelength
