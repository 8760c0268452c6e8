#include "testbed/summary/summary_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/array.hpp>
#include <span>
#include <vector>

#include "protocol/json_text.h"

namespace wavelength {
namespace {

constexpr size_t kMaxHostRowCount = 10;

std::string FormatCell(const boost::json::value& value) {
  if (value.is_null()) return "never";
  return value.is_string() ? std::string(value.get_string()) : FormatJson(value);
}

}  // namespace

std::string FormatTable(std::span<const boost::json::value> rows, size_t name_column_count) {
  std::vector<std::string> lines(rows.size() + 1, " ");
  size_t column_index = 0;
  for (const auto& column : rows.front().as_object()) {
    std::vector<std::string> cells{std::string(column.key())};
    for (const boost::json::value& row : rows) cells.push_back(FormatCell(row.at(column.key())));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    const bool is_name = column_index++ < name_column_count && column.value().is_string();
    for (size_t index = 0; index < cells.size(); ++index) {
      lines[index] += is_name ? fmt::format(" {:<{}}", cells[index], width)
                              : fmt::format(" {:>{}}", cells[index], width);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

std::string FormatSummaryTables(const boost::json::object& report) {
  std::string text;
  for (const std::string_view key :
       {"timeline", "plays", "play_phases", "plays_by_region", "slowest_load_processes",
        "slowest_relays", "late_load_processes", "usage_by_thread", "traffic_by_role",
        "usage_by_host_roles", "usage_by_host"}) {
    const boost::json::value* table = report.if_contains(key);
    if (table == nullptr) continue;
    std::span<const boost::json::value> rows(table, 1);
    if (table->is_array()) rows = {table->get_array().data(), table->get_array().size()};
    if (key == "usage_by_host") rows = rows.first(std::min(rows.size(), kMaxHostRowCount));
    if (!rows.empty()) text += fmt::format("{}\n{}", key, FormatTable(rows));
  }
  return text;
}

}  // namespace wavelength
