#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "ingest/timecode.h"

namespace wavelength {

// The end of a cue that lasts as long as the video.
inline constexpr Duration kOpenEnd = 1000h;

struct SubtitleCue {
  Duration start{};
  Duration end{};
  std::string settings;  // WebVTT's, each after a space.
  std::string text;      // WebVTT cue text; each line ends with a line feed.
};

struct SubtitleTrack {
  std::vector<SubtitleCue> cues;              // By their start.
  std::string language;                       // As the file states it; empty if it does not.
  std::optional<TimecodeRate> timecode_rate;  // If the file's times are timecodes.
  std::optional<Duration> program_start;  // The time of the first picture, if the file states it.
};

struct TextStyle {
  bool operator==(const TextStyle&) const = default;

  bool is_italic = false;
  bool is_bold = false;
  bool is_underlined = false;
};

// Makes WebVTT cue text of plain UTF-8. It collapses white space, and omits empty lines.
class CueTextBuilder {
 public:
  void AppendText(std::string_view text, TextStyle style);  // A line feed ends the line.
  void EndLine();
  std::string TakeText();

 private:
  void CloseTags();

  std::string text_;
  TextStyle style_;  // Of the open tags.
  bool has_pending_space_ = false;
};

// Skips a cue without text or duration, and joins one that continues the last.
void AppendCue(std::vector<SubtitleCue>& cues, SubtitleCue cue);

// Returns UTF-8 without a byte order mark, with a line feed for each line end.
std::string NormalizeSubtitleText(std::string_view contents);

// The trimmed lines of NormalizeSubtitleText. Refuses a line that is too long or not UTF-8.
Result<std::vector<std::string>> SplitSubtitleLines(std::string_view contents);

// Parses SubRip or WebVTT, and returns the cues that have text, by their start. Errors name the
// line.
Result<std::vector<SubtitleCue>> ParseSubtitles(std::string_view contents);

// As WebVTT writes it.
std::string FormatCueTime(Duration time);

// Subtracts `start` from each time, and omits the cues that end before it.
std::string FormatWebVtt(std::span<const SubtitleCue> cues, Duration start);

}  // namespace wavelength
