#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// Reads tables as users and spreadsheets save them: UTF-8 with or without a BOM; any line ending;
// comma, semicolon, tab or "|" as the delimiter; title lines above the header; columns in any
// order; unknown columns; empty rows and "#" comment lines.
namespace wavelength {

// A header cell matches a name or alias if their letters and digits are equal, ignoring case.
struct TableColumn {
  std::string_view name;
  bool is_required = true;
  std::vector<std::string_view> aliases;
};

// The ASCII letters and digits of `name`, in lower case.
std::string NormalizeColumnName(std::string_view name);

// What the header says about a table's rows.
struct TableLayout {
  char delimiter = ',';
  std::span<const TableColumn> columns;
  std::vector<std::optional<size_t>> field_indexes;  // One for each of `columns`.
  size_t field_count = 0;
};

// One data row; valid only during the visitor's call. `column` is the name of a TableColumn.
// Each error names the line, the column and the value.
class TableRow {
 public:
  TableRow(const TableLayout& layout, size_t line_number, std::span<const std::string> fields)
      : layout_(layout), line_number_(line_number), fields_(fields) {}

  size_t line_number() const { return line_number_; }

  // Whether the header contains `column`.
  bool HasColumn(std::string_view column) const { return FindFieldIndex(column).has_value(); }

  // The cell without surrounding white space; empty if the row or the table lacks it.
  std::string_view GetText(std::string_view column) const;

  // These refuse an empty cell. Numbers may have a decimal comma or digit grouping where that is
  // unambiguous. Booleans are 1/0, true/false or yes/no, in any letter case.
  Result<double> GetNumber(std::string_view column) const;
  Result<int64_t> GetInteger(std::string_view column) const;
  Result<bool> GetBoolean(std::string_view column) const;

  // Returns the error `line 7, column "action": "jump" PROBLEM`.
  Error MakeCellError(std::string_view column, std::string_view problem) const;

 private:
  std::optional<size_t> FindFieldIndex(std::string_view column) const;

  const TableLayout& layout_;
  size_t line_number_;
  std::span<const std::string> fields_;
};

struct TableOptions {
  // The error of a malformed row or of the visitor ends the table, unless this returns a success.
  std::function<Status(const Status&)> handle_row_error = std::identity();
  // Whether a cell's text occurs only in rows. A quoted cell that spans such a row is an error.
  std::function<bool(const std::string&)> identifies_row;
  // Called before the first row with each header cell that names no column. An error ends the
  // table.
  std::function<Status(const std::string&)> handle_unknown_column;
};

// Calls `visit_row` for each data row. The header is the first line that names every required
// column; at least one column must be required.
Status ReadTable(std::string_view text, std::span<const TableColumn> columns,
                 const std::function<Status(const TableRow&)>& visit_row,
                 const TableOptions& options = {});

// Whether ReadTable would find a header in `text`.
bool HasTableHeader(std::string_view text, std::span<const TableColumn> columns);

// Returns `text` without its UTF-8 byte order mark, if any.
std::string_view RemoveByteOrderMark(std::string_view text);

}  // namespace wavelength
