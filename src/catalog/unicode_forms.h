#pragma once

#include <string>
#include <string_view>

// Unicode's normalization forms. macOS stores file names in NFD, and keyboards and other systems
// produce NFC. Bytes that are not UTF-8 are preserved.
namespace wavelength {

std::string NormalizeToNfc(std::string_view text);
std::string NormalizeToNfd(std::string_view text);

// ASCII text is equal in all forms.
bool IsAscii(std::string_view text);

}  // namespace wavelength
