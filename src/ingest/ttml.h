#pragma once

#include <string_view>
#include <vector>

#include "ingest/subtitle_cues.h"

namespace wavelength {

// Whether `contents`, which may be the start of a file, has TTML's root element.
bool IsTtml(std::string_view contents);

// Parses TTML and its text profiles, such as IMSC, EBU-TT, DFXP and iTT. Returns a track for each
// language of its `div` elements. Keeps italics, bold and underline. Errors name the line.
Result<std::vector<SubtitleTrack>> ParseTtml(std::string_view contents);

}  // namespace wavelength
