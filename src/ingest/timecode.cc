#include "ingest/timecode.h"

#include <regex>

namespace wavelength {

std::optional<Timecode> Timecode::Parse(std::string_view text) {
  static const std::regex kPattern(R"((\d{1,2})[:;]([0-5]\d)[:;]([0-5]\d)([:;.,])(\d{2}))");
  std::match_results<std::string_view::iterator> match;
  if (!std::regex_match(text.begin(), text.end(), match, kPattern)) return std::nullopt;
  return Timecode{(std::stoi(match[1]) * 60 + std::stoi(match[2])) * 60 + std::stoi(match[3]),
                  std::stod(match[5]), match[4] != ":"};
}

Duration Timecode::ToDuration(const TimecodeRate& rate) const {
  double frame_count = static_cast<double>(second_count) * rate.frames_per_second + frame_index;
  if (rate.drops_frames) {  // Two labels of 30 are skipped each minute, except each tenth.
    const int minute_count = second_count / 60;
    const int skip_count = minute_count - minute_count / 10;
    frame_count -= skip_count * (rate.frames_per_second / 15.0);
  }
  return FromSeconds(frame_count / (rate.frames_per_second * rate.speed));
}

}  // namespace wavelength
