#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Reads typed fields of a JSON object. A getter returns nothing if its field is absent, null or
// invalid; status() holds the first error, which names the field and its value.
class JsonReader {
 public:
  explicit JsonReader(std::string_view text);

  void RequireFields(std::initializer_list<std::string_view> names);
  void RejectOtherFields(std::initializer_list<std::string_view> names);

  // Also accepts an integer, since identifiers are often numeric.
  std::optional<std::string> GetString(std::string_view name, size_t max_length = 256);
  std::optional<bool> GetBool(std::string_view name);
  std::optional<int64_t> GetInteger(std::string_view name, int64_t min, int64_t max);
  // A non-negative number of `unit`.
  std::optional<Duration> GetDuration(std::string_view name, Duration unit = 1s);

  const Status& status() const { return status_; }

 private:
  const boost::json::value* FindField(std::string_view name) const;
  std::nullopt_t RejectField(std::string_view name, std::string_view expectation);

  boost::json::object object_;
  Status status_;
};

}  // namespace wavelength
