#pragma once

#include <string_view>

namespace wavelength {

// Whether the configuration permits `name` for a node, a region, a site or a link.
bool IsValidName(std::string_view name);

}  // namespace wavelength
