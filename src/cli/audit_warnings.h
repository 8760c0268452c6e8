#pragma once

#include <boost/json/value.hpp>
#include <set>
#include <string>

namespace wavelength {

// Warns of the unreachable shards and the lost batches of a page of GET /v1/events. Prints each
// warning once; `warnings` holds those of the earlier calls.
void WarnOfMissingEvents(const boost::json::value& page, std::set<std::string>& warnings);

}  // namespace wavelength
