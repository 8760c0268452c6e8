#pragma once

#include <string>
#include <string_view>

namespace wavelength {

// Leaves the events of an ASS script, as FFmpeg writes it, with their visible text and the tags for
// bold, italic and underline. FFmpeg's WebVTT encoder takes drawings, comments and escapes for
// text.
std::string RemoveAssMarkup(std::string_view script);

}  // namespace wavelength
