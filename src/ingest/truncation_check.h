#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Refuses a file whose structure shows a cut that FFmpeg does not report. `format` is FFmpeg's
// name.
Status CheckFileEnd(const std::filesystem::path& path, std::string_view format);

// FFmpeg writes this where it cannot return to the header of an AVI file.
inline constexpr int kUnknownAviFrameCount = 1 << 30;

// Absent unless the file states its extent, so that ProbeSource detects any truncation.
Result<std::optional<Duration>> FindStatedDuration(const std::filesystem::path& path);

// `format` is FFmpeg's name of the file's container.
Result<bool> IsFragmentedMp4(const std::filesystem::path& path, std::string_view format);

}  // namespace wavelength
