#pragma once

#include <string_view>

namespace wavelength {

// Whether a manifest column of this name may restrict when, where or to whom a title is shown.
// Letter case and punctuation do not matter.
bool ResemblesRightsColumn(std::string_view name);

}  // namespace wavelength
