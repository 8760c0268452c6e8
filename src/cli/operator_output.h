#pragma once

#include <algorithm>
#include <string>

#include "protocol/json_text.h"

namespace wavelength {

// A JSON value for a terminal. A string is quoted and escaped unless it is one plain word, so that
// a viewer's text cannot carry control characters or pose as another field.
inline std::string FormatForTerminal(const boost::json::value& value) {
  const auto* text = value.if_string();
  const auto is_plain = [](unsigned char byte) { return byte > ' ' && byte != '"'; };
  return text && !text->empty() && std::ranges::all_of(*text, is_plain) ? std::string(*text)
                                                                        : FormatJson(value);
}

}  // namespace wavelength
