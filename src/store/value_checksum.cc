#include "store/value_checksum.h"

#include <xxhash.h>

#include <optional>

namespace wavelength {
namespace {

// The tag of field 2047, its size of 16 bytes, and a signature.
constexpr std::string_view kPrefix = "\xfa\x7f\x10WLCHECK1";
constexpr size_t kFieldSize = kPrefix.size() + sizeof(XXH64_canonical_t);

std::string FormatField(std::string_view key, std::string_view message) {
  XXH64_canonical_t hash;
  XXH64_canonicalFromHash(&hash, XXH3_64bits_withSeed(message.data(), message.size(),
                                                      XXH3_64bits(key.data(), key.size())));
  return std::string(kPrefix).append(std::begin(hash.digest), std::end(hash.digest));
}

// Absent if `value` has no checksum.
std::optional<size_t> FindMessageSize(std::string_view value) {
  if (value.size() < kFieldSize || !value.substr(value.size() - kFieldSize).starts_with(kPrefix))
    return std::nullopt;
  return value.size() - kFieldSize;
}

}  // namespace

std::string AppendChecksum(std::string_view key, std::string message) {
  message += FormatField(key, message);
  return message;
}

bool HasChecksum(std::string_view value) { return FindMessageSize(value).has_value(); }

bool MatchesChecksum(std::string_view key, std::string_view value) {
  const std::optional<size_t> size = FindMessageSize(value);
  return !size || value.substr(*size) == FormatField(key, value.substr(0, *size));
}

void RemoveChecksum(std::string& value) {
  value.resize(FindMessageSize(value).value_or(value.size()));
}

}  // namespace wavelength
