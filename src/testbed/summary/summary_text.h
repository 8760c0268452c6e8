#pragma once

#include <boost/json/object.hpp>
#include <string>

namespace wavelength {

// Formats the results of SummarizePlays and SummarizeHosts among the keys of `report` as aligned
// tables. Of `usage_by_host`, only the least idle hosts are listed.
std::string FormatSummaryTables(const boost::json::object& report);

}  // namespace wavelength
