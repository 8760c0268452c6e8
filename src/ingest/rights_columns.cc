#include "ingest/rights_columns.h"

#include <array>
#include <boost/algorithm/string.hpp>
#include <regex>

namespace wavelength {
namespace {

// std::regex recurses for each character.
constexpr size_t kMaxMatchedLength = 256;

template <typename T>
Status AddOption(std::string_view column, const std::optional<T>& option, std::optional<T>& field) {
  if (!option) return {};
  if (field && *field != *option) {
    return MakeInvalidArgument("the column {} differs from the option --{}; state only one", column,
                               boost::replace_all_copy(std::string(column), "_", "-"));
  }
  field = option;
  return {};
}

}  // namespace

std::span<const TableColumn> GetRightsColumns() {
  static const std::array<TableColumn, 3> kColumns{
      {{"available_from", false}, {"available_until", false}, {"territories", false}}};
  return kColumns;
}

Status ParseRightsField(std::string_view column, std::string_view text, RightsChange& change) {
  if (column == "territories") {
    WL_ASSIGN_OR_RETURN(change.territories, ParseTerritoryNames(text));
    return {};
  }
  WL_ASSIGN_OR_RETURN(const std::optional<Duration> bound, ParseWindowBound(text));
  (column == "available_from" ? change.available_from : change.available_until).emplace(bound);
  return {};
}

Result<RightsChange> ParseRightsCells(const TableRow& row) {
  RightsChange change;
  for (const TableColumn& column : GetRightsColumns()) {
    if (row.GetText(column.name).empty()) continue;
    const Status status = ParseRightsField(column.name, row.GetText(column.name), change);
    if (status) continue;
    return status.error().WithContext(
        fmt::format("line {}, column \"{}\"", row.line_number(), column.name));
  }
  return change;
}

Status AddRightsOptions(const RightsChange& options, RightsChange& change) {
  WL_RETURN_IF_ERROR(AddOption("available_from", options.available_from, change.available_from));
  WL_RETURN_IF_ERROR(AddOption("available_until", options.available_until, change.available_until));
  return AddOption("territories", options.territories, change.territories);
}

bool ResemblesRightsColumn(std::string_view name) {
  // These occur anywhere in the name. The last line is French, German, Italian and Spanish.
  static const std::regex kStem(
      "avail|embargo|terr?itor|licen[cs]|rights|geo(?!rg|met)|expir|window|blackout|entitle|"
      "restrict|sunrise|sunset|unpublish|takedown|visib|allowed|blocked|countries|regions|markets|"
      "until|"
      "disponib|droits|lizenz|rechte|verf.?gbar|diritti|derechos");
  // These are the whole name: a bound of a period, a state of publication, or an area.
  static const std::regex kWholeName(
      "(valid|active|live|online|offline|show|play|display|release|publication|publish(ed|ing)?|"
      "vod|not)?(from|to|till|starts?|begins?|ends?|before|after)(at|on)?(date|time|utc)*|"
      "(publish(ed|ing)?|publication|release|golive|live|online|offline|remov(e|al))"
      "(at|on|date|time|utc)+|"
      "date(from|to|start|end)|publish(ed)?|public|private|hidden|draft|"
      "(country|region|market)(codes?|list)?");
  std::string text = NormalizeColumnName(name.substr(0, kMaxMatchedLength));
  boost::erase_all(text, "copyright");  // A credit line, and no restriction.
  return std::regex_search(text, kStem) || std::regex_match(text, kWholeName);
}

}  // namespace wavelength
