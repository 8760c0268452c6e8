#include <array>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <ranges>

#include "base/table_reader.h"
#include "media/trace_record.h"

namespace wavelength {
namespace {

constexpr size_t kMaxPreambleSize = 4096;

// Converts columns aligned with tabs or spaces to CSV with the same line numbers. Text lines need
// two spaces between columns, since a name such as "Size [Bit]" contains one.
std::string ConvertAlignedColumns(std::string_view text) {
  std::string table;
  for (const auto range : std::views::split(text, '\n')) {
    std::string line(range.begin(), range.end());
    boost::trim_if(line, boost::is_any_of("#-} \t\r"));
    const bool is_data = !line.empty() && std::isdigit(static_cast<unsigned char>(line[0]));
    boost::replace_all(line, is_data ? " " : "  ", "\t");
    std::vector<std::string> cells;
    boost::split(cells, line, boost::is_any_of("\t"), boost::token_compress_on);
    table += boost::join(cells, ";") + '\n';
  }
  return table;
}

Result<double> ParseTime(const TableRow& row, std::string_view column, double unit) {
  WL_ASSIGN_OR_RETURN(const double time, row.GetNumber(column));
  if (std::abs(time * unit) > kMaxTraceSeconds) return row.MakeCellError(column, "is out of range");
  return time * unit;
}

Result<bool> ParseFrameType(const TableRow& row) {
  const std::string type = boost::to_upper_copy(std::string(row.GetText("type")));
  if (type == "I" || type == "IDR" || type.starts_with('K')) return true;
  if (type == "P" || type == "B" || type == "PB" || type.starts_with('_')) return false;
  return row.MakeCellError("type", "is not I, IDR, P or B");
}

Result<TraceRecord> ParseRow(const TableRow& row, std::string_view size_column,
                             int units_per_byte) {
  TraceRecord record;
  if (row.HasColumn("time_s")) {
    WL_ASSIGN_OR_RETURN(record.decode_time, ParseTime(row, "time_s", 1));
  } else if (row.HasColumn("pts_time")) {
    WL_ASSIGN_OR_RETURN(record.display_time, ParseTime(row, "pts_time", 1));
  } else if (row.HasColumn("time_ms")) {
    WL_ASSIGN_OR_RETURN(record.display_time, ParseTime(row, "time_ms", 1e-3));
  }
  WL_ASSIGN_OR_RETURN(const int64_t size, row.GetInteger(size_column));
  if (size < 0 || size / units_per_byte > kMaxTraceFrameSize) {
    return row.MakeCellError(size_column, "is negative or above 1 GiB");
  }
  record.size = (size + units_per_byte - 1) / units_per_byte;
  if (row.HasColumn("keyframe")) {
    WL_ASSIGN_OR_RETURN(record.is_keyframe, row.GetBoolean("keyframe"));
  } else if (row.HasColumn("type")) {
    WL_ASSIGN_OR_RETURN(record.is_keyframe, ParseFrameType(row));
  }
  return record;
}

}  // namespace

Result<std::vector<TraceRecord>> ParseTraceTable(std::string_view text) {
  const auto has_term = [preamble = text.substr(0, kMaxPreambleSize)](std::string_view term) {
    return boost::icontains(preamble, term);
  };
  const bool is_in_bits = has_term("[bit") || has_term("size_bits");
  const bool is_aligned = has_term("[bit]") || has_term("[byte]");
  const std::array<TableColumn, 6> columns{{
      is_in_bits ? TableColumn{"size_bits", true, {"size [bit]", "length [bit]"}}
                 : TableColumn{"size_bytes", true, {"size [byte]", "length [byte]", "size"}},
      {"time_s", false, {"dts_time", "time"}},
      {"pts_time", false},
      {"time_ms", false},
      {"keyframe", false},
      {"type", false, {"frametype", "pict_type", "flags"}},
  }};

  std::vector<TraceRecord> records;
  const auto add_row = [&](const TableRow& row) -> Status {
    WL_ASSIGN_OR_RETURN(const TraceRecord record,
                        ParseRow(row, columns[0].name, is_in_bits ? 8 : 1));
    if (record.decode_time && !records.empty() &&
        record.decode_time <= records.back().decode_time) {
      return row.MakeCellError("time_s", fmt::format("is not after the previous frame's time, {}",
                                                     *records.back().decode_time));
    }
    records.push_back(record);
    return {};
  };
  const std::string converted = is_aligned ? ConvertAlignedColumns(text) : "";
  WL_RETURN_IF_ERROR(ReadTable(is_aligned ? converted : text, columns, add_row));
  return records;
}

}  // namespace wavelength
