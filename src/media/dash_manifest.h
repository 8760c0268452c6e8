#pragma once

#include <span>
#include <string>

#include "media/cmaf/presentation.h"

namespace wavelength {

inline constexpr const char* kDashContentType = "application/dash+xml";

// The MPD (ISO/IEC 23009-1) of one stream, with one video representation. Each of `base_urls` names
// the stream's CMAF directory; a player takes the first that works. With `lists_last_first`, only
// their dvb:priority states that order.
std::string FormatDashManifest(const CmafPresentation& presentation,
                               std::span<const std::string> base_urls,
                               bool lists_last_first = false);

}  // namespace wavelength
