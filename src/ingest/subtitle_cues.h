#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

struct SubtitleCue {
  Duration start{};
  Duration end{};
  std::string settings;  // WebVTT's, each after a space.
  std::string text;      // WebVTT cue text; each line ends with a line feed.
};

// Returns UTF-8 without a byte order mark, with a line feed for each line end.
std::string NormalizeSubtitleText(std::string_view contents);

// Parses SubRip or WebVTT, and returns the cues that have text, by their start. Errors name the
// line.
Result<std::vector<SubtitleCue>> ParseSubtitles(std::string_view contents);

// Subtracts `start` from each time, and omits the cues that end before it.
std::string FormatWebVtt(std::span<const SubtitleCue> cues, Duration start);

}  // namespace wavelength
