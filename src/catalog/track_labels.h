#pragma once

#include <span>
#include <string>
#include <vector>

#include "media/cmaf/presentation.h"

namespace wavelength {

// One label for each of a title's audio_languages or subtitle_languages. A name is that of the
// language in itself, such as "Deutsch" for "ger".
std::vector<TrackLabel> MakeTrackLabels(std::span<const std::string> tags);

}  // namespace wavelength
