#include "protocol/json_text.h"

#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serializer.hpp>
#include <boost/locale/utf.hpp>
#include <cmath>

namespace wavelength {
namespace {

// The code points besides C0 that control a terminal or reorder a line.
bool IsControlCharacter(char32_t code) {
  return (code >= 0x7f && code <= 0x9f) || code == 0x61c || code == 0x200e || code == 0x200f ||
         (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
}

void EscapeControlCharacters(std::string& text, size_t offset) {
  while (offset < text.size()) {
    auto end = text.begin() + static_cast<ptrdiff_t>(offset);
    const char32_t code = boost::locale::utf::utf_traits<char>::decode(end, text.end());
    const size_t size = end - text.begin() - offset;
    if (IsControlCharacter(code)) {
      text.replace(offset, size, fmt::format("\\u{:04x}", static_cast<uint32_t>(code)));
    }
    ++offset;
  }
}

template <typename Scalar>
void AppendScalar(Scalar scalar, std::string& text) {
  boost::json::serializer serializer;
  serializer.reset(scalar);
  std::array<char, 256> buffer;
  const size_t offset = text.size();
  while (!serializer.done()) text += serializer.read(buffer.data(), buffer.size());
  EscapeControlCharacters(text, offset);
}

// Replaces the comma after the last element, if there is one, by `bracket`.
void CloseList(char bracket, std::string& text) {
  if (text.back() == ',') text.pop_back();
  text += bracket;
}

void AppendValue(const boost::json::value& value, std::string& text) {
  if (const auto* object = value.if_object()) {
    text += '{';
    for (const auto& field : *object) {
      AppendScalar(field.key(), text);
      text += ':';
      AppendValue(field.value(), text);
      text += ',';
    }
    CloseList('}', text);
  } else if (const auto* array = value.if_array()) {
    text += '[';
    for (const auto& element : *array) {
      AppendValue(element, text);
      text += ',';
    }
    CloseList(']', text);
  } else if (const double* number = value.if_double()) {
    text += std::isfinite(*number) ? fmt::to_string(*number) : "null";
  } else {
    AppendScalar(&value, text);
  }
}

}  // namespace

Result<boost::json::value> ParseJson(std::string_view text) {
  boost::json::error_code error;
  boost::json::value value = boost::json::parse(text, error);
  if (error) return MakeInvalidArgument("invalid JSON: {}", error.message());
  return value;
}

std::string FormatJson(const boost::json::value& value) {
  std::string text;
  AppendValue(value, text);
  return text;
}

}  // namespace wavelength
