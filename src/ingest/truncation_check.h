#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"

namespace wavelength {

// Refuses a file whose structure shows a cut that FFmpeg does not report. `format` is FFmpeg's
// name.
Status CheckFileEnd(const std::filesystem::path& path, std::string_view format);

// Whether the file states its extent, so that ProbeSource detects any truncation.
Result<bool> StatesDuration(const std::filesystem::path& path);

}  // namespace wavelength
