#include "base/toml_value.h"

#include <boost/algorithm/string/predicate.hpp>

#include "base/unit_text.h"

namespace wavelength {
namespace {

constexpr double kMaxSeconds = 1e9;

Status CheckRange(double number, NumericRange range, std::string_view unit = "") {
  if (number > range.max) return MakeInvalidArgument("must be at most {}{}", range.max, unit);
  if (number >= range.min) return {};
  return MakeInvalidArgument("must be at least {}{}", range.min, unit);
}

// Decodes text with a unit, or a plain integer.
template <typename T>
Status DecodeQuantity(const TomlValue& value, NumericRange range,
                      Result<T> (*parse)(std::string_view), std::string_view unit, T& field) {
  if (const auto* count = std::get_if<int64_t>(&value.content)) {
    field = T(*count);
  } else if (const auto* text = std::get_if<std::string>(&value.content)) {
    WL_ASSIGN_OR_RETURN(field, parse(*text));
  } else {
    return MakeInvalidArgument("expected an integer number of{} or a string with a unit", unit);
  }
  return CheckRange(static_cast<double>(field.count()), range, unit);
}

// Uses the short form `text` only if it is exact.
template <typename T>
TomlValue EncodeQuantity(T field, const std::string& text, Result<T> (*parse)(std::string_view)) {
  const Result<T> parsed = parse(text);
  return parsed && *parsed == field ? TomlValue{text} : TomlValue{field.count()};
}

}  // namespace

Result<size_t> FindNameIndex(std::string_view name, const std::vector<std::string_view>& names) {
  for (size_t index = 0; index < names.size(); ++index) {
    if (boost::iequals(name, names[index])) return index;
  }
  return MakeInvalidArgument("expected one of: {}", fmt::join(names, ", "));
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& /*context*/, bool& field) {
  const auto* flag = std::get_if<bool>(&value.content);
  if (flag == nullptr) return MakeInvalidArgument("expected true or false");
  field = *flag;
  return {};
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, int64_t& field) {
  const auto* number = std::get_if<int64_t>(&value.content);
  if (number == nullptr) return MakeInvalidArgument("expected an integer");
  field = *number;
  return CheckRange(static_cast<double>(field), context.range);
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, double& field) {
  if (const auto* integer = std::get_if<int64_t>(&value.content)) {
    field = static_cast<double>(*integer);
  } else if (const auto* number = std::get_if<double>(&value.content)) {
    field = *number;
  } else {
    return MakeInvalidArgument("expected a number");
  }
  return CheckRange(field, context.range);
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, Duration& field) {
  const NumericRange range{context.range.min, std::min(context.range.max, kMaxSeconds)};
  double seconds = 0;
  WL_RETURN_IF_ERROR(DecodeTomlValue(value, {range, context.base_directory}, seconds));
  field = FromSeconds(seconds);
  return {};
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, Bytes& field) {
  return DecodeQuantity(value, context.range, ParseBytes, " bytes", field);
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context, Rate& field) {
  return DecodeQuantity(value, context.range, ParseRate, " b/s", field);
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& /*context*/,
                       std::string& field) {
  const auto* text = std::get_if<std::string>(&value.content);
  if (text == nullptr || text->empty()) return MakeInvalidArgument("expected a non-empty string");
  field = *text;
  return {};
}

Status DecodeTomlValue(const TomlValue& value, const TomlDecodeContext& context,
                       std::filesystem::path& field) {
  std::string text;
  WL_RETURN_IF_ERROR(DecodeTomlValue(value, context, text));
  field = context.base_directory / text;
  return {};
}

TomlValue EncodeTomlValue(bool field) { return {field}; }

TomlValue EncodeTomlValue(double field) { return {field}; }

TomlValue EncodeTomlValue(Duration field) { return {ToSeconds(field)}; }

TomlValue EncodeTomlValue(Bytes field) {
  return EncodeQuantity(field, FormatBytes(field), ParseBytes);
}

TomlValue EncodeTomlValue(Rate field) {
  return EncodeQuantity(field, FormatRate(field), ParseRate);
}

TomlValue EncodeTomlValue(const std::string& field) {
  return field.empty() ? TomlValue{} : TomlValue{field};
}

}  // namespace wavelength
