#pragma once

#include <boost/json/array.hpp>

#include "base/toml_value.h"
#include "testbed/summary/viewer_history.h"

namespace wavelength {

// Divides `interval` into at most 30 steps of whole seconds, and returns a row for each: the
// viewers at its end, and the events and latencies that ended within it.
boost::json::array BuildTimeline(std::span<const ViewerHistory> histories,
                                 ValueInterval<Duration> interval);

}  // namespace wavelength
