#include "ingest/subtitle_cues.h"

#include <algorithm>
#include <bit>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <optional>
#include <regex>

#include "base/quoted_text.h"

namespace wavelength {
namespace {

constexpr size_t kMaxLineLength = 4096;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr char kDosEndOfFile = '\x1A';  // Windows' `copy` appends it to the files that it joins.

// Windows programs save "Unicode" text as little-endian UTF-16 with a byte order mark.
std::string ConvertToUtf8(std::string_view contents) {
  const bool is_big_endian = contents.starts_with("\xFE\xFF");
  if (!is_big_endian && !contents.starts_with("\xFF\xFE")) return std::string(contents);
  std::u16string units(contents.size() / 2, 0);
  contents.copy(reinterpret_cast<char*>(units.data()), 2 * units.size());
  for (char16_t& unit : units) unit = std::rotl<uint16_t>(unit, is_big_endian ? 8 : 0);
  return boost::locale::conv::utf_to_utf<char>(units);
}

// Also true for a malformed one, which must not pass for text.
bool IsTimingLine(const std::string& line) {
  static const std::regex kPattern(R"(^(-?\d+[:.]\d.*-->|\d+:\d\d:\d\d[,.]\d))");
  return std::regex_search(line, kPattern);
}

// Leaves the text empty.
std::optional<SubtitleCue> ParseTimingLine(const std::string& line, bool is_webvtt) {
  static const std::string kTime = R"((?:(\d{1,3}):)?(\d{1,2}):(\d{1,2})(?:[,.](\d{1,6}))?)";
  static const std::regex kPattern(kTime + R"(\s*-->\s*)" + kTime + R"((\s.*)?)");
  std::smatch match;
  if (!std::regex_match(line, match, kPattern)) return std::nullopt;
  const auto get_time = [&](int group) {
    const auto get_number = [&](int offset) { return std::stoi("0" + match.str(group + offset)); };
    const int milliseconds = std::stoi((match.str(group + 3) + "000").substr(0, 3));
    return Duration(get_number(0) * 1h + get_number(1) * 1min + get_number(2) * 1s +
                    milliseconds * 1ms);
  };
  return SubtitleCue{get_time(1), get_time(5), is_webvtt ? match.str(9) : ""};
}

std::string EscapeCharacter(char character) {
  if (character == '<') return "&lt;";
  if (character == '>') return "&gt;";
  return character == '&' ? "&amp;" : std::string(1, character);
}

// Keeps WebVTT's tags and character references, drops SubRip's other markup, and escapes the rest.
std::string ConvertCueText(const std::string& line, bool is_webvtt) {
  static const std::regex kSubRipMarkup(R"(</?font\b[^<>]*>|\{\\[^{}]*\})", std::regex::icase);
  static const std::regex kToken(
      R"((</?[biuBIU]>)|</?(?:[biuc]|ruby|rt)(?:\.[\w.-]+)?>|<(?:v|lang)[ .][^<>]*>|</(?:v|lang)>)"
      R"(|<[\d:]+\.\d{3}>|&(?:[a-zA-Z]{2,8}|#\d+|#x[\da-fA-F]+);|([<>&]))");
  const std::string text = is_webvtt ? line : std::regex_replace(line, kSubRipMarkup, "");
  std::string result;
  auto position = text.begin();
  for (std::smatch match; std::regex_search(position, text.end(), match, kToken);
       position = match[0].second) {
    result.append(position, match[0].first);
    if (match[1].matched) {
      result += boost::to_lower_copy(match.str());
    } else if (match[2].matched) {
      result += EscapeCharacter(match.str()[0]);
    } else {
      result += match.str();
    }
  }
  return result.append(position, text.end());
}

bool StartsWebVttBlock(const std::string& line) {
  static const std::regex kPattern(R"(^(WEBVTT|NOTE|STYLE|REGION)(\s|$))");
  return std::regex_search(line, kPattern);
}

// The line before a timing line, if it begins a block, or is a number that follows a cue's text.
bool IsCueIdentifier(std::span<const std::string> lines, size_t index) {
  const auto following = lines.subspan(index + 1);
  const auto next = std::ranges::find_if_not(following, &std::string::empty);
  if (next == following.end() || !IsTimingLine(*next)) return false;
  const bool is_number = boost::all(lines[index], boost::is_digit());
  const bool starts_block = lines[index - 1].empty();
  return next == following.begin() ? starts_block || is_number : starts_block && is_number;
}

}  // namespace

void CueTextBuilder::AppendText(std::string_view text, TextStyle style) {
  for (const char character : text) {
    if (character == '\n') {
      EndLine();
    } else if (static_cast<uint8_t>(character) <= ' ') {
      has_pending_space_ = !text_.empty() && !text_.ends_with('\n');
    } else {
      if (style != style_) CloseTags();
      if (std::exchange(has_pending_space_, false)) text_ += ' ';
      if (std::exchange(style_, style) != style) {
        text_ += fmt::format("{}{}{}", style.is_italic ? "<i>" : "", style.is_bold ? "<b>" : "",
                             style.is_underlined ? "<u>" : "");
      }
      text_ += EscapeCharacter(character);
    }
  }
}

void CueTextBuilder::EndLine() {
  CloseTags();
  has_pending_space_ = false;
  if (!text_.empty() && !text_.ends_with('\n')) text_ += '\n';
}

std::string CueTextBuilder::TakeText() {
  EndLine();
  return std::exchange(text_, {});
}

void CueTextBuilder::CloseTags() {
  const TextStyle style = std::exchange(style_, {});
  text_ += fmt::format("{}{}{}", style.is_underlined ? "</u>" : "", style.is_bold ? "</b>" : "",
                       style.is_italic ? "</i>" : "");
}

void AppendCue(std::vector<SubtitleCue>& cues, SubtitleCue cue) {
  if (cue.text.empty() || cue.end <= cue.start) return;
  if (!cues.empty() && cues.back().end == cue.start && cues.back().text == cue.text) {
    cues.back().end = cue.end;
  } else {
    cues.push_back(std::move(cue));
  }
}

std::string NormalizeSubtitleText(std::string_view contents) {
  std::string text = ConvertToUtf8(contents);
  boost::erase_all(text, kByteOrderMark);
  std::erase(text, kDosEndOfFile);
  return std::regex_replace(text, std::regex("\r{1,2}\n|\r"), "\n");
}

Result<std::vector<std::string>> SplitSubtitleLines(std::string_view contents) {
  const std::string text = NormalizeSubtitleText(contents);
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  for (size_t index = 0; index < lines.size(); ++index) {
    std::string& line = lines[index];
    if (RemoveInvalidUtf8(line) != line || line.find('\0') != std::string::npos) {
      return MakeInvalidArgument("line {} is not UTF-8; save the file as UTF-8", index + 1);
    }
    if (line.size() > kMaxLineLength) {
      return MakeInvalidArgument("line {} has {} bytes; the limit is {}", index + 1, line.size(),
                                 kMaxLineLength);
    }
    boost::trim(line);
  }
  return lines;
}

Result<std::vector<SubtitleCue>> ParseSubtitles(std::string_view contents) {
  WL_ASSIGN_OR_RETURN(const std::vector<std::string> lines, SplitSubtitleLines(contents));
  const auto first_line = std::ranges::find_if_not(lines, &std::string::empty);
  if (first_line == lines.end()) return std::vector<SubtitleCue>();
  const bool is_webvtt = first_line->starts_with("WEBVTT");

  std::vector<SubtitleCue> cues;
  bool is_in_cue = false;
  for (size_t index = 0; index < lines.size(); ++index) {
    const std::string& line = lines[index];
    const bool starts_block = index == 0 || lines[index - 1].empty();
    if (line.empty()) continue;
    if (IsTimingLine(line)) {
      const std::optional<SubtitleCue> cue = ParseTimingLine(line, is_webvtt);
      if (!cue || cue->end < cue->start) {
        return MakeInvalidArgument(
            "line {}: {} is not a time range such as \"00:01:02.500 --> 00:01:04.000\"", index + 1,
            QuoteText(line));
      }
      cues.push_back(*cue);
      is_in_cue = true;
    } else if (is_webvtt && starts_block && StartsWebVttBlock(line)) {
      is_in_cue = false;
    } else if (is_in_cue && !IsCueIdentifier(lines, index)) {
      const std::string text = ConvertCueText(line, is_webvtt);
      if (!text.empty()) cues.back().text += text + '\n';
    }
  }
  if (cues.empty() && !is_webvtt) {
    return MakeInvalidArgument("it is not SubRip, WebVTT or ASS: no line is a time range");
  }
  std::erase_if(cues, [](const SubtitleCue& cue) { return cue.text.empty(); });
  std::ranges::stable_sort(cues, {}, &SubtitleCue::start);
  return cues;
}

std::string FormatCueTime(Duration time) {
  const std::string hours = time >= 1h ? fmt::format("{:02}:", time / 1h) : "";
  return fmt::format("{}{:02}:{:02}.{:03}", hours, time / 1min % 60, time / 1s % 60,
                     time / 1ms % 1000);
}

std::string FormatWebVtt(std::span<const SubtitleCue> cues, Duration start) {
  std::string output = "WEBVTT\n";
  for (const SubtitleCue& cue : cues) {
    if (cue.end < start) continue;
    output += fmt::format("\n{} --> {}{}\n{}", FormatCueTime(std::max(cue.start, start) - start),
                          FormatCueTime(cue.end - start), cue.settings, cue.text);
  }
  return output;
}

}  // namespace wavelength
