#pragma once

#include <chrono>
#include <string_view>

namespace wavelength {

// Whether every reading of a manifest's release date is before `today`, so that it describes the
// title and cannot mean an embargo. Also true for a year alone up to the present one, and for a
// text without digits.
bool IsPastReleaseDate(std::string_view text, std::chrono::year_month_day today);

}  // namespace wavelength
