#pragma once

#include <boost/json/object.hpp>

#include "base/result.h"

namespace wavelength {

// Returns an error if the contents of report.json show a violation, a crash, or reservations that
// exceeded a link's measured rate for longer than the bound of P3.
Status GetReportStatus(const boost::json::object& report);

}  // namespace wavelength
