#pragma once

#include <string_view>

#include "ingest/subtitle_cues.h"

namespace wavelength {

bool IsEbuStl(std::string_view contents);

// Parses the binary subtitle format of EBU Tech 3264. Keeps italics and underline. Errors name the
// block.
Result<SubtitleTrack> ParseEbuStl(std::string_view contents);

}  // namespace wavelength
