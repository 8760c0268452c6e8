#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <map>
#include <span>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "media/trace_record.h"

namespace wavelength {
namespace {

using Tokens = std::vector<std::string_view>;
// One packet or frame, by ffprobe's key.
using Entries = std::map<std::string_view, std::string_view>;

// The leading columns of -show_packets and -show_frames in the csv format, which names none.
constexpr auto kPacketKeys = std::to_array<std::string_view>(
    {"codec_type", "stream_index", "pts", "pts_time", "dts", "dts_time", "duration",
     "duration_time", "size", "pos", "flags"});
constexpr auto kFrameKeys = std::to_array<std::string_view>(
    {"media_type", "stream_index", "key_frame", "pts", "pts_time", "pkt_dts", "pkt_dts_time",
     "best_effort_timestamp", "best_effort_timestamp_time", "pkt_duration", "pkt_duration_time",
     "pkt_pos", "pkt_size"});

std::string_view TrimToken(std::string_view token) {
  constexpr std::string_view kPadding = " \t\r\"\x1A";
  token.remove_prefix(std::min(token.find_first_not_of(kPadding), token.size()));
  return token.substr(0, token.find_last_not_of(kPadding) + 1);
}

// Omits empty tokens.
Tokens SplitTokens(std::string_view text, std::string_view separators) {
  Tokens tokens;
  while (!text.empty()) {
    const std::string_view token = text.substr(0, text.find_first_of(separators));
    if (!TrimToken(token).empty()) tokens.push_back(TrimToken(token));
    text.remove_prefix(std::min(token.size() + 1, text.size()));
  }
  return tokens;
}

Tokens SplitLines(std::string_view text) {
  Tokens lines = SplitTokens(text, "\r\n");
  std::erase_if(lines, [](std::string_view line) { return line.starts_with('#'); });
  return lines;
}

std::string_view GetFirstLine(std::string_view text) {
  const Tokens lines = SplitLines(text.substr(0, 4096));
  return lines.empty() ? "" : lines.front();
}

bool IsInteger(std::string_view token) {
  return token.find_first_not_of("-0123456789") == std::string_view::npos;
}

std::optional<std::string_view> FindValue(const Entries& entries,
                                          std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    const auto found = entries.find(key);
    if (found != entries.end() && found->second != "N/A") return found->second;
  }
  return std::nullopt;
}

// Names the columns of -show_entries by the form of their values; ffprobe fixes their order.
Result<Entries> InferKeys(std::span<const std::string_view> values) {
  Entries entries;
  Tokens integers;
  for (const std::string_view value : values) {
    if (value == "side_data") break;
    if (IsInteger(value)) {
      integers.push_back(value);
    } else if (value == "N/A" || value.find('.') != std::string_view::npos) {
      entries.emplace(entries.contains("pts_time") ? "dts_time" : "pts_time", value);
    } else if (value.starts_with('K') || value.starts_with('_')) {
      entries["flags"] = value;
    } else if (value == "video" || value == "audio" || value == "subtitle" || value == "data") {
      entries["codec_type"] = value;
    } else if (value.size() == 1) {
      entries["pict_type"] = value;
    } else {
      return MakeInvalidArgument("{} is not a time, size or frame type", QuoteText(value));
    }
  }
  if (integers.size() == 2 && integers[0].size() == 1) {
    entries[entries.contains("flags") ? "stream_index" : "key_frame"] = integers[0];
  } else if (integers.size() != 1) {
    return MakeInvalidArgument(
        "{} integer columns, so the size is unknown; add a header or use ffprobe -of compact",
        integers.size());
  }
  entries["size"] = integers.back();
  return entries;
}

Result<Entries> ParseCsvLine(std::string_view line) {
  const Tokens tokens = SplitTokens(line, ",;|\t");
  std::span values(tokens);
  if (!values.empty() && (values[0] == "packet" || values[0] == "frame"))
    values = values.subspan(1);
  if (values.empty() || values[0] == "side_data") return Entries();
  if (values.size() < kPacketKeys.size()) return InferKeys(values);
  const bool is_packet = values[kPacketKeys.size() - 1].find_first_of("K_") == 0;
  const auto keys = is_packet ? std::span<const std::string_view>(kPacketKeys) : kFrameKeys;
  Entries entries;
  for (size_t index = 0; index < std::min(keys.size(), values.size()); ++index) {
    entries[keys[index]] = values[index];
  }
  return entries;
}

template <typename Number>
Result<Number> ParseValue(std::string_view name, std::string_view text, Number low, Number high) {
  const std::optional<Number> value = ParseNumber<Number>(text);
  if (value && *value >= low && *value <= high) return *value;
  return MakeInvalidArgument("{} {} is not a number between {} and {}", name, QuoteText(text), low,
                             high);
}

Result<std::optional<double>> ParseTime(std::optional<std::string_view> text) {
  if (!text) return std::optional<double>();
  WL_ASSIGN_OR_RETURN(const double time,
                      ParseValue("time", *text, -kMaxTraceSeconds, kMaxTraceSeconds));
  return std::optional(time);
}

class FfprobeTraceParser {
 public:
  explicit FfprobeTraceParser(std::string_view text) : text_(text) {}

  Result<std::vector<TraceRecord>> Parse() && {
    const bool has_keys = GetFirstLine(text_).find_first_of("={[") != std::string_view::npos;
    const Status status = has_keys ? ParseKeyedFormat() : ParseCsvFormat();
    if (status) return std::move(records_);
    return status.error().WithContext(
        fmt::format("line {}", 1 + std::count(text_.begin(), position_, '\n')));
  }

 private:
  Status ParseCsvFormat() {
    for (const std::string_view line : SplitLines(text_)) {
      position_ = line.data();
      WL_ASSIGN_OR_RETURN(const Entries entries, ParseCsvLine(line));
      WL_RETURN_IF_ERROR(AddRecord(entries));
    }
    return {};
  }

  // A record ends with its JSON object, or where a key repeats.
  Status ParseKeyedFormat() {
    std::string_view text = text_;
    for (const char* later_section : {"[STREAM]", "[FORMAT]", "\"streams\"", "\"format\"",
                                      "\nstream|", "\nformat|", "\nstreams.", "\nformat."}) {
      text = text.substr(0, text.find(later_section));
    }
    for (const std::string_view object : SplitTokens(text, "}")) {
      Entries entries;
      for (const std::string_view token : SplitTokens(object, "\r\n|,{")) {
        const size_t separator = token.find_first_of("=:");
        if (separator == std::string_view::npos) continue;
        std::string_view key = TrimToken(token.substr(0, separator));
        key.remove_prefix(key.rfind('.') + 1);
        if (entries.contains(key)) WL_RETURN_IF_ERROR(AddRecord(std::exchange(entries, {})));
        if (entries.empty()) position_ = token.data();
        entries[key] = TrimToken(token.substr(separator + 1));
      }
      WL_RETURN_IF_ERROR(AddRecord(entries));
    }
    return {};
  }

  Status AddRecord(const Entries& entries) {
    const auto size = FindValue(entries, {"size", "pkt_size"});
    if (!size || FindValue(entries, {"codec_type", "media_type"}).value_or("video") != "video") {
      return {};
    }
    const auto stream_index = FindValue(entries, {"stream_index"});
    if (std::exchange(stream_index_, stream_index) != stream_index && !records_.empty()) {
      return MakeInvalidArgument("a second stream; run ffprobe with -select_streams v:0");
    }
    TraceRecord& record = records_.emplace_back();
    WL_ASSIGN_OR_RETURN(record.size, ParseValue<int64_t>("size", *size, 0, kMaxTraceFrameSize));
    WL_ASSIGN_OR_RETURN(record.decode_time,
                        ParseTime(FindValue(entries, {"dts_time", "pkt_dts_time"})));
    WL_ASSIGN_OR_RETURN(
        record.display_time,
        ParseTime(FindValue(entries, {"pts_time", "pkt_pts_time", "best_effort_timestamp_time"})));
    if (const auto type = FindValue(entries, {"flags", "key_frame", "pict_type"})) {
      record.is_keyframe = type->find_first_of("K1I") == 0;
    }
    return {};
  }

  std::string_view text_;
  const char* position_ = text_.begin();  // The start of the current record.
  std::optional<std::string_view> stream_index_;
  std::vector<TraceRecord> records_;
};

}  // namespace

bool IsFfprobeTrace(std::string_view text) {
  const std::string_view line = GetFirstLine(text);
  for (const char* prefix : {"{", "[PACKET]", "[FRAME]", "packet,", "packets.", "frames."}) {
    if (line.starts_with(prefix)) return true;
  }
  const std::string_view preamble = text.substr(0, 4096);
  if (preamble.find("size=") != std::string_view::npos) return true;
  if (boost::icontains(preamble, "size") || boost::icontains(preamble, "length")) return false;
  const Tokens tokens = SplitTokens(line, ",;|\t.");
  const size_t label_count = !tokens.empty() && (tokens[0] == "frame" || tokens[0] == "video");
  return tokens.size() > label_count &&
         (IsInteger(tokens[label_count]) || tokens[label_count] == "N/A" ||
          tokens[label_count] == "video");
}

Result<std::vector<TraceRecord>> ParseFfprobeTrace(std::string_view text) {
  return FfprobeTraceParser(text).Parse();
}

}  // namespace wavelength
