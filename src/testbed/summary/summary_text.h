#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <span>
#include <string>

namespace wavelength {

// `rows` is not empty, and its objects have the same keys. Only strings in the first
// `name_column_count` columns are aligned to the left.
std::string FormatTable(std::span<const boost::json::value> rows,
                        size_t name_column_count = SIZE_MAX);

// Formats the results of SummarizePlays and SummarizeHosts among the keys of `report` as aligned
// tables. Of `usage_by_host`, only the least idle hosts are listed.
std::string FormatSummaryTables(const boost::json::object& report);

}  // namespace wavelength
