#include "catalog/title_rights.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <regex>

#include "base/quoted_text.h"
#include "base/valid_name.h"

namespace wavelength {
namespace {

namespace chrono = std::chrono;

// std::regex recurses for each character.
constexpr size_t kMaxTimeLength = 64;

enum TimeField {
  kYear = 1,
  kMonth,
  kDay,
  kHour,
  kMinute,
  kSecond,
  kFraction,
  kOffset,
  kOffsetSign,
  kOffsetHours,
  kOffsetMinutes,
};

}  // namespace

std::optional<std::string_view> TitleRights::MatchTerritory(
    std::span<const std::string> viewer_territories) const {
  if (territories.empty()) return "";
  const auto match = std::ranges::find_first_of(viewer_territories, territories);
  if (match == viewer_territories.end()) return std::nullopt;
  return *match;
}

TitleRights RightsChange::ApplyTo(TitleRights rights) const {
  if (available_from) rights.available_from = *available_from;
  if (available_until) rights.available_until = *available_until;
  if (territories) rights.territories = *territories;
  return rights;
}

Status ValidateWindow(const TitleRights& rights) {
  if (!rights.available_from || !rights.HasExpired(*rights.available_from)) return {};
  return MakeInvalidArgument("available_until, {}, is not after available_from, {}",
                             FormatWindowBound(rights.available_until.value()),
                             FormatWindowBound(*rights.available_from));
}

Result<std::optional<Duration>> ParseWindowBound(std::string_view text) {
  static const std::regex kTime(
      R"((\d{4})-?(\d\d)-?(\d\d)(?:[T ](\d\d):?(\d\d)(?::?(\d\d)(?:[.,](\d+))?)?)"
      R"( ?(Z|UTC|([+-])(\d\d)(?::?(\d\d))?)?)?)",
      std::regex::icase);
  const std::string trimmed(boost::trim_copy(text));
  if (boost::iequals(trimmed, "none")) return std::nullopt;
  std::smatch fields;
  if (trimmed.size() > kMaxTimeLength || !std::regex_match(trimmed, fields, kTime)) {
    return MakeInvalidArgument(
        "{} is neither an ISO 8601 time like 2030-01-31T20:15:00+01:00 nor \"none\"",
        QuoteText(text));
  }
  if (!fields[kOffset].matched) {
    return MakeInvalidArgument(
        "{} has no UTC offset; write the time of day and its offset, like "
        "2030-01-31T20:15:00+01:00 or 2030-01-31T19:15:00Z",
        QuoteText(text));
  }
  const auto get_number = [&](TimeField field) {
    return fields[field].matched ? std::stoi(fields[field]) : 0;
  };
  const auto date = chrono::year(get_number(kYear)) / get_number(kMonth) / get_number(kDay);
  const Duration fraction = std::stoi((fields.str(kFraction) + "000000").substr(0, 6)) * 1us;
  const Duration time_of_day =
      get_number(kHour) * 1h + get_number(kMinute) * 1min + get_number(kSecond) * 1s + fraction;
  const Duration offset = get_number(kOffsetHours) * 1h + get_number(kOffsetMinutes) * 1min;
  // 24:00 is the end of the day. No time zone is more than 14 hours from UTC.
  if (!date.ok() || time_of_day > 24h || offset > 14h ||
      std::max({get_number(kMinute), get_number(kSecond), get_number(kOffsetMinutes)}) > 59) {
    return MakeInvalidArgument("{} has a date, time or offset that does not exist",
                               QuoteText(text));
  }
  return chrono::sys_days(date).time_since_epoch() + time_of_day -
         (fields[kOffsetSign] == "-" ? -offset : offset);
}

std::string FormatWindowBound(Duration unix_time) {
  const auto seconds = chrono::floor<chrono::seconds>(unix_time);
  const Duration fraction = unix_time - seconds;
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}{}Z", fmt::gmtime(seconds.count()),
                     fraction == 0s ? "" : fmt::format(".{:06}", fraction.count()));
}

Result<std::vector<std::string>> ParseTerritoryNames(std::string_view text) {
  std::vector<std::string> names;
  boost::split(names, text, boost::is_any_of(",;| \t\r\n"));
  std::erase(names, "");
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  const auto is_all = [](const std::string& name) { return boost::iequals(name, "all"); };
  if (names.size() == 1 && is_all(names[0])) return std::vector<std::string>();
  if (!names.empty() && std::ranges::all_of(names, IsValidName) &&
      std::ranges::none_of(names, is_all)) {
    return names;
  }
  return MakeInvalidArgument("{} is neither a list of territory names nor \"all\"",
                             QuoteText(text));
}

}  // namespace wavelength
