#pragma once

#include <optional>
#include <string>

#include "base/units.h"

// The times of the audit record's queries and events, as Unix times.
namespace wavelength {

// Accepts Unix seconds, or RFC 3339 with any offset.
std::optional<Duration> ParseUnixTime(const std::string& text);

// As "2030-01-31T20:15:00.000000Z".
std::string FormatUnixTime(Duration time);

}  // namespace wavelength
