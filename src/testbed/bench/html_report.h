#pragma once

#include <string>

#include "checker/report.h"

namespace wavelength {

// Returns a self-contained page with the charts of `report` and the figures of `json`, which is the
// contents of report.json.
std::string FormatHtmlReport(std::string_view title, const HistoryReport& report,
                             const boost::json::object& json);

}  // namespace wavelength
