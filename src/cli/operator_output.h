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
  std::string json = FormatJson(value);
  const bool is_word = text && !text->empty() && std::ranges::all_of(*text, is_plain) &&
                       json.find("\\u") == std::string::npos;
  return is_word ? std::string(*text) : json;
}

}  // namespace wavelength
