#pragma once

#include <boost/json/object.hpp>

#include "base/toml_value.h"
#include "testbed/summary/viewer_history.h"

namespace wavelength {

// Returns the keys `plays`, `play_phases`, `plays_by_region`, `slowest_load_processes`,
// `slowest_relays`, `late_load_processes` and `timeline` of report.json; see docs/testbed.md.
// They cover the viewers whose first request is within `interval`. The histories end at `end_time`.
boost::json::object SummarizePlays(std::span<const ViewerHistory> histories,
                                   ValueInterval<Duration> interval, Duration end_time);

}  // namespace wavelength
