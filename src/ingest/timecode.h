#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"

namespace wavelength {

// How timecodes count (SMPTE ST 12).
struct TimecodeRate {
  int frames_per_second = 30;  // As labelled.
  double speed = 1;            // The true frame rate divided by that: 1000/1001 for NTSC.
  bool drops_frames = false;
};

inline constexpr double kNtscSpeed = 1000.0 / 1001;

struct Timecode {
  // Accepts "HH:MM:SS:FF", and the separators ";", "." or "," that mark a drop-frame timecode.
  static std::optional<Timecode> Parse(std::string_view text);

  // The time that has passed since 00:00:00:00.
  Duration ToDuration(const TimecodeRate& rate) const;

  int second_count = 0;
  double frame_index = 0;
  bool is_marked_drop_frame = false;
};

}  // namespace wavelength
