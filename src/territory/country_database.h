#pragma once

#include <filesystem>
#include <map>

#include "base/address_set.h"

namespace wavelength {

using RangesByCountry = std::map<std::string, std::vector<AddressRange>>;

// The networks of a MaxMind database by their country.iso_code. It reads all of them, so damage
// appears now and not at a viewer's request, and the file may change afterwards.
Result<RangesByCountry> ReadCountryDatabase(const std::filesystem::path& path);

}  // namespace wavelength
