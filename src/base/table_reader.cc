#include "base/table_reader.h"

#include <csv.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "base/check.h"
#include "base/number_text.h"
#include "base/quoted_text.h"

namespace wavelength {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr size_t kMaxHeaderLineNumber = 100;
constexpr size_t kMaxNumberLength = 64;

// Removes the first line of `text` and returns it with its terminator: LF, CRLF or CR.
std::string_view TakeLine(std::string_view& text) {
  size_t length =
      std::ranges::find_if(text, [](char byte) { return byte == '\r' || byte == '\n'; }) -
      text.begin();
  length += text.substr(length).starts_with("\r\n") ? 2 : 1;
  const std::string_view line = text.substr(0, length);
  text.remove_prefix(line.size());
  return line;
}

// Splits lines into records with libcsv. A record spans lines if a quoted field does.
class RecordParser {
 public:
  explicit RecordParser(char delimiter, char quote = '"') {
    csv_init(&parser_, 0);
    csv_set_delim(&parser_, delimiter);
    csv_set_quote(&parser_, quote);
  }
  RecordParser(const RecordParser&) = delete;
  ~RecordParser() { csv_free(&parser_); }

  // Returns whether `line` completes a record, which fields() holds until the next call.
  bool ParseLine(std::string_view line) {
    if (std::exchange(is_complete_, false)) fields_.clear();
    line = line.substr(0, line.find_last_not_of("\r\n") + 1);
    csv_parse(&parser_, line.data(), line.size(), AddField, EndRecord, this);
    csv_parse(&parser_, "\n", 1, AddField, EndRecord, this);
    return is_complete_;
  }

  // Excludes trailing empty fields.
  const std::vector<std::string>& fields() const { return fields_; }

 private:
  static void AddField(void* data, size_t size, void* context) {
    std::string& field = static_cast<RecordParser*>(context)->fields_.emplace_back(
        std::string_view(static_cast<const char*>(data), size));
    constexpr std::string_view kNoBreakSpace = "\xC2\xA0";
    if (field.find(kNoBreakSpace) != std::string::npos)
      boost::replace_all(field, kNoBreakSpace, " ");
    boost::trim_if(field, [](unsigned char byte) { return byte <= ' '; });
  }

  static void EndRecord(int /*terminator*/, void* context) {
    auto& self = *static_cast<RecordParser*>(context);
    while (!self.fields_.empty() && self.fields_.back().empty()) self.fields_.pop_back();
    self.is_complete_ = true;
  }

  csv_parser parser_{};
  std::vector<std::string> fields_;
  bool is_complete_ = false;
};

// The length of the record at the start of `text`, with its line terminator. Absent unless each
// cell that starts with a quote ends with the next single one. libcsv instead continues such a cell
// through the following rows, or in its strict mode also refuses a quote within a plain cell.
std::optional<size_t> FindRecordLength(std::string_view text, char delimiter) {
  const std::string terminators{delimiter, '\r', '\n'};
  const auto skip_spaces = [&](size_t offset) {
    return std::min(text.find_first_not_of(delimiter == '\t' ? " " : " \t", offset), text.size());
  };
  for (size_t offset = 0;; ++offset) {
    offset = skip_spaces(offset);
    if (text.substr(offset).starts_with('"')) {
      while (text.substr(offset).starts_with('"')) {
        offset = text.find('"', offset + 1);
        if (offset++ == std::string_view::npos) return std::nullopt;
      }
      offset = skip_spaces(offset);
      if (offset < text.size() && terminators.find(text[offset]) == std::string::npos)
        return std::nullopt;
    }
    offset = std::min(text.find_first_of(terminators, offset), text.size());
    std::string_view rest = text.substr(offset);
    if (!rest.starts_with(delimiter)) return offset + TakeLine(rest).size();
  }
}

bool MatchesColumn(std::string_view field, const TableColumn& column) {
  const auto matches = [normalized = NormalizeColumnName(field)](std::string_view name) {
    return NormalizeColumnName(name) == normalized;
  };
  return matches(column.name) || std::ranges::any_of(column.aliases, matches);
}

// One line, interpreted as the header with one delimiter.
struct Header {
  TableLayout layout;
  size_t line_number = 0;
  std::vector<std::string> fields;
  size_t match_count = 0;
  std::vector<std::string_view> missing_columns;
  std::string_view duplicate_column;
};

Header MatchHeader(std::string_view line, char delimiter, std::span<const TableColumn> columns) {
  RecordParser parser(delimiter);
  parser.ParseLine(line);
  Header header{.layout = {delimiter, columns, {}, parser.fields().size()},
                .fields = parser.fields()};
  for (const TableColumn& column : columns) {
    std::optional<size_t>& field_index = header.layout.field_indexes.emplace_back();
    for (size_t index = 0; index < header.fields.size(); ++index) {
      if (!MatchesColumn(header.fields[index], column)) continue;
      if (field_index) header.duplicate_column = column.name;
      field_index = index;
      ++header.match_count;
    }
    if (!field_index && column.is_required) header.missing_columns.push_back(column.name);
  }
  return header;
}

// Removes the header and the lines above it from `text`.
Result<Header> TakeHeader(std::string_view& text, std::span<const TableColumn> columns) {
  Header best = MatchHeader("", ',', columns);
  for (size_t line_number = 1; line_number <= kMaxHeaderLineNumber; ++line_number) {
    const std::string_view line = TakeLine(text);
    for (const char delimiter : kDelimiters) {
      Header header = MatchHeader(line, delimiter, columns);
      header.line_number = line_number;
      if (std::pair(best.missing_columns.size(), header.match_count) >
          std::pair(header.missing_columns.size(), best.match_count)) {
        best = std::move(header);
      }
    }
    if (best.missing_columns.empty() || text.empty()) break;
  }
  if (best.match_count == 0) {
    return MakeInvalidArgument("no header line with the columns {}",
                               fmt::join(best.missing_columns, ", "));
  }
  if (!best.missing_columns.empty()) {
    return MakeInvalidArgument("line {}: the header has no column {}", best.line_number,
                               fmt::join(best.missing_columns, ", "));
  }
  return best;
}

// "#" starts a comment if white space follows it or the line has no delimiter, so that a row may
// begin with a cell such as "#1".
bool IsBlankOrComment(std::string_view line, char delimiter) {
  if (line.starts_with('#')) {
    return line.starts_with("# ") || line.find(delimiter) == std::string_view::npos;
  }
  return line.find_first_not_of(" \t\r\n\x1A") == std::string_view::npos;
}

std::optional<double> ParsePlainNumber(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  const std::optional<double> value = ParseNumber<double>(text);
  return value && std::isfinite(*value) ? value : std::nullopt;
}

// Parses a number with `decimal_mark`, in which the other mark, spaces or apostrophes group digits.
std::optional<double> ParseLocalizedNumber(std::string text, char decimal_mark) {
  static const std::regex kPattern(
      R"([-+]?(\d*|[1-9]\d{0,2}([, ']\d{3})+)(\.\d*)?([eE][-+]?\d+)?)");
  boost::replace_all(text, "\u202F", " ");
  if (decimal_mark == ',') {
    for (char& byte : text) {
      if (byte == ',' || byte == '.') byte = byte == ',' ? '.' : ',';
    }
  }
  if (const std::optional<double> value = ParsePlainNumber(text)) return value;
  if (text.size() > kMaxNumberLength || !std::regex_match(text, kPattern)) return std::nullopt;
  std::erase_if(text, boost::is_any_of(", '"));
  return ParsePlainNumber(text);
}

// The error is the `problem` of a cell error.
Result<double> ParseCellNumber(std::string_view text, char delimiter, bool is_integer) {
  const auto filter_value = [is_integer](std::optional<double> value) {
    const bool is_valid =
        value && (!is_integer || (*value == std::trunc(*value) && std::abs(*value) < 0x1p53));
    return is_valid ? value : std::nullopt;
  };
  // A locale whose spreadsheets delimit with semicolons writes a thousand as "1.000".
  const bool may_group_with_points =
      is_integer && delimiter == ';' && text.find('.') != std::string_view::npos;
  const std::optional<double> plain = may_group_with_points ? std::nullopt : ParsePlainNumber(text);
  const std::optional<double> with_point =
      filter_value(plain ? plain : ParseLocalizedNumber(std::string(text), '.'));
  const std::optional<double> with_comma =
      filter_value(plain ? plain : ParseLocalizedNumber(std::string(text), ','));
  if (!with_point && !with_comma) {
    return MakeInvalidArgument("is not {}", is_integer ? "an integer" : "a number");
  }
  if (!with_comma || with_point == with_comma) return *with_point;
  if (!with_point || (delimiter == ';' && !is_integer)) return *with_comma;
  if (delimiter == ',' && is_integer) return *with_point;
  return MakeInvalidArgument("may mean {} or {}; write one of those", *with_point, *with_comma);
}

}  // namespace

std::string NormalizeColumnName(std::string_view name) {
  std::string normalized;
  for (const unsigned char byte : name) {
    if (std::isalnum(byte)) normalized += static_cast<char>(std::tolower(byte));
  }
  return normalized;
}

std::optional<size_t> TableRow::FindFieldIndex(std::string_view column) const {
  const auto found = std::ranges::find(layout_.columns, column, &TableColumn::name);
  WL_CHECK(found != layout_.columns.end());
  return layout_.field_indexes[found - layout_.columns.begin()];
}

std::string_view TableRow::GetText(std::string_view column) const {
  const std::optional<size_t> index = FindFieldIndex(column);
  return index && *index < fields_.size() ? fields_[*index] : std::string_view();
}

Result<double> TableRow::GetNumber(std::string_view column) const {
  Result<double> value = ParseCellNumber(GetText(column), layout_.delimiter, false);
  if (!value) return MakeCellError(column, value.error().message);
  return value;
}

Result<int64_t> TableRow::GetInteger(std::string_view column) const {
  const Result<double> value = ParseCellNumber(GetText(column), layout_.delimiter, true);
  if (!value) return MakeCellError(column, value.error().message);
  return static_cast<int64_t>(*value);
}

Result<bool> TableRow::GetBoolean(std::string_view column) const {
  const Result<double> number = ParseCellNumber(GetText(column), layout_.delimiter, false);
  if (number && (*number == 0 || *number == 1)) return *number == 1;
  const std::string word = NormalizeColumnName(GetText(column));
  if (word == "true" || word == "yes" || word == "y") return true;
  if (word == "false" || word == "no" || word == "n") return false;
  return MakeCellError(column, "is not 1, 0, true, false, yes or no");
}

Error TableRow::MakeCellError(std::string_view column, std::string_view problem) const {
  return MakeInvalidArgument("line {}, column \"{}\": {} {}", line_number_, column,
                             QuoteText(GetText(column)), problem);
}

Status ReadTable(std::string_view text, std::span<const TableColumn> columns,
                 const std::function<Status(const TableRow&)>& visit_row,
                 const TableOptions& options) {
  if (text.find('\0') != std::string_view::npos) {
    return MakeInvalidArgument("the file contains NUL bytes, as UTF-16 does; save it as UTF-8 CSV");
  }
  text = RemoveByteOrderMark(text);
  WL_ASSIGN_OR_RETURN(const Header header, TakeHeader(text, columns));
  if (!header.duplicate_column.empty()) {
    return MakeInvalidArgument("line {}: the header has the column \"{}\" twice",
                               header.line_number, header.duplicate_column);
  }
  const TableLayout& layout = header.layout;
  for (size_t index = 0; options.handle_unknown_column && index < header.fields.size(); ++index) {
    if (header.fields[index].empty() || std::ranges::count(layout.field_indexes, index) > 0)
      continue;
    if (const Status status = options.handle_unknown_column(header.fields[index]); !status)
      return status.error().WithContext(fmt::format("line {}", header.line_number));
  }

  RecordParser quoting_parser(layout.delimiter);
  RecordParser literal_parser(layout.delimiter, /*quote=*/'\0');
  size_t line_number = header.line_number;
  const auto take_row = [&]() -> Status {
    const size_t first_line_number = ++line_number;
    const std::string_view remaining_text = text;
    const std::string_view line = TakeLine(text);
    if (IsBlankOrComment(line, layout.delimiter) &&
        !(options.identifies_row && options.identifies_row(std::string(line)))) {
      return {};
    }
    std::optional<size_t> length = line.find('"') == std::string_view::npos
                                       ? line.size()
                                       : FindRecordLength(remaining_text, layout.delimiter);
    if (length && options.identifies_row) {
      for (auto rest = text.substr(0, *length - line.size()); length && !rest.empty();) {
        if (literal_parser.ParseLine(TakeLine(rest)) &&
            std::ranges::any_of(literal_parser.fields(), options.identifies_row)) {
          length.reset();
        }
      }
    }
    // Many programs write tab-separated text without quoting.
    if (!length && layout.delimiter != '\t') {
      return MakeInvalidArgument(
          "line {}: a quoted cell has no closing quote at its end; double each quote within it",
          first_line_number);
    }
    RecordParser& parser = length ? quoting_parser : literal_parser;
    parser.ParseLine(line);
    for (; remaining_text.size() - text.size() < length.value_or(0); ++line_number)
      parser.ParseLine(TakeLine(text));
    if (parser.fields().empty() || parser.fields() == header.fields) return {};
    if (parser.fields().size() > layout.field_count) {
      return MakeInvalidArgument(
          "line {}: {} cells, but the header has {}; quote each cell that contains {:?}",
          first_line_number, parser.fields().size(), layout.field_count, layout.delimiter);
    }
    return visit_row(TableRow(layout, first_line_number, parser.fields()));
  };
  while (!text.empty()) {
    if (const Status status = take_row(); !status)
      WL_RETURN_IF_ERROR(options.handle_row_error(status));
  }
  return {};
}

bool HasTableHeader(std::string_view text, std::span<const TableColumn> columns) {
  text = RemoveByteOrderMark(text);
  return TakeHeader(text, columns).has_value();
}

std::string_view RemoveByteOrderMark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

}  // namespace wavelength
