#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "smoothing/frame_index.h"

// Imports frame-size traces. docs/media-formats.md lists the accepted layouts.
namespace wavelength {

struct TraceOptions {
  // For a trace without times. If absent, 25 is assumed.
  std::optional<double> frame_rate;
};

struct ImportedTrace {
  FrameIndex frames;                  // Satisfies ValidateFrameIndex.
  std::vector<std::string> warnings;  // What was assumed because the trace does not state it.
};

Result<ImportedTrace> ParseTrace(std::string_view text, const TraceOptions& options = {});

// Errors name `path`. Prints the warnings to standard error.
Result<FrameIndex> LoadTrace(const std::filesystem::path& path, const TraceOptions& options = {});

// The last of `decode_times`, which start at 0, plus the mean frame interval.
Duration ExtrapolateDuration(std::span<const Duration> decode_times);

}  // namespace wavelength
