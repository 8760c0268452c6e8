#pragma once

#include <algorithm>
#include <filesystem>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/units.h"

// Conversions between TOML values and the field types that TomlMapper supports.
namespace wavelength {

// std::monostate stands for an empty field, or for a TOML type that no field accepts.
struct TomlValue {
  std::variant<std::monostate, bool, int64_t, double, std::string, std::vector<TomlValue>> content;
};

// Inclusive bounds of a number, of a Duration in seconds, of Bytes, or of a Rate in bits per
// second.
struct NumericRange {
  double min = 0;
  double max = 0x1p63;
};

// A field written as [low, high], or as one value for both.
template <typename T>
struct ValueInterval {
  T low{};
  T high{};
};

struct TomlDecodeContext {
  NumericRange range;
  const std::filesystem::path& base_directory;
};

// Returns the index of `name` in `names`, ignoring letter case. The error lists `names`.
Result<size_t> FindNameIndex(std::string_view name, const std::vector<std::string_view>& names);

// An error says what was expected; the caller adds the key and the value.
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, bool& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, int64_t& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, double& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, Duration& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, Bytes& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, Rate& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context,
                       std::string& field);
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context,
                       std::filesystem::path& field);

template <std::integral T>
Status DecodeTomlValue(const TomlValue& value, TomlDecodeContext context, T& field) {
  context.range.max =
      std::min(context.range.max, static_cast<double>(std::numeric_limits<T>::max()));
  int64_t number = 0;
  WL_RETURN_IF_ERROR(DecodeTomlValue(value, context, number));
  field = static_cast<T>(number);
  return {};
}

template <typename T>
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context,
                       std::vector<T>& field) {
  const auto* elements = std::get_if<std::vector<TomlValue>>(&value.content);
  field.clear();
  if (elements == nullptr) return DecodeTomlValue(value, context, field.emplace_back());
  for (const TomlValue& element : *elements) {
    WL_RETURN_IF_ERROR(DecodeTomlValue(element, context, field.emplace_back()));
  }
  return {};
}

template <typename T>
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context,
                       ValueInterval<T>& field) {
  std::vector<T> bounds;
  WL_RETURN_IF_ERROR(DecodeTomlValue(value, context, bounds));
  if (bounds.empty() || bounds.size() > 2 || bounds.front() > bounds.back()) {
    return MakeInvalidArgument("expected [low, high] with low <= high");
  }
  field = {bounds.front(), bounds.back()};
  return {};
}

template <typename T>
Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context,
                       std::optional<T>& field) {
  return DecodeTomlValue(value, context, field.emplace());
}

TomlValue EncodeTomlValue(bool field);
TomlValue EncodeTomlValue(double field);
TomlValue EncodeTomlValue(Duration field);
TomlValue EncodeTomlValue(Bytes field);
TomlValue EncodeTomlValue(Rate field);
TomlValue EncodeTomlValue(const std::string& field);

TomlValue EncodeTomlValue(std::integral auto field) { return {static_cast<int64_t>(field)}; }

template <typename T>
TomlValue EncodeTomlValue(const std::vector<T>& field) {
  if (field.empty()) return {};
  std::vector<TomlValue> elements;
  elements.reserve(field.size());
  for (const T& element : field) elements.push_back(EncodeTomlValue(element));
  return {std::move(elements)};
}

template <typename T>
TomlValue EncodeTomlValue(const ValueInterval<T>& field) {
  return EncodeTomlValue(std::vector<T>{field.low, field.high});
}

template <typename T>
TomlValue EncodeTomlValue(const std::optional<T>& field) {
  return field ? EncodeTomlValue(*field) : TomlValue{};
}

}  // namespace wavelength
