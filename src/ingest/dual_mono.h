#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "ingest/source_probe.h"

// Finds where the two channels of a compressed track are independent programs, as in a bilingual
// broadcast. FFmpeg decodes them as left and right.
namespace wavelength {

struct TimeRange {
  Duration start{};
  Duration end{};
};

// Whether one frame of a two-channel track states that. `codec` is FFmpeg's name. Absent if the
// frame does not tell.
std::optional<bool> IsDualMonoFrame(std::string_view codec, std::string_view frame);

// In ascending order, from the start of the file. A recording changes its mode between programs.
Result<std::vector<TimeRange>> FindDualMonoRanges(const SourceMedia& source,
                                                  const SourceTrack& track,
                                                  const std::filesystem::path& scratch_directory);

}  // namespace wavelength
