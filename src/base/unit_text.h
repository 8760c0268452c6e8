#pragma once

#include <iosfwd>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Parses "4 MiB", "512kb" or "1048576". Prefixes with "i" are binary, the others decimal; letter
// case is ignored.
Result<Bytes> ParseBytes(std::string_view text);

// Parses "2.5 Gb/s", "800 kbps", "10 Mbit/s" or a number of bits per second. Letter case is
// ignored, except that "MB/s" and its like are refused because they may mean bytes.
Result<Rate> ParseRate(std::string_view text);

// Four significant digits, for people: "4 MiB", "2.5 Gb/s".
std::string FormatBytes(Bytes size);
std::string FormatRate(Rate rate);

// Exact values, for test failures.
std::ostream& operator<<(std::ostream& stream, Bytes size);
std::ostream& operator<<(std::ostream& stream, Rate rate);

}  // namespace wavelength
