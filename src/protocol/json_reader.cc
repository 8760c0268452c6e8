#include "protocol/json_reader.h"

#include <algorithm>

#include "base/quoted_text.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

constexpr Duration kMaxDuration = std::chrono::days(365);

}  // namespace

JsonReader::JsonReader(std::string_view text) {
  Result<boost::json::value> value = ParseJson(text);
  if (!value) {
    status_ = value.error();
  } else if (!value->is_object()) {
    status_ = MakeInvalidArgument("the body must be a JSON object");
  } else {
    object_ = std::move(value->get_object());
  }
}

void JsonReader::RequireFields(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (status_ && !FindField(name)) status_ = MakeInvalidArgument("{} is required", name);
  }
}

void JsonReader::RejectOtherFields(std::initializer_list<std::string_view> names) {
  for (const auto& field : object_) {
    const std::string_view name = field.key();
    if (status_ && std::ranges::find(names, name) == names.end()) {
      status_ = MakeInvalidArgument("unknown field {}; the fields are {}", QuoteText(name),
                                    fmt::join(names, ", "));
    }
  }
}

std::optional<std::string> JsonReader::GetString(std::string_view name, size_t max_length) {
  const boost::json::value* value = FindField(name);
  if (!value) return std::nullopt;
  if (value->is_int64()) return std::to_string(value->get_int64());
  if (!value->is_string() || value->get_string().size() > max_length) {
    return RejectField(name, fmt::format("a string of at most {} bytes", max_length));
  }
  return std::string(value->get_string());
}

std::optional<bool> JsonReader::GetBool(std::string_view name) {
  const boost::json::value* value = FindField(name);
  if (!value) return std::nullopt;
  if (!value->is_bool()) return RejectField(name, "true or false");
  return value->get_bool();
}

std::optional<int64_t> JsonReader::GetInteger(std::string_view name, int64_t min, int64_t max) {
  const boost::json::value* value = FindField(name);
  if (!value) return std::nullopt;
  boost::json::error_code error;
  const auto number = value->to_number<int64_t>(error);
  if (error || number < min || number > max) {
    return RejectField(name, fmt::format("an integer from {} to {}", min, max));
  }
  return number;
}

std::optional<Duration> JsonReader::GetDuration(std::string_view name, Duration unit) {
  const boost::json::value* value = FindField(name);
  if (!value) return std::nullopt;
  boost::json::error_code error;
  const double seconds = value->to_number<double>(error) * ToSeconds(unit);
  if (error || !(seconds >= 0 && seconds <= ToSeconds(kMaxDuration))) {
    return RejectField(name, fmt::format("a number from 0 to {}", kMaxDuration / unit));
  }
  return FromSeconds(seconds);
}

const boost::json::value* JsonReader::FindField(std::string_view name) const {
  const boost::json::value* value = object_.if_contains(name);
  return value && !value->is_null() ? value : nullptr;
}

std::nullopt_t JsonReader::RejectField(std::string_view name, std::string_view expectation) {
  if (status_) {
    status_ = MakeInvalidArgument("{} must be {}, not {:.80}", name, expectation,
                                  FormatJson(*FindField(name)));
  }
  return std::nullopt;
}

}  // namespace wavelength
