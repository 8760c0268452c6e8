#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"

// The layout-specific parsers behind ParseTrace.
namespace wavelength {

inline constexpr int64_t kMaxTraceFrameSize = int64_t{1} << 30;
inline constexpr double kMaxTraceSeconds = 1e11;

// What a trace states about one frame. Times are in seconds.
struct TraceRecord {
  std::optional<double> decode_time;
  std::optional<double> display_time;
  uint32_t size = 0;
  std::optional<bool> is_keyframe;
};

// A table with a header: delimited, or aligned with white space as encoder logs are.
Result<std::vector<TraceRecord>> ParseTraceTable(std::string_view text);

// Whether `text` is the output of ffprobe, of which a bare list of sizes is the simplest case.
bool IsFfprobeTrace(std::string_view text);

// Packets or frames, in the default, compact, csv, flat or json output format.
Result<std::vector<TraceRecord>> ParseFfprobeTrace(std::string_view text);

}  // namespace wavelength
