#include "ingest/release_date.h"

#include <regex>

namespace wavelength {

bool IsPastReleaseDate(std::string_view text, std::chrono::year_month_day today) {
  constexpr size_t kMaxLength = 64;  // std::regex recurses for each character.
  static const std::regex kYearFirst(R"(^(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?!\d))");
  static const std::regex kCompact(R"(^(\d{4})(\d\d)(\d\d)(?!\d))");
  static const std::regex kYearLast(R"(^(\d\d?)[-/. ]+(\d\d?)[-/. ]+(\d{4})\b)");
  static const std::regex kYear(R"(\b\d{4}\b)");
  if (text.find_first_of("0123456789") == text.npos) return true;
  const std::string date(text.substr(0, kMaxLength));
  std::smatch match;
  const auto make_date = [&](int year_group, int month_group, int day_group) {
    return std::chrono::year(std::stoi(match[year_group])) / std::stoi(match[month_group]) /
           std::stoi(match[day_group]);
  };
  const auto are_past = [&](std::chrono::year_month_day first, std::chrono::year_month_day second) {
    return (first.ok() || second.ok()) && (!first.ok() || first < today) &&
           (!second.ok() || second < today);
  };
  if (std::regex_search(date, match, kYearFirst) || std::regex_search(date, match, kCompact))
    return make_date(1, 2, 3) < today;
  if (std::regex_search(date, match, kYearLast))
    return are_past(make_date(3, 1, 2), make_date(3, 2, 1));
  if (!std::regex_search(date, match, kYear)) return false;
  const std::chrono::year year(std::stoi(match[0]));
  return year < today.year() || (year == today.year() && match[0] == date);
}

}  // namespace wavelength
