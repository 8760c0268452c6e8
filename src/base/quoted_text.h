#pragma once

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>
#include <string>
#include <string_view>

namespace wavelength {

inline std::string RemoveInvalidUtf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.begin(), text.end());
}

// Quotes and escapes the start of a user's text for an error message. Use this instead of "{:?}",
// with which fmt 9 aborts on truncated UTF-8.
inline std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxLength = 80;
  return fmt::format("{:?}", RemoveInvalidUtf8(text.substr(0, kMaxLength)));
}

}  // namespace wavelength
