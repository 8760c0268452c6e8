#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace wavelength {

Result<boost::json::value> ParseJson(std::string_view text);

// Like boost::json::serialize, but writes 12.5 instead of 1.25E1, and null for an infinity or NaN.
std::string FormatJson(const boost::json::value& value);

}  // namespace wavelength
