#pragma once

#include <boost/json/object.hpp>

#include "testbed/control_plane/api_load.h"

namespace wavelength {

// Counts the first 1,000 calls that got `unknown_stream` by the cause of their stream's last audit
// event. A stop that the log has becomes "ok": a forwarding controller repeated it.
Result<boost::json::object> ResolveUnknownStreams(
    std::vector<CallSample>& samples,
    const std::function<Result<std::string>(StreamId)>& find_last_cause);

// Summarizes the calls of a run; docs/control-plane.md lists the keys.
boost::json::object SummarizeCalls(const Scenario& scenario, std::vector<CallSample> samples);

}  // namespace wavelength
