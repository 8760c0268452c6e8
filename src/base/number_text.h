#pragma once

#include <fmt/core.h>

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wavelength {

// Absent unless all of `text` is a number that fits `Number`. `options` are those of
// std::from_chars, such as a base.
template <typename Number>
std::optional<Number> ParseNumber(std::string_view text, auto... options) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, options...);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

// A stream ID, title version or checksum is written as this many hexadecimal digits.
inline constexpr size_t kHexWordLength = 16;

inline std::string FormatHexWord(uint64_t word) { return fmt::format("{:016x}", word); }

inline std::optional<uint64_t> ParseHexWord(std::string_view text) {
  return text.size() == kHexWordLength ? ParseNumber<uint64_t>(text, 16) : std::nullopt;
}

}  // namespace wavelength
